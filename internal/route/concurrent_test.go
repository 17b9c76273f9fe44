package route_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/route"
	"github.com/larchkv/larch/internal/sched"
)

// crowd answers each call from a goroutine of its own.
type crowd struct{ answering sync.WaitGroup }

func (c *crowd) Send(_ keyspace.NodeID, calls []*command.Call) {
	for _, call := range calls {
		c.answering.Go(func() { call.Finish(command.Done) })
	}
}

type tally struct{ done atomic.Int64 }

func (t *tally) Answer(c *command.Call) {
	if c.Status == command.Done {
		t.done.Add(1)
	}
}

// No timer may be needed to find an answer that was left on the pile, so they are stopped.
func TestAnswersThatComeTogetherAreAllTaken(t *testing.T) {
	rt, links, caller := sched.NewSystem(), &crowd{}, &tally{}
	rt.Stop()
	r := route.New(route.Config{Runtime: rt, Clock: sched.NewClusterClock(rt), Window: time.Minute, Links: links})
	r.SetNodes([]keyspace.NodeID{1})
	const rounds, batch = 200, 50
	for round := range int64(rounds) {
		calls := make([]*command.Call, batch)
		for i := range calls {
			calls[i] = &command.Call{Caller: caller}
			calls[i].Key, calls[i].Commands = "k", []command.Command{{Op: command.Exists}}
		}
		r.Submit(calls)
		if links.answering.Wait(); caller.done.Load() != (round+1)*batch {
			t.Fatalf("%d calls are done after %d answers", caller.done.Load(), (round+1)*batch)
		}
	}
}
