package apply

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

func TestNoCommandOnASingleHoldTakesACartsLineForOne(t *testing.T) {
	long := strings.Repeat("h", 41)
	for hold, cart := range map[string]string{"order": "order", long: "k" + command.HoldMark + command.HoldInName(long)} {
		n := stocked(t, "k").switchedToFormat10()
		refuses := func(ops ...command.Op) {
			t.Helper()
			for _, op := range ops {
				n.expect(n.request("k", command.Command{Op: op, ID: hold, N: 3, M: 1000}), "CONFLICT")
			}
		}
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 2), "0")
		refuses(command.Reserve, command.Extend, command.Commit, command.Release)
		n.expect(n.request("k", command.Command{Op: command.StockStatus, ID: hold}), fmt.Sprint(int(command.IDHeld)))
		n.expectOfCart(cart, withLines(command.CartCommit, 1), "0")
		n.pass(window)
		refuses(command.Extend, command.Commit, command.Release)
		n.expect(n.request("k", counts), "98")
		n.expectReplayToAgree()
	}
}

func TestACartGetsNoLineUnderTheNameOfASingleHold(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "order", N: 3, M: 1000}), "97")
	n.expectOfCart("order", withLines(command.CartReserve, 1, "k", 2), "CONFLICT")
	n.expect(n.request("k", counts), "100/3")
}

func TestACreditThatIsUndecidedShowsNoKey(t *testing.T) {
	n := newNode(t, 1<<20)
	credit := carts.Write{Step: 1000, Hold: -5, Cause: command.EventAdjust}
	n.send(n.request("new", command.Command{Op: command.CartLine, ID: "t", Value: string(credit.Append(nil))}))
	if row, err := n.owner("new").row("new"); err != nil || !row.Provisional {
		t.Fatalf("the credit has made the row %+v: %v", row, err)
	}
	if items := n.send(n.request("a", command.Command{Op: command.Scan, N: 10})).Results[0].Items; len(items) > 0 {
		t.Errorf("a scan lists %+v", items)
	}
	if n.send(n.request("new", command.Command{Op: command.Exists})).Results[0].Found {
		t.Error("the key exists")
	}
}

func TestAReserveThatNamedALineStaysRefusedOnceItsCartHasEnded(t *testing.T) {
	for _, ending := range []command.Command{withLines(command.CartCommit, 1), {Op: command.CartRelease}} {
		n, single := stocked(t, "k").switchedToFormat10(), command.Command{Op: command.Reserve, ID: "order", N: 3, M: 1000}
		n.expectOfCart("order", withLines(command.CartReserve, 1, "k", 2), "0")
		n.expect(n.request("k", single), "CONFLICT")
		n.expectOfCart("order", ending, "0")
		n.expect(n.request("k", single), "CONFLICT")
		n.expectReplayToAgree()
	}
}
