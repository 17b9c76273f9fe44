// Package target connects the load generator to a store: through Larch's Go
// client, by plain gRPC calls, or over the Redis protocol.
package target

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
)

// Queue hands submitted calls to workers that make one round trip at a time.
// Whatever arrives while they are all busy forms the next batch, so batches
// grow with the load. The generator's limit on commands in flight bounds it.
type Queue struct {
	mu      sync.Mutex
	arrived sync.Cond
	calls   []*command.Call
	closed  bool
	workers sync.WaitGroup
}

// NewQueue returns a queue with no workers.
func NewQueue() *Queue {
	q := &Queue{}
	q.arrived.L = &q.mu
	return q
}

// Submit implements bench.Target.
func (q *Queue) Submit(calls []*command.Call) {
	if len(calls) == 0 {
		return
	}
	q.mu.Lock()
	q.calls = append(q.calls, calls...)
	q.mu.Unlock()
	q.arrived.Signal()
}

// Work starts a worker. serve must finish every call, and gets at most depth at
// a time. done is called when the queue has been closed.
func (q *Queue) Work(depth int, serve func([]*command.Call), done func()) {
	q.workers.Go(func() {
		defer done()
		for batch := q.take(nil, depth); len(batch) > 0; batch = q.take(batch[:0], depth) {
			serve(batch)
		}
	})
}

func (q *Queue) take(batch []*command.Call, depth int) []*command.Call {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.calls) == 0 && !q.closed {
		q.arrived.Wait()
	}
	n := min(depth, len(q.calls))
	batch, q.calls = append(batch, q.calls[:n]...), q.calls[n:]
	if len(q.calls) > 0 {
		q.arrived.Signal()
	}
	return batch
}

// Close refuses the calls that are waiting, and waits for the workers.
func (q *Queue) Close() {
	q.mu.Lock()
	waiting := q.calls
	q.calls, q.closed = nil, true
	q.mu.Unlock()
	q.arrived.Broadcast()
	Fail(waiting, command.Unavailable, "the benchmark is over")
	q.workers.Wait()
}

// Fail finishes calls without results.
func Fail(calls []*command.Call, status command.Status, reason string) {
	for _, c := range calls {
		c.Reason = reason
		c.Finish(status)
	}
}

// Answer finishes a call with the result of its one command.
func Answer(c *command.Call, res command.Result) {
	c.Results = append(c.Results[:0], res)
	c.Finish(command.Done)
}
