package apply

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// recoveredFromFork returns a node whose only range goes on from some writes, of which the tail is not known to be
// committed.
func recoveredFromFork(t *testing.T, committed, tail func(*node)) *node {
	leader, survivor := newNode(t, 1<<20).switchedTo(formats.V12), newNode(t, 1<<20)
	committed(leader)
	d, known := leader.machines[0].Meta().Range, leader.machines[0].Meta().Applied.Index
	tail(leader)
	founded := &keyspace.Descriptor{ID: 8, Epoch: keyspace.Generation(1).First()}
	piece := Piece{Descriptor: founded, LostIn: 1, Committed: known}
	must(t, survivor.machines[0].Dissolve(leader.logs[d.ID], []Piece{piece}, 1))
	must(t, survivor.env.Store.Flush())
	survivor.now = leader.now
	survivor.crash()
	return survivor
}

// soldBesideStockTakeOfTail returns what a key of 10 has once the mend has made a lost sale of 3. The survivor has
// logged a stock-take after that sale was decided, and nothing says when the stock-take was sent.
func soldBesideStockTakeOfTail(t *testing.T, counted int64) int64 {
	var soldAt command.LogicalTime
	n := recoveredFromFork(t, func(n *node) { n.expect(n.request("k", add("delivery", 10)), "10") }, func(n *node) {
		n.pass(time.Second)
		soldAt = n.machines[0].Meta().Logical
		n.send(n.request("k", command.Command{Op: command.StockSet, ID: "count", N: counted}))
	})
	sale := carts.Write{Step: soldAt, SoldAt: soldAt, Sell: 3}
	late := command.Command{Op: command.CartLine, ID: "cart", Value: string(sale.Append(nil)), N: command.SaleIsLate}
	n.send(n.request("k", late))
	n.send(n.request("k", late))
	return n.send(n.request("k", counts)).Results[0].N
}

func TestALateCopyOfAnEarlierStockTakeCancelsNoSale(t *testing.T) {
	if left := soldBesideStockTakeOfTail(t, 10); left != 7 {
		t.Errorf("a sale of 3 from 10 leaves %d", left)
	}
}

func TestKnownIssueALostSaleIsMadeOnTopOfALaterStockTakeOfTheTail(t *testing.T) {
	var shown error
	if left := soldBesideStockTakeOfTail(t, 7); left != 7 {
		shown = fmt.Errorf("a stock-take of 7 leaves %d", left)
	}
	knownissue.Expect(t, "mend-lowers-unconfirmed-stock-take", shown)
}

func TestTheRepeatOfAPartSaleThatALostCartDisownsIsNotOK(t *testing.T) {
	sale := withLines(command.CartSell, 2, "k", 2)
	n := recoveredFromFork(t, func(n *node) {
		n.expect(n.request("k", add("delivery", 10)), "10")
		n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 3), "0")
	}, func(n *node) { n.send(n.request("cart", sale)) })
	// Another key has a sale of the cart from the history that is lost.
	lostAt := n.machines[0].Meta().Logical
	other := carts.Write{Step: lostAt, SoldAt: lostAt, Sell: 1}
	n.send(n.request("l", command.Command{Op: command.CartLine, ID: "cart", Value: string(other.Append(nil))}))
	n.expectOfCart("cart", sale, "0")
	n.send(n.request("cart", command.Command{Op: command.CartMend, Value: "l"}))
	n.drive("cart")
	n.expectOfCart("cart", sale, "STALE")
}
