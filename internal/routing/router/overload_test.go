package router_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

func TestAnOverloadedNodeIsSparedMostOfTheExcess(t *testing.T) {
	const capacity, offered, millis = 10, 100, 2000
	quota := 0
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		quota--
		if quota >= 0 || c.HighPriority() {
			done(c)
		} else {
			c.Fail(command.Overloaded, command.NodeLoad)
		}
	})
	offer := func(calls int) (last *outcome) {
		quota = capacity
		for range calls {
			last = w.submit("k", command.StockGet)
		}
		w.pass(time.Millisecond)
		return last
	}
	for range millis {
		offer(offered)
	}
	if n := len(w.copies); n < capacity*millis || n > 2*capacity*millis {
		t.Errorf("the node was sent %d copies, and served %d", n, capacity*millis)
	}

	release, waiting := w.call("k", command.Release), w.call("k", command.StockGet)
	release.Commands[0].ID, waiting.WaitOnOverload, quota = "hold", true, 0
	w.Submit([]*command.Call{&release.Call, &waiting.Call})
	release.want(t, command.Done)
	for range 1000 {
		offer(capacity / 2)
	}
	waiting.want(t, command.Done)
	offer(capacity).want(t, command.Done)
}

func TestANodeThatRefusedEverythingIsSoonAskedAgain(t *testing.T) {
	stalled := true
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		if stalled {
			c.Fail(command.Overloaded, command.NodeLoad)
		} else {
			done(c)
		}
	})
	for i := range 1200 {
		stalled = i < 1000
		for range 100 {
			if o := w.submit("k", command.StockGet); i > 1100 {
				o.want(t, command.Done)
			}
		}
		w.pass(time.Millisecond)
	}
}
