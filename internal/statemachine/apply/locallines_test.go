package apply

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// oneStore returns a node with one range, in which the keys k and z have 100 units each.
func oneStore(t *testing.T) *node {
	n := newRecordingNode(t).switchedTo(formats.V11)
	n.run("k", add("delivery", 100))
	n.run("z", add("delivery", 100))
	return n
}

func (n *node) storedLines() (lines int) {
	for _, m := range n.machines {
		must(n.t, m.trees.Scan(statedb.Carts, statedb.Carts.Bounds(m.meta.Range.Span), func(name, _ []byte) bool {
			if statedb.IsLineName(name) {
				lines++
			}
			return true
		}))
	}
	return lines
}

func (n *node) expectHolds(key, want string) {
	n.t.Helper()
	call := &command.Call{Request: n.request(key, command.Command{Op: command.Holds, N: 10})}
	page, err := n.owner(key).OpenHolds(call, 0)
	if must(n.t, err); page != nil {
		must(n.t, page.Read(func() {}))
	}
	got := ""
	for _, hold := range call.Results[0].Items {
		got += fmt.Sprint(hold.Key, "=", hold.N, " ")
	}
	if got != want {
		n.t.Errorf("%s has the holds %q, not %q", key, got, want)
	}
}

func TestACartWithinOneRangeIsAnsweredByItsEntryAndStoresNoLine(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("cart", withLines(command.CartReserve, 1, "k", 5, "z", 101)), "INSUFFICIENT")
	n.expect(n.request("k", counts), "100")
	n.expect(n.request("cart", withLines(command.CartReserve, 2, "k", 5, "z", 3)), "0")
	n.expect(n.request("cart", withLines(command.CartSell, 3, "k", 1)), "0")
	n.expect(n.request("k", counts), "99/4")
	n.expect(n.request("cart", withLines(command.CartCommit, 3)), "0")
	n.expect(n.request("move", withLines(command.StockAdjust, 0, "k", -5, "z", 5)), "0")
	n.expect(n.request("k", counts), "90")
	n.expect(n.request("z", counts), "102")
	if lines := n.storedLines(); lines != 0 {
		t.Errorf("%d lines are stored", lines)
	}
	n.expectReplayToAgree()
}

func TestASplitStoresTheLinesOfJustTheCartsThatItParts(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("a", withLines(command.CartReserve, 1, "k", 1)), "0")
	n.expect(n.request("b", withLines(command.CartReserve, 1, "k", 2, "z", 2)), "0")
	n.expect(n.request("c", withLines(command.CartReserve, 1, "k", 3)), "0")
	n.split("m")
	if lines := n.storedLines(); lines != 2 {
		t.Errorf("%d lines are stored", lines)
	}
	n.expectHolds("k", "a=1 b=2 c=3 ")
	n.expectHolds("z", "b=2 ")
	n.expectOfCart("b", withLines(command.CartCommit, 1), "0")
	n.expect(n.request("k", counts), "98/4")
	n.expect(n.request("z", counts), "98")
	n.expectReplayToAgree()
}
