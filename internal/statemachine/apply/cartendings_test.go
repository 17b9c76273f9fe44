package apply

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// reach sends a cart's step to its lines, and loses their replies.
func (n *node) reach(cart string) {
	r, err := n.owner(cart).loadCart(cart)
	must(n.t, err)
	var writes []command.Request
	for i, it := range r.Items {
		write := command.Command{Op: command.CartLine, ID: cart, Value: string(r.WriteTo(i).Append(nil))}
		writes = append(writes, n.request(string([]byte(it.Key)), write))
	}
	for _, write := range writes {
		n.send(write)
	}
}

func (n *node) shownCart(cart string) command.Cart {
	return n.send(n.request(cart, command.Command{Op: command.CartGet})).Results[0].Cart()
}

func TestAChangeThatIsCutShortIsInForceOnlyIfEveryLineGrantedIt(t *testing.T) {
	for _, c := range []struct {
		quantity int
		reached  bool
		want     int64
	}{{1000, false, 1}, {1000, true, 1}, {5, false, 1}, {5, true, 2}} {
		n := stocked(t, "k", "l").switchedToFormat10()
		n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 1, "l", 3), "0")
		n.send(n.request("cart", withLines(command.CartReserve, 2, "k", c.quantity, "l", 2)))
		if c.reached {
			n.reach("cart")
		}
		n.send(n.request("cart", command.Command{Op: command.CartRelease}))
		n.reach("cart") // a copy must get the same reply
		n.drive("cart")
		if shown := n.shownCart("cart"); shown.Version != c.want || shown.LastTried != 2 || len(shown.Lines) != 0 {
			t.Errorf("%+v: the cart is %+v", c, shown)
		}
		n.expect(n.request("k", counts), "100")
		n.expectReplayToAgree()
	}
}

func TestAChangeThatMetAFullDiskLeavesItsHoldAsItWas(t *testing.T) {
	n, cart := stocked(t, "k", "l", "m").switchedToFormat10(), "cart#hold=h"
	withdraw := func(version int64, want command.IDStatus) {
		t.Helper()
		n.send(n.request(cart, withLines(command.CartReserve, version, "k", 1, "l", 1)))
		n.drive(cart, "l")
		n.expect(n.request("k", command.Command{Op: command.StockStatus, ID: "h"}), fmt.Sprint(int(want)))
	}
	withdraw(1, command.IDUnknown)
	n.expectOfCart(cart, withLines(command.CartReserve, 1, "m", 1), "0")
	withdraw(2, command.IDUnknown)
	n.expectOfCart(cart, withLines(command.CartReserve, 2, "k", 1), "0")
	n.expectOfCart(cart, withLines(command.CartReserve, 3, "m", 1), "0")
	withdraw(4, command.IDReleased)
	n.expectReplayToAgree()
}

func TestATransferExpiresOnlyForASilentLine(t *testing.T) {
	for tend, want := range map[int64]string{0: "0", command.LinesAreSilent: "EXPIRED"} {
		n := stocked(t, "k", "l").switchedToFormat10()
		transfer := withLines(command.StockAdjust, 0, "k", -1, "l", 1)
		n.send(n.request("a-transfer", transfer))
		n.pass(2 * time.Minute)
		n.send(n.request("a-transfer", transfer))
		n.send(n.request("a-transfer", command.Command{Op: command.CartTend, N: tend}))
		n.expectOfCart("a-transfer", transfer, want)
		n.expectReplayToAgree()
	}
}

func TestTheStatusOfALoadIsThatOfItsFirstRow(t *testing.T) {
	n := stocked(t, "k")
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "h", N: 5, M: 60_000}), "95")
	for count, want := range map[int64]command.IDStatus{2: command.IDRefused, 7: command.IDApplied} {
		id := fmt.Sprint("count-", count)
		n.send(n.request("k", command.Command{Op: command.StockLoad, ID: id, Value: string(command.AppendLoadRow(nil, "k", count))}))
		n.expect(n.request("k", command.Command{Op: command.StockStatus, ID: id}), fmt.Sprint(int(want)))
	}
}

// In a crowd of expiries, the driver's write to a line can come many seconds late.
func TestALineIsFreeTwoSecondsAfterItsTTLHoweverBusyItsDriver(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 3), "0")
	n.pass(time.Hour + 3*time.Second)
	n.expect(n.request("k", add("delivery", 1)), "101")
	var late error
	if held := n.send(n.request("k", counts)).Results[0].Held; held != 0 {
		late = fmt.Errorf("%d units are still held", held)
	}
	knownissue.Expect(t, "crowd-of-carts-expires-late", late)
}

func TestTheHoldOfAnExpiredCartIsExpired(t *testing.T) {
	n, cart := stocked(t, "k").switchedToFormat10(), "cart#hold=h"
	n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 3), "0")
	n.pass(time.Hour + 3*time.Second)
	n.expectOfCart(cart, withLines(command.CartCommit, 1), "EXPIRED")
	n.expect(n.request("k", command.Command{Op: command.StockStatus, ID: "h"}), fmt.Sprint(int(command.IDExpired)))
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "h", N: 1, M: 1000}), "CONFLICT")
	n.expectReplayToAgree()
}

func TestAnEndingThatComesLateStillLearnsWhetherItsChangeWasGranted(t *testing.T) {
	for _, c := range []struct {
		quantity                     int
		changeReached, endingReached bool
		want                         int64
	}{{5, false, false, 1}, {1000, true, true, 1}, {5, true, false, 2}, {5, true, true, 2}} {
		n := stocked(t, "k", "l").switchedTo(formats.V12)
		n.expectOfCart("cart", withLines(command.CartReserve, 1, "l", 3), "0")
		n.send(n.request("cart", withLines(command.CartReserve, 2, "k", c.quantity, "l", 3)))
		if c.changeReached {
			n.reach("cart")
		}
		n.send(n.request("cart", command.Command{Op: command.CartRelease}))
		if c.endingReached {
			n.reach("cart")
		}
		n.pass(time.Minute) // the floors pass the ending's step
		n.drive("cart")
		if shown := n.shownCart("cart"); shown.Version != c.want {
			t.Errorf("%+v: the cart is %+v", c, shown)
		}
		n.expectReplayToAgree()
	}
}

func TestARefusedCommitKeepsItsAnswerOnceAnotherHasSoldTheCart(t *testing.T) {
	n := stocked(t, "k").switchedTo(formats.V12)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 1), "0")
	n.expectOfCart("cart", withLines(command.CartReserve, 2, "k", 2), "0")
	n.expectOfCart("cart", withLines(command.CartCommit, 1), "MISMATCH")
	n.expectOfCart("cart", withLines(command.CartCommit, 2), "0")
	n.expectOfCart("cart", withLines(command.CartCommit, 1), "MISMATCH")
	n.expectOfCart("cart", withLines(command.CartCommit, 2, "k", 1), "CONFLICT")
	n.expectOfCart("cart", withLines(command.CartCommit, 2), "0")
	n.expectReplayToAgree()
}
