package apply

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// switchedToFormat10 switches all of the node's ranges.
func (n *node) switchedToFormat10() *node { return n.switchedTo(formats.V10) }

// switchedTo takes every range through each format up to one.
func (n *node) switchedTo(format formats.Version) *node {
	for _, m := range n.machines {
		for next := m.Meta().Format + 1; next <= format; next++ {
			o := entry.AdminCommand{Kind: entry.Upgrade, Epoch: m.Meta().Range.Epoch, Format: next}
			if n.commit(m, o.Append(nil, n.header(m)), nil); m.Meta().Format != next {
				n.t.Fatalf("%v has not switched", m.Meta().Range)
			}
		}
	}
	return n
}

func (n *node) outwaitTheWindow() {
	for range 10 {
		n.pass(window)
	}
	n.stored() // compacts
}

func (n *node) expectReplayToAgree() {
	n.t.Helper()
	follower := newNode(n.t, 0)
	if follower.catchUp(n); !maps.Equal(follower.checksums(), n.checksums()) {
		n.t.Error("a replica that replays the logs differs")
	}
}

func TestASaleThatCameTooEarlyStaysRefusedWhileItsCartLives(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	commit1, sell2 := withLines(command.CartCommit, 1), withLines(command.CartSell, 2, "k", 1)
	commit2 := withLines(command.CartCommit, 2)
	n.expectOfCart("cart", commit1, "NOHOLD")
	n.pass(2 * window)
	n.expectOfCart("cart", sell2, "NOHOLD")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 2), "0")
	n.expectOfCart("cart", commit2, "MISMATCH")
	n.outwaitTheWindow()
	n.expectOfCart("cart", commit1, "NOHOLD")
	n.expectOfCart("cart", sell2, "NOHOLD")
	n.expectOfCart("cart", withLines(command.CartReserve, 2, "k", 5), "0")
	n.expectOfCart("cart", commit2, "MISMATCH")
	n.expect(n.request("k", counts), "100/5")
	n.expectOfCart("cart", withLines(command.CartReserve, 3, "k", 5), "0")
	n.expectOfCart("cart", withLines(command.CartCommit, 3), "0")
	n.expect(n.request("k", counts), "95")
	n.expectReplayToAgree()
}

func TestPartSalesAreRememberedWhileTheirCartLivesAndForAWindowAfter(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	first := withLines(command.CartSell, 2, "k", 1)
	n.expectOfCart("never-reserved", first, "NOHOLD")
	n.expectOfCart("order", withLines(command.CartReserve, 1, "k", 4), "0")
	n.expectOfCart("order", first, "0")
	n.expectOfCart("order", withLines(command.CartSell, 3, "k", 1), "0")
	n.outwaitTheWindow()
	n.expectOfCart("order", first, "0")
	n.send(n.request("order", command.Command{Op: command.CartRelease}))
	n.outwaitTheWindow() // its line is out of reach
	n.drive("order")
	n.pass(window)
	n.crash()
	n.expectOfCart("order", first, "0")
	n.expectOfCart("order", withLines(command.CartSell, 2, "k", 2), "CONFLICT")
	n.expect(n.request("k", counts), "98")
	if n.outwaitTheWindow(); n.stored() != 1 {
		t.Errorf("%d rows and ids are left", n.stored())
	}
	n.expectReplayToAgree()
}

// longOrder makes so many part sales of 64 long keys under the name "order", and returns their lines.
func (n *node) longOrder(lots int64) (lot []any) {
	var all []any
	for i := range 64 {
		key := fmt.Sprintf("%01000d", i)
		n.run(key, add("delivery", 100))
		all, lot = append(all, key, 100), append(lot, key, 1)
	}
	n.run("order", withLines(command.CartReserve, 1, all...))
	for i := range lots {
		n.expectOfCart("order", withLines(command.CartSell, 2+i, lot...), "0")
	}
	return lot
}

// tendWhileDue does for a cart what the driver of a new leader would, for so many steps at most. It returns how many
// it took, and the most memory that one of them left unsaved.
func (n *node) tendWhileDue(cart string, mostSteps int) (steps, mostBytes int) {
	for m := n.owner(cart); steps < mostSteps; steps++ {
		must(n.t, m.Save())
		m.ReportCarts(true)
		surveyor := m.Surveyor(carts.Scope{Before: n.now + time.Second, Limit: 100})
		found, err := surveyor.Run(func() {})
		if must(n.t, err); len(found.Soon) == 0 {
			break
		}
		n.send(n.request(cart, command.Command{Op: command.CartTend}))
		mostBytes = max(mostBytes, m.UnsavedBytes())
	}
	return steps, mostBytes
}

func TestTheEndingOfALongOrderTakesNoMoreMemoryThanThatOfAShortOne(t *testing.T) {
	endingBytes := func(lots int64) int {
		n := newRecordingNode(t).switchedTo(formats.V12)
		n.longOrder(lots)
		must(t, n.owner("order").Save())
		n.expectOfCart("order", command.Command{Op: command.CartRelease}, "0")
		atOnce := n.owner("order").UnsavedBytes()
		_, later := n.tendWhileDue("order", 100)
		return max(atOnce, later)
	}
	if short, long := endingBytes(20), endingBytes(80); long > 2*short {
		t.Errorf("an entry of the ending takes %d bytes after 20 part sales, and %d after 80", short, long)
	}
}

func TestALongOrderOutlastsItsReceiptsHoweverLateTheyAreDated(t *testing.T) {
	const lots = 96
	n := newNode(t, 1<<20).switchedTo(formats.V12)
	lot := n.longOrder(lots)
	n.expectOfCart("order", command.Command{Op: command.CartRelease}, "0")
	n.tendWhileDue("order", 2)
	n.split("order") // which parts the record from all its keys
	n.crash()
	n.expectOfCart("order", withLines(command.CartSell, 2, lot...), "0")
	n.outwaitTheWindow()
	n.expectOfCart("order", withLines(command.CartSell, 1+lots, lot...), "0")
	n.expectOfCart("order", withLines(command.CartReserve, 1, "k", 1), "RELEASED")
	if steps, _ := n.tendWhileDue("order", 100); steps == 0 || steps == 100 {
		t.Fatalf("the rest of the receipts took %d steps", steps)
	}
	n.expectOfCart("order", withLines(command.CartSell, 1+lots, lot...), "0")
	n.outwaitTheWindow()
	for i := range int64(lots) { // a new cart of that name would inherit any receipt that is left
		n.expectOfCart("order", withLines(command.CartSell, 2+i, lot...), "NOHOLD")
	}
	n.expectReplayToAgree()
}

func TestALongOrderIsDatedNoEarlierThanItsReceiptsThoughTheClockIsTurnedBack(t *testing.T) {
	n := newNode(t, 1<<20).switchedTo(formats.V12)
	n.longOrder(20)
	m := n.owner("order")
	n.pass(calendar.Round(m.meta.Clock) - m.meta.Clock + calendar.Grain/2)
	n.expectOfCart("order", command.Command{Op: command.CartRelease}, "0")
	m.meta.Clock = calendar.Round(m.meta.Clock) - calendar.Grain + time.Millisecond // as a restore does
	n.now = m.meta.Clock
	n.tendWhileDue("order", 100)
	record, err := m.dedup.Find(statedb.CartName(nil, "order"))
	must(t, err)
	receipt, err := m.dedup.Find(statedb.SaleName(nil, "order", 2))
	if must(t, err); record.Payload == nil || receipt.Payload == nil || record.Timestamp < receipt.Timestamp {
		t.Errorf("the record is dated %v, and its first receipt %v", record.Timestamp, receipt.Timestamp)
	}
}

func TestTheMendListsOneKeysSalesOfALongOrderInPagesOfBoundedWork(t *testing.T) {
	const lots, receiptBytes = 40, 64_000
	n := newNode(t, 1<<20).switchedTo(formats.V12)
	key := n.longOrder(lots)[0].(string)
	list := command.Command{Op: command.CartList, Expect: key, End: "order\x00", N: 1, M: carts.MaxListBytes}
	sales := map[int64]bool{}
	for {
		page := n.send(n.request("order", list)).Results[0]
		if len(page.Items)*receiptBytes > carts.MaxListBytes {
			t.Fatalf("one page has read %d receipts", len(page.Items))
		}
		for _, sale := range page.Items {
			sales[sale.M] = true
		}
		next, err := carts.DecodeCursor(page.Value)
		if !page.More || err != nil || next.Key != "order" {
			break
		}
		list.Value = next.Name
	}
	if len(sales) != lots {
		t.Errorf("%d sales are listed", len(sales))
	}
}

func TestACopyOfAReserveGetsItsAnswerAfterAnotherTabHasGoneOn(t *testing.T) {
	for quantity, want := range map[int]string{1: "0", 101: "INSUFFICIENT"} {
		n := stocked(t, "k").switchedToFormat10()
		slow := n.request("cart", withLines(command.CartReserve, 1, "k", quantity))
		slow.Nonce = command.Nonce{Sender: 1, Serial: 1}
		n.send(slow)
		n.drive("cart")
		n.expectOfCart("cart", withLines(command.CartReserve, 2, "k", 2), "0")
		n.expectOfCart("cart", slow.Commands[0], "MISMATCH") // a caller must not think that it still holds those
		slow.Resent = true
		n.expect(slow, want)
		n.expectReplayToAgree()
	}
}

// Logs of format 9 must replay as they did, wrong answers included, or replicas would differ.
func TestCartsKeepTheRulesOfFormat9UntilTheSwitch(t *testing.T) {
	n := stocked(t, "k")
	commit, sell := withLines(command.CartCommit, 1), withLines(command.CartSell, 2, "k", 1)
	n.expectOfCart("cart", commit, "NOHOLD")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 1), "0")
	n.expectOfCart("cart", commit, "0")
	n.expect(n.request("k", command.Command{Op: command.Release, ID: "cart"}), "0")
	n.expectOfCart("order", withLines(command.CartReserve, 1, "k", 4), "0")
	n.expect(n.request("k", command.Command{Op: command.Reserve, ID: "order", N: 1, M: 1}), "94")
	n.expectOfCart("order", sell, "0")
	n.expectOfCart("order", withLines(command.CartSell, 3, "k", 1), "0")

	n.switchedToFormat10().outwaitTheWindow()
	n.expectOfCart("order", sell, "0")
	n.expectOfCart("order", command.Command{Op: command.CartRelease}, "0")
	if n.outwaitTheWindow(); n.stored() != 1 {
		t.Errorf("%d rows and ids are left", n.stored())
	}
	n.expectReplayToAgree()
}

func TestInFormat10OnlyAnInquiryLeavesItsRefusalUnrecorded(t *testing.T) {
	commit, inquiry := withLines(command.CartCommit, 1), withLines(command.CartCommit, 1)
	inquiry.End = "?"
	for sale, want := range map[command.Command]string{
		commit: "NOHOLD", withLines(command.CartSell, 2, "k", 1): "NOHOLD", inquiry: "0",
	} {
		n, cart := stocked(t, "k").switchedToFormat10(), "cart#hold=h"
		n.expectOfCart(cart, sale, "NOHOLD")
		n.expectOfCart(cart, withLines(command.CartReserve, 1, "k", 2), "0")
		n.expectOfCart(cart, sale, want)
		n.expectReplayToAgree()
	}
}

func TestNoOtherCommandAnswersAReserveThatIsUndecided(t *testing.T) {
	for _, other := range []command.Command{
		{Op: command.CartAbandon, ID: "another call"}, withLines(command.StockAdjust, 0, "k", 1),
		{Op: command.CartExtend, M: 1000}, withLines(command.CartCommit, 1), withLines(command.CartSell, 3, "k", 1),
	} {
		for quantities, want := range map[[2]int]string{{1, 1000}: "INSUFFICIENT", {1000, 1}: "0"} {
			n := stocked(t, "k").switchedToFormat10()
			n.send(n.request("cart", withLines(command.CartReserve, 1, "k", quantities[0])))
			n.drive("cart")
			reserve := n.request("cart", withLines(command.CartReserve, 2, "k", quantities[1]))
			reserve.Nonce = command.Nonce{Sender: 1, Serial: 1}
			n.send(reserve)
			n.send(n.request("cart", other))
			n.drive("cart")
			n.expect(reserve, want)
		}
	}
}
