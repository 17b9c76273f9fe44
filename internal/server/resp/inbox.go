package resp

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
)

// inbox takes the key queues whose calls have been answered, from any goroutine.
type inbox struct {
	mu       sync.Mutex
	queues   []*keyQueue
	inFlight int    // calls that have yet to be answered
	onAnswer func() // is called under the lock after each run of answers
}

// expect counts calls that are about to be submitted.
func (in *inbox) expect(calls int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inFlight += calls
}

// takeAll returns the queues that have come, and keeps an empty list for the next.
func (in *inbox) takeAll(empty []*keyQueue) (answered []*keyQueue) {
	in.mu.Lock()
	defer in.mu.Unlock()
	answered, in.queues = in.queues, empty
	return answered
}

// close has done called once no call is out, which may be now.
func (in *inbox) close(done func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.onAnswer = func() {
		if in.inFlight == 0 {
			done()
		}
	}
	in.onAnswer()
}

// Answer implements command.Caller.
func (q *keyQueue) Answer(c *command.Call) { q.AnswerRun([]*command.Call{c}) }

// AnswerRun implements command.BatchCaller, for the calls of one connection.
func (q *keyQueue) AnswerRun(calls []*command.Call) (taken int) {
	in := q.inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, c := range calls {
		sibling, ok := c.Caller.(*keyQueue)
		if !ok || sibling.inbox != in {
			break
		}
		in.queues, taken = append(in.queues, sibling), taken+1
	}
	in.inFlight -= taken
	in.onAnswer()
	return taken
}

// emptied returns a list to use again. No budget counts those, so one that a wide pipeline has stretched is dropped.
func emptied[T any](list []*T) []*T {
	if cap(list) > 2*turnParts {
		return nil
	}
	clear(list)
	return list[:0]
}
