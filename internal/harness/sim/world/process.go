package world

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// Process is one run of a program, from its start to its death. It is a sched.Runtime.
type Process struct {
	// Latency is the longest that a task usually waits for a free worker to take it up.
	Latency time.Duration
	// Lag, if set, says how much longer a task of the named pool waits just now.
	Lag func(pool string) time.Duration
	// Preempted, if set, says for how long the process has been kept off its processor, just before it reads its clock.
	// Only that clock shows the time, so this suits a world with one node.
	Preempted func() time.Duration
	// Cost, if set, says how much processor time the event has taken that the process has just handled. The process then
	// has one processor, for which its tasks, timers and messages all wait in turn.
	Cost func() time.Duration

	world  *World
	clock  clock
	pools  []*Pool
	parked []*worker // in the middle of a task
	dead   bool
	paused bool
	held   []event // fell due during a pause

	isComputing bool
	runnable    []event // wait for the processor
	spent       time.Duration
}

// clock runs at its own rate from the last time that it stopped or started.
type clock struct {
	since, reading time.Duration // at true time since, it showed reading
	rate           float64
	frozen         bool
}

// Spawn starts a process whose clock gains drift seconds a second, or loses if that is negative.
func (w *World) Spawn(drift float64) *Process {
	return &Process{world: w, clock: clock{since: w.now, rate: 1 + drift}}
}

// Now implements sched.Runtime.
func (p *Process) Now() time.Duration {
	if p.Preempted != nil {
		p.clock.reading += p.Preempted()
	}
	if p.clock.frozen {
		return p.clock.reading
	}
	return p.clock.reading + time.Duration(float64(p.world.now-p.clock.since)*p.clock.rate)
}

// FreezeClock stops the process's clock, and with it the timers, or starts it again.
func (p *Process) FreezeClock(frozen bool) {
	p.clock.reading, p.clock.since, p.clock.frozen = p.Now(), p.world.now, frozen
}

// After implements sched.Runtime.
func (p *Process) After(d time.Duration, f func()) {
	const frozenPoll = 50 * time.Millisecond
	deadline := p.Now() + d
	var check func()
	wait := func(left time.Duration) {
		p.Post(time.Duration(float64(left)/p.clock.rate)+p.world.Between(time.Microsecond, time.Microsecond+p.Latency), check)
	}
	check = func() {
		switch left := deadline - p.Now(); {
		case left <= 0:
			f()
		case p.clock.frozen:
			wait(max(left, frozenPoll))
		default:
			wait(left)
		}
	}
	wait(max(d, 0))
}

// AfterPoll implements sched.Runtime.
func (p *Process) AfterPoll(f func()) { p.After(0, f) }

// Random implements sched.Runtime.
func (p *Process) Random() uint64 { return p.world.Uint64() }

// Yield implements sched.Runtime. Tasks take no time here, so there is nothing to give.
func (p *Process) Yield() {}

// Pool implements sched.Runtime.
func (p *Process) Pool(name string, workers int) sched.Pool {
	pool := &Pool{Name: name, process: p, free: workers}
	p.pools = append(p.pools, pool)
	return pool
}

// MainPool implements sched.Runtime.
func (p *Process) MainPool(name string, workers int) sched.Pool { return p.Pool(name, workers) }

// Defer implements sched.Runtime. Tasks take no time here, so w need not wait for them.
func (p *Process) Defer(w sched.Waker) { w.Wake() }

// Join implements sched.Runtime. Waking a worker costs nothing here, so the pool keeps the tasks that t submits.
func (p *Process) Join(t sched.Task) { t.Run() }

// LowPriorityPool implements sched.Runtime. Any task may be held up here, so it is a pool like the others.
func (p *Process) LowPriorityPool(name string, workers int) sched.Pool { return p.Pool(name, workers) }

// DiskPool implements sched.Runtime, likewise.
func (p *Process) DiskPool(name string, workers int) sched.Pool { return p.Pool(name, workers) }

// Pools returns the process's pools, in the order it made them.
func (p *Process) Pools() []*Pool { return p.pools }

// Post calls f within the process after d of true time: later if the process is paused, never if it dies.
func (p *Process) Post(d time.Duration, f func()) {
	if !p.dead {
		p.world.queue.push(event{at: p.world.now + d, process: p, run: f})
	}
}

// handle runs an event that has fallen due, or has it wait.
func (p *Process) handle(e event) {
	switch {
	case p.dead:
	case p.paused:
		p.held = append(p.held, e)
	case p.Cost == nil && !p.isComputing:
		e.run()
	default:
		if p.runnable = append(p.runnable, e); !p.isComputing {
			p.compute()
		}
	}
}

// compute runs the events that wait, until one takes time.
func (p *Process) compute() {
	for p.isComputing = false; len(p.runnable) > 0 && p.Running(); {
		e := p.runnable[0]
		p.runnable = p.runnable[1:]
		if e.run(); p.Cost == nil {
			continue
		}
		if cost := p.Cost(); cost > 0 {
			p.isComputing, p.spent = true, p.spent+cost
			p.world.After(cost, p.compute)
			return
		}
	}
}

// Spent is the sum of the process's Costs.
func (p *Process) Spent() time.Duration { return p.spent }

// Pause stops the process as SIGSTOP does. To the process, its clock leaps.
func (p *Process) Pause() { p.paused = true }

// Resume ends a pause. What fell due meanwhile happens in no particular order.
func (p *Process) Resume() {
	p.paused = false
	p.held, p.runnable = append(p.runnable, p.held...), nil
	for _, e := range p.held {
		p.Post(p.world.Between(0, time.Millisecond), e.run)
	}
	p.held = nil
}

// Alive reports whether the process has not been killed.
func (p *Process) Alive() bool { return !p.dead }

// Running reports whether the process is alive and not paused.
func (p *Process) Running() bool { return !p.dead && !p.paused }

// Kill ends the process, and may be called from within it. Go cannot stop a
// function in its tracks, so tasks under way run on to their ends; the caller
// must see to it that they can no longer touch anything. Then gone is called.
func (p *Process) Kill(gone func()) {
	p.dead, p.held = true, nil
	p.world.After(0, func() {
		for _, k := range slices.Clone(p.parked) {
			k.resume()
		}
		gone()
	})
}
