package apply

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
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

func TestAHoldAndACartOfOneNameAreListedApart(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("x", withLines(command.CartReserve, 1, "k", 2)), "0")
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "x", N: 7, M: 1000}), "91")
	n.expectHolds("k", "x=7 x=2 ")
	if page := n.send(n.request("k", command.Command{Op: command.Holds, N: 1})).Results[0]; page.Items[0].N != 9 {
		t.Errorf("a page with room for one of them has %+v", page.Items)
	}
	n.expect(n.request("k", command.Command{Op: command.Release, ID: "x"}), "0")
	n.expectHolds("k", "x=2 ")
}

func TestAChecksumsScanFindsEmbeddedUnitsThatNoRecordExplains(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("cart", withLines(command.CartReserve, 1, "k", 2, "z", 3)), "0")
	m := n.owner("k")
	lacksExplanation := func() bool {
		var totals RowTotals
		view, err := m.View()
		must(t, err)
		defer view.Close()
		view.OnPair = totals.AddPair
		_, err = view.Checksum(func() {})
		must(t, err)
		return totals.LackExplanation()
	}
	if lacksExplanation() {
		t.Error("a sound range lacks an explanation")
	}
	m.trees.Put(statedb.Carts, statedb.CartName(nil, "cart"), nil)
	m.trees.SkipRecord()
	if n.pass(time.Second); !lacksExplanation() {
		t.Error("the loss of the record does not show")
	}
}

func TestACartThatIsNamedLikeItsKeyMakesOneChangeOfThatKey(t *testing.T) {
	n := oneStore(t)
	before := n.logicalTime()
	n.expect(n.request("k", withLines(command.CartReserve, 1, "k", 2, "z", 3)), "0")
	var kinds []command.EventKind
	must(t, n.owner("k").trees.Changes(keyspace.Span{Start: "k", End: "l"}, before, 0).Read(func(item command.Item) bool {
		change, err := statedb.DecodeChange(item)
		if must(t, err); change.Time > before {
			kinds = append(kinds, change.Kind)
		}
		return true
	}))
	if !slices.Equal(kinds, []command.EventKind{command.EventReserve}) {
		t.Errorf("the key has changes of the kinds %v", kinds)
	}
	n.expectReplayToAgree()
}

func TestAMendThatIsFirstToMeetAnEmbeddedCartInDoubtStoresItsLines(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("cart", withLines(command.CartReserve, 1, "k", 2)), "0")
	n.loseCommands("cart")
	n.send(n.request("cart", command.Command{Op: command.CartMend, Value: "z"}))
	n.drive("cart")
	n.expectOfCart("cart", command.Command{Op: command.CartRelease}, "0")
	n.expect(n.request("k", counts), "100")
}

func TestALookaheadSeeksOnlyThoseOfACartsKeysThatAreInItsRange(t *testing.T) {
	n := oneStore(t)
	reserve := &command.Call{Request: n.request("cart", withLines(command.CartReserve, 1, "k", 1, "z", 1))}
	countLookups := func() int {
		var lookahead Lookahead
		defer lookahead.Reset()
		lookahead.Add(n.owner("cart"), reserve)
		return lookahead.trees.Added()
	}
	withBoth := countLookups()
	n.split("m")
	if withOne := countLookups(); withOne != withBoth-1 {
		t.Errorf("%d look-ups with both keys in the range, and %d with one", withBoth, withOne)
	}
}
