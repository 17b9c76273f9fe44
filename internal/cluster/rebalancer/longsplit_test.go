package rebalancer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// Whatever decides that a replica is fit to lead goes by the bytes that it has yet to apply.
func TestALongSplitLetsItsCallerGoAndShowsInItsFollowersBacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("it sells 150,000 lines")
	}
	const carts, linesEach = 600, command.MaxCartLines
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitRate, c.Rebalancer.Still = 0, true })
	f.within(time.Minute, nil)
	var lines []byte
	for i := range linesEach {
		f.do(key(i), command.Command{Op: command.StockAdd, N: carts, ID: "delivery"})
		lines = command.AppendLines(lines, command.Line{Key: key(i), Quantity: 1})
	}
	for i := range carts {
		name := fmt.Sprint("cart", i)
		f.do(name, command.Command{Op: command.CartReserve, N: 1, M: 60_000, Value: string(lines)})
		f.do(name, command.Command{Op: command.CartCommit, N: 1})
	}
	id := f.RangeOf(key(0)).ID
	leader, _ := f.Leader(id)
	follower := f.Machine(f.followerOf(key(0), 0))
	resume := stallPools(follower, "apply")

	var outcome error
	leader.Do(func(m *core.Member) { m.Split(key(0), func(err error) { outcome = err }) })
	f.Require("the caller is let go", time.Minute, func() bool { return errors.Is(outcome, host.ErrPreparingSplit) })
	if status, _ := follower.Replica(id); status.UnappliedBytes < 4<<20 {
		t.Errorf("%d steps make a backlog of only %d bytes", status.Committed-status.Applied, status.UnappliedBytes)
	}
	resume()
	f.Require("the split goes on by itself", time.Minute, func() bool { return f.RangeOf(key(0)).Start == key(0) })
}
