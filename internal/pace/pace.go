// Package pace decides when a process writes to its connections.
//
// A system call, and the wake-ups that it causes at both ends, cost far more
// than a message. So a busy process writes on a beat that all its connections
// share: one timer serves them all, and each write carries what has gathered.
// Any other writes at once; gauge says which is which. So does a busy one whose few
// callers each wait for their last answer, since no company can come: beats that
// gather little are followed by ever longer spells without them.
//
// No message is held for more than a period (a longer one, in a Crowd), and the runtime's lateness.
package pace

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/sched"
)

const (
	// Period and the limits of pressure are chosen in journal/send-policy.md.
	Period = 1250 * time.Microsecond
	// A node's limit is for each of its cores, up to nodeCores. More would not make a connection any faster.
	corePressure, nodeCores = 32_000, 4
	// ClientPressure is a client's limit. It also keeps to the beat while a node says that it is busy.
	ClientPressure = 400_000

	// worthwhile is how many messages a beat must gather: more than one command makes at a time.
	worthwhile = 5
	// maxSpell bounds, in periods, a spell without beats.
	maxSpell = 63
)

// NodePressure is the limit for a node with so many cores.
func NodePressure(cores int) int { return corePressure * min(cores, nodeCores) }

// Beat is shared by the connections of a process. A nil Beat holds nothing back.
type Beat struct {
	now   func() time.Duration
	after func(time.Duration) // calls strike

	mu         sync.Mutex
	gauge      gauge
	askedUntil time.Duration // somebody else is busy
	waiting    []*Alarm      // if there are any, the timer is running
	nextBeat   time.Duration // a period after the last write
	spell      time.Duration // the length of the last spell, in periods
	spellEnds  time.Duration

	crowdUntil, crowdOffset time.Duration // see JoinCrowd
}

// New returns the Beat of a process that is busy from a certain pressure on; see gauge.
func New(rt sched.Runtime, pressure int) *Beat {
	b := &Beat{gauge: gauge{limit: float64(pressure)}, now: rt.Now}
	strike := b.strike
	b.after = func(d time.Duration) { rt.After(d, strike) }
	return b
}

// Busy reports whether the process should trade latency for CPU.
func (b *Beat) Busy() bool { return b != nil && b.gauge.busy.Load() }

// Spare has the process keep to the beat for a while, for the sake of one that it writes to.
func (b *Beat) Spare() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.askedUntil = b.now() + gaugePeriod
}

// hold keeps an alarm for the next beat, or reports that it should ring now.
func (b *Beat) hold(a *Alarm) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.now()
	b.gauge.count(&a.tally, now)
	if len(b.waiting) == 0 && now < b.crowdUntil {
		b.after(CrowdPeriod - (now+b.crowdOffset)%CrowdPeriod)
	} else if len(b.waiting) == 0 {
		if calm := !b.Busy() && now >= b.askedUntil; calm || now >= b.nextBeat || now < b.spellEnds {
			b.nextBeat = now + Period
			return false
		}
		b.after(b.nextBeat - now)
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
	b.waiting, b.nextBeat = b.waiting[:0], now+Period
	if gathered >= worthwhile {
		b.spell = 0
	} else {
		b.spellEnds, b.spell = now+b.spell*Period, min(2*b.spell+1, maxSpell)
	}
}

// Alarm wakes the writer of one connection. Queued and Taken are called under the lock of its queue.
type Alarm struct {
	C      chan struct{} // the queue is due to be written
	beat   *Beat
	queued atomic.Int64
	tally  tally // under the Beat's lock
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
func (a *Alarm) Taken() {
	if n := a.queued.Swap(0); a.beat != nil {
		a.beat.gauge.messages.Add(n)
	}
}

// Ring wakes the writer now.
func (a *Alarm) Ring() {
	select {
	case a.C <- struct{}{}:
	default:
	}
}
