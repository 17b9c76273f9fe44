package router_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/routing/router"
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
	r := router.New(router.Config{Runtime: rt, Ticks: new(ticks.Heard), Links: links})
	r.SetNodes([]keyspace.NodeID{1})
	const rounds, batch = 200, 50
	for round := range int64(rounds) {
		calls := make([]*command.Call, batch)
		for i := range calls {
			calls[i] = &command.Call{Caller: caller}
			calls[i].Key, calls[i].Commands = "k", []command.Command{{Op: command.Exists}}
		}
		r.Submit(calls)
		links.answering.Wait()
		if caller.done.Load() != (round+1)*batch {
			t.Fatalf("%d calls are done after %d answers", caller.done.Load(), (round+1)*batch)
		}
	}
}

// stuck is a clock that, while it is shut, holds up whoever first reads it. A router does that under its lock.
type stuck struct {
	sched.Runtime
	now           atomic.Int64
	shut          atomic.Bool
	entered, open chan struct{}
}

func (s *stuck) Now() time.Duration {
	if s.shut.CompareAndSwap(true, false) {
		s.entered <- struct{}{}
		<-s.open
	}
	return time.Duration(s.now.Load())
}

func TestCallersDoNotQueueBehindARouterThatIsHeldUp(t *testing.T) {
	system, links, caller := sched.NewSystem(), &crowd{}, &tally{}
	system.Stop()
	rt := &stuck{Runtime: system, entered: make(chan struct{}), open: make(chan struct{})}
	rt.now.Store(1)
	r := router.New(router.Config{Runtime: rt, Ticks: new(ticks.Heard), Links: links})
	r.SetNodes([]keyspace.NodeID{1})
	start := func() (*command.Call, router.Ticket) {
		c := &command.Call{Caller: caller}
		c.Key, c.Commands = "k", []command.Command{{Op: command.Exists}}
		return c, r.Start(c, time.Minute)
	}

	var held sync.WaitGroup
	rt.shut.Store(true)
	held.Go(func() { start() })
	<-rt.entered

	const burst = 5000
	cancelled, ticket := start()
	r.Cancel(ticket)
	for range burst {
		start()
	}
	rt.now.Add(int64(time.Second))
	if late, _ := start(); late.Status != command.Overloaded {
		t.Errorf("a call behind a backlog is %v", late.Status)
	}
	ending := &command.Call{Caller: caller}
	ending.Key, ending.Commands = "k", []command.Command{{Op: command.Release, ID: "hold"}}
	if r.Start(ending, time.Minute) == (router.Ticket{}) {
		t.Errorf("a release behind a backlog is %v", ending.Status)
	}
	close(rt.open)
	held.Wait()
	links.answering.Wait()
	if done := caller.done.Load(); done != 2+burst || cancelled.Status != command.Unavailable {
		t.Errorf("%d calls are done, and the cancelled one is %v", done, cancelled.Status)
	}
}
