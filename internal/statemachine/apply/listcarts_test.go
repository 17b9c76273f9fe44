package apply

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// expectCartsPage checks the page of open carts that begins at a name, for a read that begins now.
func (n *node) expectCartsPage(start, want string) {
	n.t.Helper()
	call := &command.Call{Request: n.request(start, command.Command{Op: command.CartScan, N: 10})}
	must(n.t, n.owner(start).Read(call, n.now))
	if got := describeCartsPage(call); got != want {
		n.t.Errorf("from %q: got %s, want %s", start, got, want)
	}
}

func describeCartsPage(call *command.Call) (text string) {
	if call.Status != command.Done {
		return "waits"
	}
	for _, it := range call.Results[0].Items {
		text += fmt.Sprint(it.Key, it.N, " ")
	}
	return text + fmt.Sprintf("then %q", call.Results[0].Value)
}

func TestAPageOfCartsEndsBeforeOneThatMustBeAwaited(t *testing.T) {
	n := stocked(t, "k")
	for _, cart := range []string{"a", "b", "c"} {
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 1), "0")
	}
	n.send(n.request("adjustment", withLines(command.StockAdjust, 0, "k", -1))) // it stays under way
	n.expectCartsPage("", `a1 b1 c1 then "k"`)
	for _, step := range []struct {
		command.Command
		afterwards string
	}{
		{withLines(command.CartReserve, 2, "k", 2), `b2 c1 then "k"`},
		{withLines(command.CartCommit, 2), `c1 then "k"`},
	} {
		n.send(n.request("b", step.Command))
		n.expectCartsPage("", `a1 then "b"`)
		n.expectCartsPage("b", "waits")
		n.drive("b")
		n.expectCartsPage("b", step.afterwards)
	}
}

func TestAPageOfCartsAwaitsNoStepThatBeganAfterItsCall(t *testing.T) {
	n, reserve := stocked(t, "k"), withLines(command.CartReserve, 1, "k", 1)
	for _, cart := range []string{"changes", "ends"} {
		n.expectOfCart(cart, reserve, "0")
	}
	n.expectOfCart("denied", withLines(command.CartReserve, 1, "k", 1000), "INSUFFICIENT")
	n.send(n.request("a", reserve))
	var arrival command.Arrival
	call := &command.Call{Request: n.request("a", command.Command{Op: command.CartScan, N: 10})}
	if page, err := n.owner("a").OpenCartsPage(call, n.now, &arrival); page != nil || err != nil {
		t.Fatalf("the page does not wait for its first cart: %v", err)
	}
	n.send(n.request("begins", reserve))
	n.send(n.request("changes", withLines(command.CartReserve, 2, "k", 2)))
	n.send(n.request("denied", withLines(command.CartReserve, 2, "k", 1)))
	n.send(n.request("ends", withLines(command.CartCommit, 1)))
	n.drive("a")
	page, err := n.owner("a").OpenCartsPage(call, n.now, &arrival)
	must(t, err)
	if must(t, page.Read(func() {})); describeCartsPage(call) != `a1 changes1 denied0 ends1 then "k"` {
		t.Errorf("got %s", describeCartsPage(call))
	}

	// Nor does a later page of that listing, though a new listing does.
	call.Key = "changes"
	call.Commands[0].KeepArrival(&call.Results[0])
	if must(t, n.owner("a").Read(call, n.now)); describeCartsPage(call) != `changes1 denied0 ends1 then "k"` {
		t.Errorf("the next page is %s", describeCartsPage(call))
	}
	n.expectCartsPage("changes", "waits")
}

// Its keys may not show the step yet, so neither may the listing.
func TestAPageOfCartsShowsNoOutcomeOfAnUnsettledStep(t *testing.T) {
	for want, steps := range map[string][][]command.Command{
		`b1 then "k"`: {{withLines(command.CartCommit, 1)}, {{Op: command.CartRelease}}},
		`then "b"`: {
			{withLines(command.CartSell, 2, "k", 1)},
			{withLines(command.CartSell, 2, "k", 1), {Op: command.CartRelease}},
			{withLines(command.CartReserve, 2, "k", 3), {Op: command.CartRelease}},
		},
	} {
		for _, commands := range steps {
			n := stocked(t, "k").switchedTo(formats.Latest)
			n.expectOfCart("b", withLines(command.CartReserve, 1, "k", 2), "0")
			call := &command.Call{Request: n.request("a", command.Command{Op: command.CartScan, N: 10})}
			must(t, n.owner("a").Read(call, n.now))
			call.Commands[0].KeepArrival(&call.Results[0])
			for _, c := range commands {
				n.send(n.request("b", c))
			}
			if must(t, n.owner("a").Read(call, n.now)); describeCartsPage(call) != want {
				t.Errorf("after %+v: got %s, want %s", commands, describeCartsPage(call), want)
			}
		}
	}
}

func TestAPageOfCartsWaitsForOneThatShouldHaveExpired(t *testing.T) {
	n := stocked(t, "a")
	brief := withLines(command.CartReserve, 1, "a", 1)
	brief.M = 1000
	n.expectOfCart("b", brief, "0")
	n.owner("a").Backdate(0)
	n.expectCartsPage("a", `b1 then ""`)
	n.pass(3 * time.Second)
	n.expectCartsPage("a", `then "b"`)
	n.expectCartsPage("b", "waits")
	n.send(n.request("b", command.Command{Op: command.CartTend}))
	n.drive("b")
	n.expectCartsPage("a", `then ""`)
}

func TestAPageOfCartsIsOfTheMomentAtWhichItWasOpened(t *testing.T) {
	n := stocked(t, "a")
	n.expectOfCart("b", withLines(command.CartReserve, 1, "a", 1), "0")
	call := &command.Call{Request: n.request("a", command.Command{Op: command.CartScan, N: 10})}
	page, err := n.owner("a").OpenCartsPage(call, n.now, new(command.Arrival))
	must(t, err)
	n.expectOfCart("b", withLines(command.CartCommit, 1), "0")
	n.expectOfCart("c", withLines(command.CartReserve, 1, "a", 1), "0")
	if must(t, page.Read(func() {})); describeCartsPage(call) != `b1 then ""` {
		t.Errorf("got %s", describeCartsPage(call))
	}
}

func TestAPageOfCartsLooksAtABoundedNumberOfPairs(t *testing.T) {
	n := stocked(t, "a")
	n.expectOfCart("k", withLines(command.CartReserve, 1, "a", 1), "0")
	n.expectOfCart("z", withLines(command.CartReserve, 1, "a", 1), "0")
	// The deletions of ended carts, and of more lines on one key than a page looks at.
	trees := n.owner("a").trees
	for i := range maxCartPagePairs + 1 {
		trees.Put(statedb.Carts, statedb.CartName(nil, fmt.Sprintf("b%06d", i)), nil)
		trees.Put(statedb.Carts, statedb.LineName(nil, "k", fmt.Sprint(i)), nil)
	}
	n.expectCartsPage("b", fmt.Sprintf(`then "b%06d"`, maxCartPagePairs))
	n.expectCartsPage("k", `k1 then "k\x00"`)
	n.expectCartsPage("k\x00", `z1 then ""`)
}

func TestAListedCartHasNoTimeFromAChangeThatMayBeRefused(t *testing.T) {
	n := stocked(t, "k")
	brief, long := withLines(command.CartReserve, 1, "k", 1), withLines(command.CartReserve, 2, "k", 1000)
	brief.M, long.M = 1000, 900_000
	n.expectOfCart("b", brief, "0")
	call := &command.Call{Request: n.request("a", command.Command{Op: command.CartScan, N: 10})}
	must(t, n.owner("a").Read(call, n.now))
	call.Commands[0].KeepArrival(&call.Results[0])
	n.send(n.request("b", long))
	must(t, n.owner("a").Read(call, n.now))
	if listed := call.Results[0].Items; len(listed) != 1 || listed[0].N != 1 || listed[0].M > brief.M {
		t.Errorf("a cart with a ttl of %d ms is listed as %+v", brief.M, listed)
	}
}
