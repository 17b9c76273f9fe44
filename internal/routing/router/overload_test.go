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

func TestANewCallIsNotSentThroughALongQueueAgainButAnEndingIs(t *testing.T) {
	for op, wantCopies := range map[command.Op]int{command.StockGet: 1, command.CartRelease: 3} {
		var w *world
		w = newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
			w.After(40*time.Millisecond, func() { c.Fail(command.Overloaded, command.NodeLoad) })
		})
		call := w.submit("k", op)
		w.pass(time.Second)
		if call.want(t, command.Overloaded); len(w.copies) != wantCopies {
			t.Errorf("op %d was sent %d times", op, len(w.copies))
		}
	}
}

func TestANodeThatHasJustCaughtUpIsNotFlooded(t *testing.T) {
	const capacity, offered = 10, 100
	quota := 0
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		if quota--; quota >= 0 {
			done(c)
		} else {
			c.Fail(command.Overloaded, command.NodeLoad)
		}
	})
	offer := func(millis, served int) (sent int) {
		before := len(w.copies)
		for range millis {
			quota = served
			for range offered {
				w.submit("k", command.StockGet)
			}
			w.pass(time.Millisecond)
		}
		return len(w.copies) - before
	}
	offer(2000, capacity)
	if sent := offer(300, offered); sent > 2*capacity*300 {
		t.Errorf("in the 300 ms after its last refusal, the node was sent %d calls", sent)
	}
	offer(300, offered)
	if sent := offer(100, offered); sent != offered*100 {
		t.Errorf("after 600 ms without a refusal, it was sent only %d calls", sent)
	}
}

func TestAThrottlePassesMoreReservesThanReads(t *testing.T) {
	const capacity, offered = 10, 50
	quota, sent := 0, map[command.Op]int{}
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		sent[c.Commands[0].Op]++
		if quota--; quota >= 0 {
			done(c)
		} else {
			c.Fail(command.Overloaded, command.NodeLoad)
		}
	})
	for range 2000 {
		quota = capacity
		for range offered {
			reserve := w.call("k", command.Reserve)
			reserve.Commands[0] = command.Command{Op: command.Reserve, ID: "hold", N: 1, M: 1000}
			w.Submit([]*command.Call{&reserve.Call, &w.call("k", command.StockGet).Call})
		}
		w.pass(time.Millisecond)
	}
	if reads, reserves := sent[command.StockGet], sent[command.Reserve]; 3*reserves < 4*reads || reserves > 2*reads {
		t.Errorf("%d reads and %d reserves were sent", reads, reserves)
	}
}

func TestRefusalsThatComeAfterTheirCallsHaveEndedStillSpareTheNode(t *testing.T) {
	const offered, timeout = 5, 100 * time.Millisecond
	var w *world
	w = newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		w.After(2*timeout, func() { c.Fail(command.Overloaded, command.NodeLoad) })
	})
	for range 2000 {
		for range offered {
			call := w.call("k", command.StockGet)
			call.Timeout = timeout
			w.Submit([]*command.Call{&call.Call})
		}
		w.pass(time.Millisecond)
	}
	if sent := len(w.copies); sent > offered*2000/2 {
		t.Errorf("the node was sent %d copies, and served none", sent)
	}
}
