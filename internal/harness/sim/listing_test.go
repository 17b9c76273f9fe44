package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// oneCart is a cluster in which the cart 0/cart holds a unit of 0/key, in the same range.
type oneCart struct {
	*testCluster
	leader *cluster.Machine
}

func newOneCart(t *testing.T, tuning host.Tuning, ttl time.Duration) oneCart {
	c := tunedTestCluster(t, 1, tuning)
	line := command.AppendLines(nil, command.Line{Key: "0/key", Quantity: 1})
	reserve := command.Command{Op: command.CartReserve, N: 1, M: ttl.Milliseconds(), Value: string(line)}
	expectOne(t, c, command.Request{Key: "0/key", Commands: []command.Command{{Op: command.StockAdd, ID: "1", N: 1}}})
	status := command.Unknown
	q := command.Request{Key: "0/cart", Commands: []command.Command{reserve}}
	c.attempt(q, time.Second, func(s command.Status, _ time.Duration) { status = s })
	c.Require("the reserve", time.Second, func() bool { return status == command.Done })
	leader, _ := c.Leader(c.RangeOf("0").ID)
	return oneCart{c, leader}
}

// askLeader sends one copy of a command, past the routers.
func (w oneCart) askLeader(key string, c command.Command, timeout time.Duration, done command.CallerFunc) {
	w.leader.Do(func(m *core.Member) {
		call := &command.Call{Request: command.Request{Key: key, Commands: []command.Command{c}}, Caller: done}
		if timeout != 0 {
			call.Deadline = w.leader.Process().Now() + timeout
		}
		m.Host.Submit([]*command.Call{call})
	})
}

// stallLeader stalls the leader's pools whose names have a prefix.
func (w oneCart) stallLeader(prefix string, d time.Duration) {
	for _, pool := range w.leader.Process().Pools() {
		if strings.HasPrefix(pool.Name, prefix) {
			w.After(d, pool.Stall())
		}
	}
}

var listHolds = command.Command{Op: command.Holds, N: 10}

func TestOtherLongReadsDoNotQueueBehindListingsOfHolds(t *testing.T) {
	t.Parallel()
	w := newOneCart(t, host.DefaultTuning(1, 64<<20), time.Hour)
	var answered []command.Op
	note := func(c *command.Call) {
		if c.Status != command.Done || len(c.Results[0].Items) != 1 {
			w.Failf("%v ended %v with %+v", c.Commands[0].Op, c.Status, c.Results)
		}
		answered = append(answered, c.Commands[0].Op)
	}
	w.stallLeader("history", 100*time.Millisecond)
	for range 20 {
		w.askLeader("0/key", listHolds, 0, note)
	}
	w.Run(50 * time.Millisecond)
	w.askLeader("0/", command.Command{Op: command.CartScan, End: "1", N: 10}, 0, note)
	w.Require("all are answered", time.Second, func() bool { return len(answered) == 21 })
	if place := slices.Index(answered, command.CartScan); place > 2 {
		t.Errorf("the listing of carts waited for %d listings of holds", place)
	}
}

func TestAListingOfHoldsIsNotMadeOnceItsCallerMayHaveGone(t *testing.T) {
	t.Parallel()
	w := newOneCart(t, host.DefaultTuning(1, 64<<20), time.Hour)
	for _, c := range []struct {
		wait, timeout time.Duration
		want          command.Status
	}{
		{500 * time.Millisecond, 0, command.Done},
		{500 * time.Millisecond, 100 * time.Millisecond, command.Unavailable},
		{2 * time.Second, 0, command.Unavailable},
	} {
		var answer *command.Call
		w.stallLeader("history", c.wait)
		w.askLeader("0/key", listHolds, c.timeout, func(call *command.Call) { answer = call })
		w.Require("an answer", 5*time.Second, func() bool { return answer != nil })
		if answer.Status != c.want {
			t.Errorf("after %v, a listing with a timeout of %v ended %v", c.wait, c.timeout, answer.Status)
		}
	}
}
