package sched

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"time"
)

// System is the Runtime of a real process.
type System struct {
	started time.Time
	active  sync.WaitGroup // workers and running timers

	mu      sync.RWMutex
	stopped bool
	pools   []*workerPool
}

// NewSystem returns a running System.
func NewSystem() *System { return &System{started: time.Now()} }

// Now implements Runtime.
func (s *System) Now() time.Duration { return time.Since(s.started) }

// Random implements Runtime.
func (s *System) Random() uint64 { return rand.Uint64() }

// After implements Runtime.
func (s *System) After(d time.Duration, f func()) {
	time.AfterFunc(d, func() {
		s.mu.RLock()
		if s.stopped {
			s.mu.RUnlock()
			return
		}
		s.active.Add(1)
		s.mu.RUnlock()
		defer s.active.Done()
		f()
	})
}

// Pool implements Runtime. Profiles label each worker with the pool's name.
func (s *System) Pool(name string, workers int) Pool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := &workerPool{stopped: s.stopped}
	p.work.L = &p.mu
	s.pools = append(s.pools, p)
	for range workers {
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
}

// workerPool wakes its workers one by one: each that finds more work behind
// its own task wakes the next. A burst of short tasks then costs few wake-ups,
// and a task that blocks still holds up no other.
type workerPool struct {
	mu      sync.Mutex
	work    sync.Cond
	queue   []Task
	head    int  // queue[:head] has been taken
	idle    int  // workers waiting on work
	waking  bool // one of them has been signalled and has not yet looked
	stopped bool
}

func (p *workerPool) Submit(t Task) {
	p.mu.Lock()
	if !p.stopped {
		p.queue = append(p.queue, t)
		p.wakeOne()
	}
	p.mu.Unlock()
}

func (p *workerPool) wakeOne() {
	if p.idle > 0 && !p.waking {
		p.waking = true
		p.work.Signal()
	}
}

func (p *workerPool) serve() {
	for t := p.take(); t != nil; t = p.take() {
		t.Run()
	}
}

// take waits for a task. It returns nil once the pool has stopped.
func (p *workerPool) take() Task {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.head == len(p.queue) && !p.stopped {
		p.idle++
		p.work.Wait()
		p.idle--
		p.waking = false
	}
	if p.stopped {
		return nil
	}
	t := p.queue[p.head]
	p.head++
	if p.head*2 >= len(p.queue) {
		n := copy(p.queue, p.queue[p.head:])
		clear(p.queue[n:])
		p.queue, p.head = p.queue[:n], 0
	}
	if p.head < len(p.queue) {
		p.wakeOne()
	}
	return t
}

func (p *workerPool) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped = true
	p.work.Broadcast()
}
