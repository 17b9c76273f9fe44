package sched

import (
	"sync"
	"time"
)

const (
	// timeSlice is how long a worker runs before it lets the network, and the goroutines that it has readied, have a go.
	timeSlice = 250 * time.Microsecond
	// maxDeferral is how long deferred wakers wait for a pool that does not run out of tasks.
	maxDeferral = 400 * time.Microsecond
	// maxStay is the time after which a guest begins no further task. Its own work is waiting.
	maxStay = 400 * time.Microsecond
)

// poolPolicy says when a workerPool wakes another worker, and how its workers make way.
type poolPolicy struct {
	depth       int           // the queue that one worker is left to get through
	stallAfter  time.Duration // how long queued tasks wait while none is taken
	watchPeriod time.Duration // how soon that is noticed if no task is submitted
	yield       func()        // at the end of a time slice
}

// workerPool keeps as few workers awake as will do. Waking a thread costs as much as dozens of short tasks,
// so another worker is woken only when the queue is long or has stopped moving.
//
// A worker is attentive while it is awake and not in a long task. So is a guest, which is a goroutine that has
// joined the pool for a moment. Whoever is attentive will soon look at the queue and at the deferred wakers, and
// never stops being so without running them, or leaving them to somebody else who is attentive or waking.
type workerPool struct {
	poolPolicy
	system  *System
	workers int
	watch   *time.Timer // notices a stopped queue when no new task comes to do so

	mu          sync.Mutex
	work        sync.Cond
	short, long taskQueue
	submitted   uint64        // tasks of both kinds, ever
	movedAt     time.Duration // when a task was last begun
	idle        int           // workers waiting on work
	waking      bool          // one of them has been signalled and has not yet looked
	absorbed    int           // workers in long tasks
	guests      int
	watching    bool
	deferred    []Waker
	deferredAt  time.Duration // the first of them
	stopped     bool
}

// taskQueue is tasks in the order submitted.
type taskQueue struct {
	tasks []queuedTask
	head  int // tasks[:head] have been taken
}

type queuedTask struct {
	Task
	number uint64 // among all of the pool's
}

func (q *taskQueue) first() queuedTask { return q.tasks[q.head] }

func (q *taskQueue) len() int { return len(q.tasks) - q.head }

func (q *taskQueue) take() Task {
	t := q.first().Task
	if q.head++; q.head*2 >= len(q.tasks) {
		n := copy(q.tasks, q.tasks[q.head:])
		clear(q.tasks[n:])
		q.tasks, q.head = q.tasks[:n], 0
	}
	return t
}

// Submit implements Pool.
func (p *workerPool) Submit(t Task) { p.submit(&p.short, t) }

func (p *workerPool) submit(q *taskQueue, t Task) {
	p.mu.Lock()
	if !p.stopped {
		p.submitted++
		q.tasks = append(q.tasks, queuedTask{t, p.submitted})
		p.wakeWorker()
	}
	p.mu.Unlock()
}

func (p *workerPool) attentiveWorkers() int { return p.workers - p.idle - p.absorbed }

// wakeWorker wakes one if those who are attentive will not do. It needs the lock.
func (p *workerPool) wakeWorker() {
	if p.short.len()+p.long.len() == 0 || p.idle == 0 || p.waking {
		return
	}
	attentive := p.attentiveWorkers()
	tooMany := p.short.len() > (attentive+p.guests)*p.depth || p.long.len() > attentive
	if tooMany || p.system.Now() > p.movedAt+p.stallAfter {
		p.waking = true
		p.work.Signal()
	} else {
		p.beginWatch()
	}
}

func (p *workerPool) beginWatch() {
	if !p.watching {
		p.watching = true
		p.watch.Reset(p.watchPeriod)
	}
}

// postpone keeps w for whoever is attentive to wake, unless nobody is.
func (p *workerPool) postpone(w Waker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.attentiveWorkers()+p.guests == 0 && !p.waking || p.stopped {
		return false
	}
	if len(p.deferred) == 0 {
		p.deferredAt = p.system.Now()
	}
	p.deferred = append(p.deferred, w)
	p.beginWatch() // a task may take longer than it should
	return true
}

// wakeDeferred needs the lock, which it gives up meanwhile.
func (p *workerPool) wakeDeferred() {
	var buffer [8]Waker
	deferred := append(buffer[:0], p.deferred...)
	clear(p.deferred)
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
	if len(p.deferred) > 0 && p.system.Now() > p.deferredAt+maxDeferral {
		p.wakeDeferred()
	} else if len(p.deferred) > 0 {
		p.beginWatch()
	}
	p.wakeWorker()
}

// serve is a worker. It returns once the pool has stopped.
func (p *workerPool) serve() {
	p.mu.Lock()
	sliceEnds := p.system.Now() + timeSlice
	for !p.stopped {
		switch now := p.system.Now(); {
		case len(p.deferred) > 0 && (p.short.len() == 0 || p.longIsNext() || now > p.deferredAt+maxDeferral):
			p.wakeDeferred()
		case p.short.len()+p.long.len() == 0:
			p.idle++
			p.work.Wait()
			p.idle--
			p.waking, sliceEnds = false, p.system.Now()+timeSlice
		case now > sliceEnds:
			p.mu.Unlock()
			p.yield()
			p.mu.Lock()
			sliceEnds = p.system.Now() + timeSlice
		case p.longIsNext():
			p.absorbed++
			p.run(p.long.take(), now)
			p.absorbed--
		default:
			p.run(p.short.take(), now)
		}
	}
	p.mu.Unlock()
}

// longIsNext reports whether the oldest task is a long one.
func (p *workerPool) longIsNext() bool {
	return p.long.len() > 0 && (p.short.len() == 0 || p.long.first().number < p.short.first().number)
}

// run needs the lock, which it gives up meanwhile.
func (p *workerPool) run(t Task, now time.Duration) {
	p.movedAt = now
	p.wakeWorker()
	p.mu.Unlock()
	t.Run()
	p.mu.Lock()
}

// join has the caller run t as a guest, unless the pool has stopped.
func (p *workerPool) join(t Task) (joined bool) {
	now := p.system.Now()
	p.mu.Lock()
	if p.stopped {
		p.mu.Unlock()
		return false
	}
	p.system.active.Add(1) // the workers have yet to end, so Stop is not done waiting
	p.guests++
	leaveAt := now + maxStay
	for p.run(t, now); !p.stopped; {
		if now = p.system.Now(); p.short.len() > 0 && now < leaveAt {
			p.run(p.short.take(), now)
		} else if len(p.deferred) > 0 {
			p.wakeDeferred()
		} else {
			break
		}
	}
	p.guests--
	p.wakeWorker()
	p.mu.Unlock()
	p.system.active.Done()
	return true
}

func (p *workerPool) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopped, p.short, p.long, p.deferred = true, taskQueue{}, taskQueue{}, nil
	p.work.Broadcast()
}
