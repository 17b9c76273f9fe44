package sched

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/sys/netpoll"
)

// System is the Runtime of a real process.
type System struct {
	clock  *steadyClock
	soon   soon
	main   atomic.Pointer[workerPool]
	active sync.WaitGroup // workers and running timers

	mu      sync.RWMutex
	stopped bool
	pools   []*workerPool
}

// NewSystem returns a running System.
func NewSystem() *System {
	started := time.Now()
	quick := func() time.Duration { return time.Since(started) }
	s := &System{clock: newSteadyClock(quick, rawClock(quick))}
	s.soon.clock = s
	return s
}

// Now implements Runtime.
func (s *System) Now() time.Duration { return s.clock.now() }

// Random implements Runtime.
func (s *System) Random() uint64 { return rand.Uint64() }

// Yield implements Runtime.
func (s *System) Yield() { netpoll.YieldWhileBusy(longTaskYield) }

// After implements Runtime.
func (s *System) After(d time.Duration, f func()) {
	if d <= soonest {
		s.soon.after(d, f)
		return
	}
	began := s.Now()
	time.AfterFunc(d, func() {
		s.run(func() {
			if left := d - (s.Now() - began); left > 0 { // Go's timers run by the clock that is slewed
				s.After(left, f)
			} else {
				f()
			}
		})
	})
}

// AfterPoll implements Runtime.
func (s *System) AfterPoll(f func()) {
	go func() {
		netpoll.AwaitPoll()
		s.run(f)
	}()
}

// run calls a timer's function, unless the System has stopped.
func (s *System) run(f func()) {
	s.mu.RLock()
	if s.stopped {
		s.mu.RUnlock()
		return
	}
	s.active.Add(1)
	s.mu.RUnlock()
	defer s.active.Done()
	f()
}

const (
	// tasksPerWorker is the queue that one worker is left to get through before another is woken.
	tasksPerWorker = 24
	// lookupsPerWorker replaces it where a task may take as long as the disk does.
	lookupsPerWorker = 4
	// stallAfter is how long queued tasks wait behind one that is slow or blocked.
	stallAfter = 300 * time.Microsecond
	// watchPeriod is how soon that is noticed if no further task comes. Setting so short a timer wakes a thread, so
	// the main pool, whose tasks never block, has mainWatchPeriod.
	watchPeriod, mainWatchPeriod = 2 * time.Millisecond, 10 * time.Millisecond
	// longTaskYield is the longest that a task waits in Yield, and lowPriorityYield the longest that a worker
	// waits between tasks in a pool whose work can wait.
	longTaskYield, lowPriorityYield = 500 * time.Microsecond, 3 * time.Millisecond
)

// Pool implements Runtime.
func (s *System) Pool(name string, workers int) Pool {
	return s.start(name, workers, poolPolicy{tasksPerWorker, stallAfter, watchPeriod, netpoll.Yield})
}

// MainPool implements Runtime.
func (s *System) MainPool(name string, workers int) Pool {
	p := s.start(name, workers, poolPolicy{tasksPerWorker, stallAfter, mainWatchPeriod, netpoll.Yield})
	s.main.Store(p)
	return p
}

// Defer implements Runtime.
func (s *System) Defer(w Waker) {
	if p := s.main.Load(); p == nil || !p.postpone(w) {
		w.Wake()
	}
}

// Join implements Runtime.
func (s *System) Join(t Task) {
	if p := s.main.Load(); p == nil || !p.join(t) {
		t.Run()
	}
}

// LowPriorityPool implements Runtime.
func (s *System) LowPriorityPool(name string, workers int) Pool {
	yield := func() { netpoll.YieldWhileBusy(lowPriorityYield) }
	return s.start(name, workers, poolPolicy{tasksPerWorker, 4 * lowPriorityYield, 4 * lowPriorityYield, yield})
}

// DiskPool implements Runtime.
func (s *System) DiskPool(name string, workers int) Pool {
	return s.start(name, workers, poolPolicy{lookupsPerWorker, stallAfter / 2, watchPeriod, netpoll.Yield})
}

// start sets a pool's workers going. Profiles label each with the name.
func (s *System) start(name string, workers int, policy poolPolicy) *workerPool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &workerPool{system: s, workers: workers, poolPolicy: policy, stopped: s.stopped}
	p.watch = time.AfterFunc(time.Hour, p.check)
	p.watch.Stop()
	p.work.L = &p.mu
	s.pools = append(s.pools, p)
	for range p.workers {
		s.active.Go(func() {
			pprof.Do(context.Background(), pprof.Labels("pool", name), func(context.Context) { p.serve() })
		})
	}
	return p
}

// Stop waits for running tasks and timers, and drops those not yet started.
// To the node that is a crash, from which it must be able to recover anyway.
func (s *System) Stop() {
	s.mu.Lock()
	s.stopped = true
	for _, p := range s.pools {
		p.stop()
	}
	s.mu.Unlock()
	s.active.Wait()
	s.soon.close()
}
