// Package sched is where time, chance and concurrency enter a node.
//
// Code below the APIs starts no goroutine, reads no clock and draws no random
// number of its own: it asks a Runtime. A server passes System; the simulator
// passes a runtime that runs one task at a time in an order drawn from a seed.
// For that to work a task may wait for its disk, and briefly for a mutex, but
// never for another task, and nothing it does may depend on map order.
package sched

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/sys/cadence"
)

// Runtime gives one node its clock, timers, randomness and workers.
type Runtime interface {
	// Now is monotonic time since an arbitrary moment. No slewing of the wall clock shows here.
	Now() time.Duration
	// After calls f once, no sooner than d from now. f must not wait for a disk.
	After(d time.Duration, f func())
	// AfterPoll calls f once, after a wait for a processor like that of a message which arrives now. f must not wait for a disk.
	AfterPoll(f func())
	// Random returns 64 random bits. Outside the simulator, no others give them away.
	Random() uint64
	// Yield lets other work run. A long task calls it every fraction of a millisecond, with no lock held.
	Yield()
	// Pool starts a fixed number of workers.
	Pool(name string, workers int) Pool
	// MainPool is Pool for the tasks that produce most of what a node writes. They never wait for a disk. A node has one.
	MainPool(name string, workers int) Pool
	// Defer wakes w when the main pool has run out of tasks, or has been at them for a fraction of a millisecond.
	// What those tasks produce then shares a packet or a sync, with no timer. It may be now, so the caller holds no
	// lock that w needs. w may do brief work itself, such as writing to a socket that does not block.
	Defer(w Waker)
	// Join has the calling goroutine run t as a worker of the main pool. It goes on to the tasks and deferred wakers
	// that then wait, for a fraction of a millisecond, so no thread is woken for them. The caller holds no lock.
	Join(t Task)
	// LowPriorityPool is Pool for work that nobody waits for. Its workers yield to all others.
	LowPriorityPool(name string, workers int) Pool
	// DiskPool is Pool for tasks that may each wait for the disk. It is quick to wake another worker.
	DiskPool(name string, workers int) Pool
}

// Pool runs tasks, roughly in the order submitted.
type Pool interface {
	// Submit never blocks. Callers bound the queue, usually by going through a Serial.
	Submit(Task)
}

// SubmitLong is Submit for a task that may keep a processor for a millisecond, which is worth waking a worker for.
// The pool's other tasks do not wait behind it while any worker is idle, and no goroutine that has Joined takes it.
func SubmitLong(p Pool, t Task) {
	if workers, ok := p.(*workerPool); ok {
		workers.submit(&workers.long, t)
	} else {
		p.Submit(t)
	}
}

// Join is Runtime.Join, for a caller that has only the pool.
func Join(p Pool, t Task) {
	if workers, ok := p.(*workerPool); !ok || !workers.join(t) {
		t.Run()
	}
}

// Task is a piece of work for a Pool.
type Task interface{ Run() }

// Func makes a function a Task.
type Func func()

// Run calls f.
func (f Func) Run() { f() }

// Every calls f each period until the runtime stops. Calls do not overlap.
func Every(rt Runtime, period time.Duration, f func()) {
	var tick func()
	tick = func() {
		f()
		NextChore(rt, period, tick)
	}
	NextChore(rt, period, tick)
}

// NextChore is Runtime.After for the next run of a periodic chore, which may come sooner than its period.
// In a real process chores fall together, to share their wake-ups: see package cadence.
func NextChore(rt Runtime, period time.Duration, f func()) {
	if system, isReal := rt.(*System); isReal {
		cadence.After(period, func() { system.run(f) })
	} else {
		rt.After(period, f)
	}
}

// Jitter returns a duration between d and 2d.
func Jitter(rt Runtime, d time.Duration) time.Duration {
	return d + time.Duration(rt.Random()%uint64(d+1))
}

// Serial runs one function on a pool, on one worker at a time, at least once
// after every Wake. It occupies at most one place in the pool's queue.
type Serial struct {
	pool  Pool
	run   func()
	wakes atomic.Int64 // wakes that no finished run has covered
}

// NewSerial returns an idle Serial.
func NewSerial(pool Pool, run func()) *Serial { return &Serial{pool: pool, run: run} }

// Wake asks for a run that starts after this call.
func (s *Serial) Wake() {
	if s.wakes.Add(1) == 1 {
		s.pool.Submit(s)
	}
}

// Run is for the pool. A Serial woken meanwhile goes to the back of the queue,
// so that a busy one cannot starve the rest.
func (s *Serial) Run() {
	covered := s.wakes.Load()
	s.run()
	if s.wakes.Add(-covered) > 0 {
		s.pool.Submit(s)
	}
}
