package apply

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is about a range that a recovery sets back before its cluster is finalized. Such a range must go on applying
// entries as its release did, with that release's bugs. doubt_test.go has the same cases in format 11.

func TestANameThatIsUsedAgainAfterARecoveryIsNoRepeat(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	meta := &n.owner("cart").meta
	meta.AddGap(meta.Logical)
	for _, want := range []string{"98", "96"} {
		n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 2), "0")
		n.expectOfCart("cart", withLines(command.CartCommit, 1), "0")
		n.expect(n.request("k", counts), want)
		// The record's range forgets the cart before the key's does.
		n.pass(window)
		n.send(n.request("a", add(want, 1)))
		meta.Forgotten = meta.Clock
	}
}

// loseCommands runs some commands, and sets their cart's record back to before them, as a recovery may.
func (n *node) loseCommands(cart string, commands ...command.Command) {
	m, name := n.owner(cart), statedb.CartName(nil, cart)
	var record []byte
	must(n.t, m.trees.Get(statedb.Carts, name, func(value []byte) error {
		record = append(record, value...)
		return nil
	}))
	survivor := m.meta
	for _, c := range commands {
		n.expectOfCart(cart, c, "0")
		m.trees.Put(statedb.IDs, statedb.SaleName(nil, cart, c.N), nil)
	}
	m.trees.Put(statedb.Carts, name, record)
	m.trees.Put(statedb.IDs, name, nil)
	survivor.AddGap(survivor.Logical)
	m.meta.Gaps = survivor.Gaps
	founded := *m.meta.Range
	founded.Epoch = (keyspace.GenerationOf(founded.Epoch) + 1).First()
	m.meta.Range = &founded
	m.meta.NoteLoss(uint64(keyspace.GenerationOf(founded.Epoch)))
}

func TestALostCartCanBeRunAgainAfterARetryOrWithAnotherTTL(t *testing.T) {
	for _, retries := range []bool{true, false} {
		n := stocked(t, "k").switchedToFormat10()
		reserve, commit := withLines(command.CartReserve, 1, "k", 5), withLines(command.CartCommit, 1)
		if n.loseCommands("cart", reserve, commit); retries {
			n.expectOfCart("cart", commit, "NOHOLD")
		} else {
			reserve.M--
		}
		n.expectOfCart("cart", reserve, "0")
		n.expectOfCart("cart", commit, "0")
		n.expect(n.request("k", counts), "95")
	}
}

func TestARecordThatMayHaveLostASaleAsksEveryLineForAReserve(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 100), "0")
	n.loseCommands("cart", withLines(command.CartSell, 2, "k", 100))
	n.expectOfCart("cart", withLines(command.CartReserve, 3, "k", 100), "INSUFFICIENT")
}

func TestAnEarlySaleStaysRefusedAfterARecoveryThatLostNoSale(t *testing.T) {
	n, commit := stocked(t, "k").switchedToFormat10(), withLines(command.CartCommit, 1)
	n.owner("cart").meta.AddGap(n.owner("cart").meta.Logical)
	n.expectOfCart("cart", commit, "NOHOLD")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.expectOfCart("cart", commit, "NOHOLD")
}

// expectLostSaleToBeMiscounted runs some commands of a cart, after which its key k should have 95.
func (n *node) expectLostSaleToBeMiscounted(commands ...command.Command) {
	for _, c := range commands {
		n.send(n.request("cart", c))
		n.drive("cart")
	}
	var wrong error
	if count := n.send(n.request("k", counts)).Results[0].N; count != 95 {
		wrong = fmt.Errorf("5 of 100 were sold, and %d are left", count)
	}
	knownissue.Expect(n.t, "recover-loses-part-of-a-sale", wrong)
}

func TestALostSaleCountsOnceAfterTheIDWindow(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.loseCommands("cart", withLines(command.CartSell, 2, "k", 2))
	n.outwaitTheWindow()
	n.expectLostSaleToBeMiscounted(withLines(command.CartCommit, 1))
}

func TestALostSaleCountsOnceInFormat9(t *testing.T) {
	n := stocked(t, "k")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.loseCommands("cart", withLines(command.CartCommit, 1))
	n.expectLostSaleToBeMiscounted(withLines(command.CartCommit, 1))
}

func TestALostCartIsNotShortOfWhatItSoldUnderALaterReserve(t *testing.T) {
	n := stocked(t, "k", "l").switchedToFormat10()
	cart := []command.Command{
		withLines(command.CartReserve, 1, "k", 5, "l", 100), withLines(command.CartSell, 2, "k", 5),
		withLines(command.CartReserve, 3, "l", 100), withLines(command.CartSell, 4, "l", 100),
	}
	n.loseCommands("cart", cart[2:]...) // k has lost its part too
	n.expectLostSaleToBeMiscounted(cart...)
}

func TestAReserveOfOtherKeysIsNotTakenForALostCartsRerun(t *testing.T) {
	n := stocked(t, "b", "c", "d").switchedToFormat10()
	n.loseCommands("cart", withLines(command.CartReserve, 1, "b", 100, "c", 1), withLines(command.CartCommit, 1))
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "b", 100, "d", 1), "CONFLICT")
}

func TestAGapThatARestoreRevivesDoesNotConcernALaterCart(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	reserve, commit := withLines(command.CartReserve, 1, "k", 5), withLines(command.CartCommit, 1)
	n.loseCommands("cart", reserve, commit)
	meta := &n.owner("cart").meta
	spent := meta.Gaps
	meta.Gaps = nil
	n.expectOfCart("cart", reserve, "0")
	meta.Gaps = spent
	n.expectOfCart("cart", commit, "0")
	n.expect(n.request("k", counts), "90")
}

func TestACartCanShrinkToWhatALostSaleLeft(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 100), "0")
	n.loseCommands("cart", withLines(command.CartSell, 2, "k", 60))
	n.expectOfCart("cart", withLines(command.CartReserve, 3, "k", 40), "0")
	n.expectOfCart("cart", withLines(command.CartCommit, 3, "k", 30), "0")
	n.expect(n.request("k", counts), "10")
}

func TestARefusedChangeDoesNotBringBackWhatALostSaleTook(t *testing.T) {
	lost := []command.Command{withLines(command.CartReserve, 2, "k", 5), withLines(command.CartSell, 3, "k", 2)}
	for _, want := range []int{1, 5, 9} {
		for from := range lost {
			n := stocked(t, "k", "l").switchedToFormat10()
			n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
			n.loseCommands("cart", lost[from:]...)
			n.send(n.request("cart", withLines(command.CartReserve, 4, "k", want, "l", 101)))
			n.drive("cart")
			n.expectOfCart("cart", withLines(command.CartCommit, 1), "0")
			n.expect(n.request("k", counts), "95")
		}
	}
}

func TestAGrantThatASecondRecoveryLosesIsNotTakenForARefusal(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.owner("cart").meta.AddGap(n.owner("cart").meta.Logical)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.loseCommands("cart", withLines(command.CartSell, 2, "k", 4), withLines(command.CartReserve, 3, "k", 5))
	n.expectOfCart("cart", withLines(command.CartCommit, 1), "0")
	n.expect(n.request("k", counts), "91")
}

func TestAGapThatARestoreRevivesHidesNoLaterOne(t *testing.T) {
	n, commit := stocked(t, "k").switchedToFormat10(), withLines(command.CartCommit, 1)
	meta := &n.owner("cart").meta
	base := *meta
	base.AddGap(base.Logical)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	meta.Gaps = base.Gaps
	n.loseCommands("cart", commit)
	n.expectOfCart("cart", commit, "0")
	n.expect(n.request("k", counts), "95")
}

func TestKnownIssueTheRerunOfALostCartIsGrantedWhatWasRefused(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.loseCommands("cart", withLines(command.CartReserve, 2, "k", 5), withLines(command.CartCommit, 2))
	n.send(n.request("cart", withLines(command.CartReserve, 1, "k", 101)))
	var wrong error
	if n.drive("cart"); n.shownCart("cart").Version == 1 {
		wrong = fmt.Errorf("the key never had that much: %+v", n.shownCart("cart"))
	}
	knownissue.Expect(t, "rerun-grants-refused-reserve", wrong)
}

func TestALostCommitCanBeRepeatedAfterThePartSaleOfAnotherKey(t *testing.T) {
	n, commit := stocked(t, "k", "l").switchedToFormat10(), withLines(command.CartCommit, 2, "l", 3)
	sale := withLines(command.CartSell, 2, "k", 4)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 4, "l", 3), "0")
	n.loseCommands("cart", sale, commit)
	n.expectOfCart("cart", commit, "MISMATCH")
	n.expectOfCart("cart", sale, "0")
	n.expectOfCart("cart", commit, "0")
	n.expect(n.request("k", counts), "96")
	n.expect(n.request("l", counts), "97")
}

func TestKnownIssueTheRetryOfASaleThatEveryRangeHasLostBarsItsRepeat(t *testing.T) {
	n, commit := stocked(t, "k").switchedToFormat10(), withLines(command.CartCommit, 1)
	n.owner("cart").meta.AddGap(n.owner("cart").meta.Logical)
	n.expectLostSaleToBeMiscounted(commit, withLines(command.CartReserve, 1, "k", 5), commit)
}

func TestAGapThatARestoreRevivesDoesNotConcernANameThatWasRefusedSince(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	reserve, commit := withLines(command.CartReserve, 1, "k", 5), withLines(command.CartCommit, 1)
	n.loseCommands("cart", reserve, commit)
	meta := &n.owner("cart").meta
	spent := meta.Gaps
	meta.Gaps = nil
	n.expectOfCart("cart", withLines(command.CartSell, 2, "k", 1), "NOHOLD")
	meta.Gaps = spent
	n.expectOfCart("cart", reserve, "0")
	n.expectOfCart("cart", commit, "0")
	n.expect(n.request("k", counts), "90")
}
