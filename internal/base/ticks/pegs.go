package ticks

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
)

// A Peg ties a range's clock to the ticks: whatever the range has dated before Clock had settled before Tick came.
//
// To make one, a node notes a clock that the range has applied, and only then reads the count, linearizably.
// A tick that was merely heard may be of any age.
type Peg struct {
	Clock time.Duration
	Tick  Tick
}

// Peg returns the peg of a range's clock that was noted before r was read.
func (r Reading) Peg(clock time.Duration) Peg { return Peg{Clock: clock, Tick: r.Next().Now} }

const (
	pegsPerWindow = 24
	// maxPegs bounds Pegs. Only changes of the window bring so many. A further peg replaces the last.
	maxPegs = 2 * pegsPerWindow
)

func (r Reading) pegSpacing() time.Duration { return max(r.Window/pegsPerWindow, r.Period()) }

// PegDue reports whether it is time for a peg to follow one that has that tick.
func (r Reading) PegDue(last Tick) bool { return r.Next().Now >= last.Add(r.pegSpacing()) }

// Hastens reports whether a peg that is made now would ripen before one that has that tick.
// So it is when the window, and with it the period, has just been shortened.
func (r Reading) Hastens(peg Tick) bool { return r.Next().Now < peg }

// Ends reports whether r ripens a peg that has that tick, or voids it.
func (r Reading) Ends(peg Tick) bool { return r.voids(peg) || peg.Add(r.reach()) < r.Horizon() }

// voids reports whether a peg is of an earlier generation. Its age is then unknown, so a new peg must replace it.
func (r Reading) voids(peg Tick) bool { return peg.Generation() < r.Now.Generation() }

// Pegs are those of a range that have yet to ripen, in order of their ticks. The slice is replaced, never changed.
type Pegs []Peg

// Last returns the tick of the last peg, or zero.
func (pegs Pegs) Last() Tick {
	if len(pegs) == 0 {
		return 0
	}
	return pegs[len(pegs)-1].Tick
}

// With returns pegs and one more. It leaves out those that would ripen no sooner, which is always safe.
func (pegs Pegs) With(peg Peg) Pegs {
	kept := pegs[:min(len(pegs), maxPegs-1)]
	for len(kept) > 0 && kept.Last() >= peg.Tick {
		kept = kept[:len(kept)-1]
	}
	return append(slices.Clip(kept), peg)
}

// Ripen is for a range that refuses stamps below r's Horizon. It returns the time of the range's
// clock before which no timely repeat can need a record, or zero, and the pegs that remain.
func (pegs Pegs) Ripen(r Reading) (forgotten time.Duration, unripe Pegs) {
	for ; len(pegs) > 0 && r.Ends(pegs[0].Tick); pegs = pegs[1:] {
		if !r.voids(pegs[0].Tick) {
			forgotten = max(forgotten, pegs[0].Clock)
		}
	}
	return forgotten, pegs
}

// Append encodes m.
func (m Peg) Append(b []byte) []byte { return wire.Uint(wire.Int(b, m.Clock), m.Tick) }

// ReadPeg decodes a Peg.
func ReadPeg(in *wire.Reader) Peg {
	return Peg{Clock: time.Duration(in.Int()), Tick: Tick(in.Uint())}
}
