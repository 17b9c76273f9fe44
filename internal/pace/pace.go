// Package pace decides when a process writes to its connections.
//
// A system call, and the wake-ups that it causes at both ends, cost far more
// than a message. So a busy process writes on a beat that all its connections
// share: one timer serves them all, and each write carries what has gathered.
// A quiet process writes at once. So does one whose few callers each wait for
// their last answer, since no company can come: beats that gather little are
// followed by ever longer spells without them.
//
// No message is held for more than a period, and the runtime's lateness.
package pace

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultPeriod is chosen in journal/send-policy.md.
	DefaultPeriod = time.Millisecond

	// worthwhile is how many messages a beat must gather: more than one command makes at a time.
	worthwhile = 5
	// maxSpell bounds, in periods, a spell without beats.
	maxSpell = 63
)

// Beat is shared by the connections of a process. A nil Beat holds nothing back.
type Beat struct {
	period time.Duration
	now    func() time.Duration
	after  func(time.Duration) // calls strike

	mu        sync.Mutex
	waiting   []*Alarm      // if there are any, the timer is running
	busyUntil time.Duration // a period after the last write
	spell     time.Duration // the length of the last spell, in periods
	spellEnds time.Duration
}

// New returns a Beat. In an otherwise idle process Go rounds a wait up to a whole millisecond.
func New(period time.Duration) *Beat {
	start := time.Now()
	b := &Beat{period: period, now: func() time.Duration { return time.Since(start) }}
	timer := time.AfterFunc(time.Hour, b.strike)
	timer.Stop()
	b.after = func(d time.Duration) { timer.Reset(d) }
	return b
}

// hold keeps an alarm for the next beat, or reports that it should ring now.
func (b *Beat) hold(a *Alarm) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		now := b.now()
		if now >= b.busyUntil || now < b.spellEnds {
			b.busyUntil = now + b.period
			return false
		}
		b.after(b.busyUntil - now)
	}
	b.waiting = append(b.waiting, a)
	return true
}

func (b *Beat) strike() {
	b.mu.Lock()
	defer b.mu.Unlock()
	var gathered int64
	for _, a := range b.waiting {
		gathered += a.queued.Load()
		a.Ring()
	}
	clear(b.waiting)
	now := b.now()
	b.waiting, b.busyUntil = b.waiting[:0], now+b.period
	if gathered >= worthwhile {
		b.spell = 0
	} else {
		b.spellEnds, b.spell = now+b.spell*b.period, min(2*b.spell+1, maxSpell)
	}
}

// Alarm wakes the writer of one connection. Queued and Taken are called under the lock of its queue.
type Alarm struct {
	C      chan struct{} // the queue is due to be written
	beat   *Beat
	queued atomic.Int64
}

// NewAlarm returns an Alarm for an empty queue.
func (b *Beat) NewAlarm() *Alarm { return &Alarm{C: make(chan struct{}, 1), beat: b} }

// Queued notes that n messages have joined the queue.
func (a *Alarm) Queued(n int) {
	if a.queued.Add(int64(n)) == int64(n) && (a.beat == nil || !a.beat.hold(a)) {
		a.Ring()
	}
}

// Taken notes that the queue has been emptied.
func (a *Alarm) Taken() { a.queued.Store(0) }

// Ring wakes the writer now.
func (a *Alarm) Ring() {
	select {
	case a.C <- struct{}{}:
	default:
	}
}
