package router_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

func cartOf(keys ...string) *command.Command {
	cart := &command.Command{Op: command.CartReserve}
	var lines []byte
	for _, key := range keys {
		lines = command.AppendLines(lines, command.Line{Key: key, Quantity: 1})
	}
	cart.Value = string(lines)
	return cart
}

// Node 2 serves 20 calls a millisecond, and refuses none. Carts are offered at three times that.
func TestCartsAreTakenOnlyAsFastAsTheNodeOfTheirLinesServesThem(t *testing.T) {
	const capacity, millis = 20, 2000
	var queue []*command.Call
	w := newWorld(router.Config{Self: 1}, func(_ keyspace.NodeID, c *command.Call) { queue = append(queue, c) })
	w.Learn(span(3, 2, "", "b", 1))
	w.Learn(span(4, 2, "b", "c", 2))
	w.Learn(span(5, 2, "c", "", 3))
	served, longest := 0, 0
	serve := func() {
		for n := min(capacity, len(queue)); n > 0; n-- {
			done(queue[0])
			queue, served = queue[1:], served+1
		}
		w.pass(time.Millisecond)
	}
	for range millis {
		for range 3 * capacity {
			if !w.Backlogged(cartOf("a", "b")) {
				w.submit("b", command.CartRelease) // which, like a line, no window holds back
			}
		}
		if longest = max(longest, len(queue)); w.Backlogged(cartOf("a", "c")) {
			t.Fatal("a cart that does not need the node is refused")
		}
		serve()
	}
	if served < capacity*millis || longest > 100*capacity {
		t.Errorf("the node served %d calls, and %d waited at once", served, longest)
	}
	for range 50 {
		serve()
	}
	if w.Backlogged(cartOf("b")) {
		t.Error("carts are still refused when the node has caught up")
	}
}
