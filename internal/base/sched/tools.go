package sched

import (
	"math"
	"sync"
	"time"
)

// Queue runs functions on a pool, one at a time, in the order given. State that
// only a Queue's functions touch needs no lock. Callers bound what they queue.
type Queue struct {
	serial *Serial
	mu     sync.Mutex
	queue  []func()
}

// NewQueue returns an empty Queue.
func NewQueue(pool Pool) *Queue {
	l := &Queue{}
	l.serial = NewSerial(pool, l.run)
	return l
}

// Do queues f.
func (l *Queue) Do(f func()) {
	l.mu.Lock()
	l.queue = append(l.queue, f)
	l.mu.Unlock()
	l.serial.Wake()
}

func (l *Queue) run() {
	l.mu.Lock()
	queue := l.queue
	l.queue = nil
	l.mu.Unlock()
	for _, f := range queue {
		f()
	}
}

// Wheel is one coarse timer that serves all of a node's ranges. What falls due
// in the same slot runs together, so its messages share frames.
type Wheel struct {
	rt   Runtime
	slot time.Duration

	mu    sync.Mutex
	next  int64 // the first slot that has not run
	slots map[int64][]Waker
	// The wheel turns at every slot until lastNear has run, and otherwise at one in restingSlots.
	lastNear int64
	hurrying bool
}

// An alarm that is set more than nearSlots ahead may be late by restingSlots. An idle node has no others.
const nearSlots, restingSlots = 100, 4

// Waker is something to be woken. Wake must not block.
type Waker interface{ Wake() }

// Wake calls f.
func (f Func) Wake() { f() }

// NewWheel starts a Wheel whose near alarms are late by about one slot.
func NewWheel(rt Runtime, slot time.Duration) *Wheel {
	w := &Wheel{rt: rt, slot: slot, next: int64(rt.Now() / slot), slots: map[int64][]Waker{}}
	Every(rt, restingSlots*slot, w.turn)
	return w
}

// At wakes x, no sooner than t.
func (w *Wheel) At(t time.Duration, x Waker) {
	w.mu.Lock()
	defer w.mu.Unlock()
	slot := max(w.next, int64((t+w.slot-1)/w.slot))
	w.slots[slot] = append(w.slots[slot], x)
	if slot <= w.next+nearSlots {
		w.lastNear = max(w.lastNear, slot)
		w.hurry()
	}
}

// hurry sees to a turn within a slot, if a near alarm is waiting. It needs the lock.
func (w *Wheel) hurry() {
	if w.hurrying || w.lastNear < w.next {
		return
	}
	w.hurrying = true
	NextChore(w.rt, w.slot, func() {
		w.turn()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.hurrying = false
		w.hurry()
	})
}

func (w *Wheel) turn() {
	var due []Waker
	w.mu.Lock()
	for now := int64(w.rt.Now() / w.slot); w.next <= now; w.next++ {
		due = append(due, w.slots[w.next]...)
		delete(w.slots, w.next)
	}
	w.mu.Unlock()
	for _, x := range due {
		x.Wake()
	}
}

// YieldSparingly returns a Yield for one long task that somebody waits for. On a busy node each
// Yield lasts as long as all other work takes to go round, which leaves the task a few
// hundredths of a processor. This one lets the task run three times as long as it last waited.
func YieldSparingly(rt Runtime) func() {
	return YieldSparinglyWithin(rt, func() time.Duration { return math.MaxInt64 })
}

// YieldSparinglyWithin is YieldSparingly for a task that may run for at most so long between two yields.
// Tasks without such a bound wait for each other, and so lengthen each other's turns until Go preempts them.
func YieldSparinglyWithin(rt Runtime, longestTurn func() time.Duration) func() {
	var next time.Duration
	return func() {
		if before := rt.Now(); before >= next {
			rt.Yield()
			after := rt.Now()
			next = after + min(3*(after-before), longestTurn())
		}
	}
}
