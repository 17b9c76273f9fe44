// Package ticks is the time by which ids are remembered. No process has to know how old a command is.
//
// The directory keeps a count, and adds a period to it no sooner than a period after the last addition. Nobody else
// advances it. A write is stamped once, with a tick that its process had heard when the write arrived. A range refuses
// a stamp below its horizon, and forgets an id only when the horizon is above any stamp that a timely repeat can have:
//
//  1. Ticks never come too fast. If a command settles before tick e, a repeat that arrives within
//     the id window arrives before tick e + window.
//  2. Nobody hears a tick before it exists, so the repeat's stamp is below e + window. If it waited
//     outside a socket that Larch did not read, its Gate adds less than the slack to that.
//  3. A Peg that covers the command's record has read its tick after the command settled, so it is such an e.
//  4. The record goes only when the horizon has passed the peg's tick, the window and the slack.
//
// So the repeat finds the record or is refused. No two clocks are compared.
package ticks

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
)

// Tick is a value of the directory's count: a generation, and the milliseconds that have been counted in it.
// Counting in milliseconds lets the period change with the id window. Later ticks are greater. Zero is no tick.
type Tick uint64

const (
	// First is the tick at which a cluster is founded. Every member may take it as heard.
	First Tick = 1
	// generationShift leaves room for 139 years in a generation.
	generationShift = 42
)

// Generation counts the times that the directory has been founded anew.
// Two ticks of different generations say nothing of the time between them.
func (t Tick) Generation() uint64 { return uint64(t >> generationShift) }

// FirstOf returns the tick below which all are of earlier generations.
func FirstOf(generation uint64) Tick { return Tick(generation << generationShift) }

// Add returns the tick that comes at least d after t. d must not be negative.
func (t Tick) Add(d time.Duration) Tick { return t + Tick((d+time.Millisecond-1)/time.Millisecond) }

// Sub returns how much was counted from an earlier tick of the same generation to t.
func (t Tick) Sub(earlier Tick) time.Duration { return time.Duration(t-earlier) * time.Millisecond }

// String shows the generation and the count.
func (t Tick) String() string {
	return fmt.Sprintf("g%d+%v", t.Generation(), t.Sub(FirstOf(t.Generation())))
}

// The id window's default and limits.
const (
	DefaultWindow = 24 * time.Hour
	MinWindow     = time.Second
	MaxWindow     = 30 * 24 * time.Hour
)

// ValidateWindow says what is wrong with an id window, in words for an operator.
func ValidateWindow(window time.Duration) error {
	if window < MinWindow || window > MaxWindow {
		return fmt.Errorf("the id window must be at least %v and at most %v, not %v", MinWindow, MaxWindow, window)
	}
	return nil
}

const (
	// shortestPeriod gives each tick time to reach every node, however short the window.
	shortestPeriod = 500 * time.Millisecond
	longestPeriod  = time.Minute

	// horizonPeriods is how far the horizon trails the count, and so for how long a stamp can be used.
	horizonPeriods = 10
	// tolerancePeriods is for how long a connection may go unattended before its Gate freezes.
	tolerancePeriods = 5
	// slackPeriods bounds how far a Gate rises over bytes that a node is holding up. It is the
	// tolerance, and the credit for the period in which a reader stopped.
	slackPeriods = tolerancePeriods + catchUpRate

	// driftParts allows for a directory whose clock runs 0.1% fast.
	driftParts = 1000
)

// Reading is the directory's record of the count. The id window travels with the tick, so nobody
// can hear a tick without the window that was then in force. Of two readings, the later has the greater Now.
type Reading struct {
	Now    Tick
	Window time.Duration // the id window
	Since  Tick          // neither the window nor the generation has changed since this tick
}

// Founding returns the reading with which a cluster begins.
func Founding(window time.Duration) Reading { return Reading{Now: First, Window: window, Since: First} }

// Period is what the next tick will add, and the least time for which r must have stood before that.
func (r Reading) Period() time.Duration {
	return min(max(r.Window/10, shortestPeriod), longestPeriod).Truncate(time.Millisecond)
}

// Next returns the reading that follows r by a Period.
func (r Reading) Next() Reading {
	r.Now = r.Now.Add(r.Period())
	return r
}

// WithWindow returns a reading that may follow r at once, and has another id window.
//
// A cluster has one window, for all the ids that it still remembers. Nothing more is forgotten until the horizon has
// passed the change. So a repeat that arrived under a longer window still finds its record, or is refused.
func (r Reading) WithWindow(window time.Duration) Reading {
	return Reading{Now: r.Now + 1, Window: window, Since: r.Now + 1}
}

// NextGeneration returns the reading with which a directory must begin if it may have lost ticks. It is above all
// of r's generation, whoever has heard them. Counting on from an old copy would let a peg take an early tick.
func (r Reading) NextGeneration() Reading {
	first := FirstOf(r.Now.Generation() + 1)
	return Reading{Now: first, Window: r.Window, Since: first}
}

// Horizon returns the tick below which a range may refuse stamps, or zero if it is too soon after a change to say.
func (r Reading) Horizon() Tick {
	trail := Tick(0).Add(horizonPeriods * r.Period())
	if r.Now < r.Since+trail {
		return 0
	}
	return r.Now - trail
}

// MayHaveForgottenSince reports whether a range that has had r may have forgotten a command which settled after some
// tick. r says nothing of the window before Since, which may have been the shortest.
func (r Reading) MayHaveForgottenSince(settledAfter Tick) bool {
	return settledAfter.Add(r.Window) < r.Now || settledAfter.Add(MinWindow) < r.Since
}

// Tolerance is for how long a process may stand still, or leave a connection unread, with no consequence.
func (r Reading) Tolerance() time.Duration { return tolerancePeriods * r.Period() }

// LatestStampAfter bounds the stamp of a write that came at least d after r was heard, while r's window and generation
// last. Let the write be a timely repeat of a command that settled before tick e. If that was after the hearing, then
// r.Now is at most e. If it was before, then r.Now + d is at most e + window. Either way the bound is within reach.
func (r Reading) LatestStampAfter(d time.Duration) Tick { return r.Now.Add(min(d, r.Window)) }

// Covers reports whether a write with this stamp is sure to find the record of any copy that has settled since its
// sender first sent it. sent is the sender's estimate of the tick at that time, which may be a period ahead.
// It must not be one for which IsFarAhead holds.
//
// r says nothing of the window before Since. Under any window, however, a record outlasts the least retention.
func (r Reading) Covers(sent, stamp Tick) bool {
	const leastRetention = MinWindow + (slackPeriods+horizonPeriods-1)*shortestPeriod
	return stamp < sent.Add(r.Window) && r.Since < sent.Add(leastRetention)
}

// IsFarAhead reports whether a sender's estimate is further ahead of r than a true one can be. Either r is old, or the
// count has lost time. In the second case, the estimate would hide as much of a copy's delay from Covers.
func (r Reading) IsFarAhead(sent Tick) bool { return sent > r.Now.Add(2*r.Period()) }

// reach is how far the stamp of a timely repeat can be beyond a tick before which its command settled.
func (r Reading) reach() time.Duration {
	return r.Window + r.Window/driftParts + slackPeriods*r.Period()
}

// Retention is about the longest that a healthy range keeps an id. Its last before an idle spell takes one more peg.
func (r Reading) Retention() time.Duration {
	return r.pegSpacing() + r.reach() + (horizonPeriods+2)*r.Period()
}

// Append encodes r, always in the same number of bytes.
func (r Reading) Append(b []byte) []byte {
	return wire.Fixed(wire.Fixed(wire.Fixed(b, r.Now), uint64(r.Window)), r.Since)
}

// ReadingBytes is the length of a Reading's encoding.
const ReadingBytes = 24

// ReadReading decodes a Reading.
func ReadReading(in *wire.Reader) Reading {
	return Reading{Now: Tick(in.Fixed()), Window: time.Duration(in.Fixed()), Since: Tick(in.Fixed())}
}

// Heard is the latest Reading that has reached a process. It never goes back, and never runs on by itself.
// Any goroutine may use it. The zero Heard has heard nothing.
type Heard struct{ latest atomic.Pointer[Reading] }

// NewHeard returns a Heard that begins with a reading.
func NewHeard(r Reading) *Heard {
	h := new(Heard)
	h.Hear(r)
	return h
}

// Reading returns the latest reading, or the zero Reading.
func (h *Heard) Reading() Reading {
	if r := h.latest.Load(); r != nil {
		return *r
	}
	return Reading{}
}

// Hear takes a reading that the directory has committed, unless it is no news.
func (h *Heard) Hear(r Reading) {
	for old := h.latest.Load(); old == nil || r.Now > old.Now; old = h.latest.Load() {
		h.latest.CompareAndSwap(old, new(r))
	}
}
