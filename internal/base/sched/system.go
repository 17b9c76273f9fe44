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
func (s *System) Yield() { netpoll.Yield() }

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
		netpoll.Yield()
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

// Pool implements Runtime.
func (s *System) Pool(name string, workers int) Pool {
	return s.start(name, &workerPool{workers: workers, depth: tasksPerWorker, stallAfter: stallAfter, yield: netpoll.Yield})
}

// MainPool implements Runtime.
func (s *System) MainPool(name string, workers int) Pool {
	p := s.Pool(name, workers)
	s.main.Store(p.(*workerPool))
	return p
}

// Defer implements Runtime.
func (s *System) Defer(w Waker) {
	if p := s.main.Load(); p == nil || !p.postpone(w) {
		w.Wake()
	}
}

// Join implements Runtime.
func (s *System) Join(t Task) { t.Run() }

// LowPriorityPool implements Runtime.
func (s *System) LowPriorityPool(name string, workers int) Pool {
	return s.start(name, &workerPool{workers: workers, depth: tasksPerWorker, stallAfter: 4 * lowPriorityYield, yield: func() { netpoll.YieldWhileBusy(lowPriorityYield) }})
}

// DiskPool implements Runtime.
func (s *System) DiskPool(name string, workers int) Pool {
	return s.start(name, &workerPool{workers: workers, depth: lookupsPerWorker, stallAfter: stallAfter / 2, yield: netpoll.Yield})
}

// start sets a pool's workers going. Profiles label each with the name.
func (s *System) start(name string, p *workerPool) Pool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.clock, p.stopped = s, s.stopped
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

const (
	// tasksPerWorker is the queue that one worker is left to get through before another is woken.
	tasksPerWorker = 24
	// lookupsPerWorker replaces it where a task may take as long as the disk does.
	lookupsPerWorker = 4
	// stallAfter is how long queued tasks wait behind one that is slow or blocked.
	stallAfter = 300 * time.Microsecond
	// timeSlice is how long a worker runs before it lets the network, and the goroutines that it has readied, have a go.
	timeSlice = 250 * time.Microsecond
	// lowPriorityYield is how long workers yield for in a pool whose work can wait.
	lowPriorityYield = 3 * time.Millisecond
)

// workerPool keeps as few workers awake as will do. Waking one costs as much as
// ten short tasks, so another is woken only when the queue is long or has stopped moving.
type workerPool struct {
	clock      *System
	workers    int
	depth      int // see tasksPerWorker
	stallAfter time.Duration
	yield      func()      // at the end of a time slice
	watch      *time.Timer // notices a stopped queue when no new task comes to do so

	mu       sync.Mutex
	work     sync.Cond
	queue    []Task
	head     int           // queue[:head] has been taken
	movedAt  time.Duration // when a task was last taken
	idle     int           // workers waiting on work
	waking   bool          // one of them has been signalled and has not yet looked
	watching bool
	deferred []Waker // until a worker finds the queue empty, or ends its time slice
	stopped  bool
}

func (p *workerPool) Submit(t Task) {
	p.mu.Lock()
	if !p.stopped {
		p.queue = append(p.queue, t)
		p.wakeWorker()
	}
	p.mu.Unlock()
}

func (p *workerPool) wakeWorker() {
	queued, awake := len(p.queue)-p.head, p.workers-p.idle
	switch {
	case queued == 0 || p.idle == 0 || p.waking:
	case queued > awake*p.depth || p.clock.Now() > p.movedAt+p.stallAfter:
		p.waking = true
		p.work.Signal()
	default:
		p.beginWatch()
	}
}

func (p *workerPool) beginWatch() {
	if !p.watching {
		p.watching = true
		p.watch.Reset(2 * time.Millisecond)
	}
}

// postpone keeps w for a worker to wake, unless none is awake.
func (p *workerPool) postpone(w Waker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle == p.workers && !p.waking || p.stopped {
		return false
	}
	p.deferred = append(p.deferred, w)
	p.beginWatch() // that worker's task may be a long one
	return true
}

// wakeDeferred needs the lock, which it gives up meanwhile.
func (p *workerPool) wakeDeferred() {
	var buffer [8]Waker
	deferred := append(buffer[:0], p.deferred...)
	p.deferred = p.deferred[:0]
	p.mu.Unlock()
	defer p.mu.Lock()
	for _, w := range deferred {
		w.Wake()
	}
}

func (p *workerPool) check() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watching = false
	p.wakeDeferred()
	p.wakeWorker()
}

func (p *workerPool) serve() {
	var running time.Duration // since when, without a break
	for t := p.take(&running); t != nil; t = p.take(&running) {
		t.Run()
		if now := p.clock.Now(); now > running+timeSlice {
			p.endTimeSlice()
			running = p.clock.Now()
		}
	}
}

func (p *workerPool) endTimeSlice() {
	p.mu.Lock()
	p.wakeDeferred()
	p.mu.Unlock()
	p.yield()
}

// take waits for a task. It returns nil once the pool has stopped.
func (p *workerPool) take(running *time.Duration) Task {
	p.mu.Lock()
	defer p.mu.Unlock()
	waited := false
	for p.head == len(p.queue) && !p.stopped {
		if len(p.deferred) > 0 {
			p.wakeDeferred()
			continue
		}
		p.idle++
		p.work.Wait()
		p.idle--
		p.waking, waited = false, true
	}
	if p.stopped {
		return nil
	}
	p.movedAt = p.clock.Now()
	if waited {
		*running = p.movedAt
	}
	t := p.queue[p.head]
	p.head++
	if p.head*2 >= len(p.queue) {
		n := copy(p.queue, p.queue[p.head:])
		clear(p.queue[n:])
		p.queue, p.head = p.queue[:n], 0
	}
	p.wakeWorker()
	return t
}

func (p *workerPool) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped, p.queue, p.head = true, nil, 0
	p.work.Broadcast()
}
