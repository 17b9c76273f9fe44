package world

import (
	"iter"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// Pool is a sched.Pool whose workers each take a random while to start a task.
type Pool struct {
	Name string

	process *Process
	queue   []sched.Task
	free    int // workers without a task
	stalls  int
}

// Submit implements sched.Pool.
func (p *Pool) Submit(t sched.Task) {
	if p.process.Alive() {
		p.queue = append(p.queue, t)
		p.dispatch()
	}
}

// Stall keeps the pool from taking up further tasks until release is called.
func (p *Pool) Stall() (release func()) {
	p.stalls++
	return func() {
		p.stalls--
		p.dispatch()
	}
}

func (p *Pool) dispatch() {
	w := p.process.world
	for p.stalls == 0 && p.free > 0 && len(p.queue) > 0 {
		task := p.queue[0]
		p.queue = slices.Delete(p.queue, 0, 1)
		p.free--
		// Even the promptest worker takes some time, so that no loop of tasks can stop the clock.
		wait := w.Between(time.Microsecond, time.Microsecond+p.process.Latency)
		if p.process.Lag != nil {
			wait += p.process.Lag(p.Name)
		}
		p.process.Post(wait, func() {
			k := w.takeWorker()
			k.pool, k.task = p, task
			k.resume()
		})
	}
}

// worker is a coroutine that runs one task after another.
type worker struct {
	world *World
	pool  *Pool
	task  sched.Task // nil when it has finished
	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()
}

func (w *World) takeWorker() *worker {
	if n := len(w.idle); n > 0 {
		k := w.idle[n-1]
		w.idle = w.idle[:n-1]
		return k
	}
	k := &worker{world: w}
	k.next, k.stop = iter.Pull(func(yield func(struct{}) bool) {
		k.yield = yield
		for more := true; more; more = yield(struct{}{}) {
			k.work()
			k.task = nil
		}
	})
	return k
}

func (k *worker) work() {
	defer k.world.catch(k.pool.process)
	k.task.Run()
}

// resume gives the worker the thread until its task ends or waits.
func (k *worker) resume() {
	w, p := k.world, k.pool.process
	if i := slices.Index(p.parked, k); i >= 0 {
		p.parked = slices.Delete(p.parked, i, i+1)
	}
	w.running = k
	k.next()
	w.running = nil
	if k.task != nil {
		p.parked = append(p.parked, k)
		return
	}
	w.idle = append(w.idle, k)
	k.pool.free++
	k.pool.dispatch()
}

// Working returns the pool whose task has the thread. Timers and network readers have none.
func (w *World) Working() *Pool {
	if w.running == nil {
		return nil
	}
	return w.running.pool
}

// Wait holds the running task until the function given to start is called, once.
// The task must hold no lock that another needs.
func (w *World) Wait(start func(wake func())) {
	k := w.running
	if p := k.pool.process; p.Alive() {
		start(func() { p.Post(0, k.resume) })
		k.yield(struct{}{})
	}
}

// Sleep holds the running task for d.
func (w *World) Sleep(d time.Duration) {
	k := w.running
	if p := k.pool.process; p.Alive() {
		p.Post(d, k.resume)
		k.yield(struct{}{})
	}
}
