// Package world runs many simulated processes on one thread, in virtual time.
//
// Everything that happens is an event in one queue, ordered by time and then by
// when it was queued, and every choice is drawn from one seeded generator. So a
// seed fixes the whole run, provided that the code under test keeps the rules
// of package sched. Tasks run as coroutines: one may be held in the middle of
// its work while the rest of the world goes on.
package world

import (
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// World is the clock, the event queue and the dice.
type World struct {
	*rand.Rand

	now     time.Duration
	queue   queue
	running *worker   // the coroutine that has the thread, if any
	idle    []*worker // coroutines between tasks
	digest  uint64
	failure error
	trace   io.Writer
}

// New returns a world at time zero. If trace is not nil, Logf writes to it.
func New(seed uint64, trace io.Writer) *World {
	return &World{Rand: rand.New(rand.NewPCG(seed, ^seed)), trace: trace}
}

// Now returns true time, which no simulated process can see.
func (w *World) Now() time.Duration { return w.now }

// After calls f when d has passed.
func (w *World) After(d time.Duration, f func()) { w.queue.push(event{at: w.now + d, run: f}) }

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	defer w.catch(nil)
	end := w.now + d
	for w.failure == nil && w.queue.due(end) {
		e := w.queue.pop()
		w.now = e.at
		w.mix(uint64(e.at))
		if e.process == nil {
			e.run()
		} else {
			e.process.handle(e)
		}
	}
	if w.failure == nil {
		w.now = end
	}
}

// Await looks at done each period, for at most limit, and reports whether it came true.
func (w *World) Await(period, limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.failure == nil; w.Run(period) {
		if done() {
			return true
		}
		if w.now >= end {
			break
		}
	}
	return false
}

// Close ends the world's coroutines. Every process must have been killed.
func (w *World) Close() {
	w.Run(0)
	for _, k := range w.idle {
		k.stop()
	}
	w.idle = nil
}

// Failf stops the world. Only the first failure is kept.
func (w *World) Failf(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %w", w.now, fmt.Errorf(format, args...))
	}
}

// Failure returns what stopped the world, or nil.
func (w *World) Failure() error { return w.failure }

// catch makes a failure of a panic, which is how production code asserts.
// What a dead process does with its last instructions is of no account.
func (w *World) catch(p *Process) {
	if r := recover(); r != nil && (p == nil || p.Alive()) {
		w.Failf("panic: %v\n%s", r, debug.Stack())
	}
}

// Tracing reports whether Logf goes anywhere.
func (w *World) Tracing() bool { return w.trace != nil }

// Logf adds a line to the trace.
func (w *World) Logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%11.6f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// AddToDigest folds data into the digest.
func (w *World) AddToDigest(data []byte) { w.mix(uint64(crc32.ChecksumIEEE(data))) }

// Digest sums up the time of every event so far and all that was given to AddToDigest.
func (w *World) Digest() uint64 { return w.digest }

func (w *World) mix(v uint64) {
	const fnvPrime = 1099511628211
	w.digest = (w.digest ^ v) * fnvPrime
}

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Float64() < p }

// Between draws a duration evenly from low to high.
func (w *World) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Int64N(int64(high-low)+1))
}

// Spread draws a duration from low to high, with each order of magnitude as likely as the next.
func (w *World) Spread(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), w.Float64()))
}

// Pick draws one of the choices.
func Pick[T any](w *World, choices ...T) T { return choices[w.IntN(len(choices))] }
