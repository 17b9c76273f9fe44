package apply

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// prepareSplit takes one step, and reports whether there was any left to take.
func (n *node) prepareSplit(key string) bool {
	m := n.owner(key)
	cmd := entry.AdminCommand{Kind: entry.PrepareSplit, Epoch: m.meta.Range.Epoch, Key: key}
	return !n.commit(m, cmd.Append(nil, n.header(m)), nil).Refused
}

// busyStore returns a node with one range, in which so many carts hold one unit each of the key z.
func busyStore(t *testing.T, open int) *node {
	n := oneStore(t)
	n.run("z", add("more", 9900))
	for i := range open {
		n.expect(n.request(fmt.Sprintf("cart%04d", i), withLines(command.CartReserve, 1, "z", 1)), "0")
	}
	return n
}

func (n *node) expectListedSales(key, cart string, want int) {
	n.t.Helper()
	memo, err := n.owner(key).memoOfLine(key, cart)
	if must(n.t, err); len(memo.sales) != want {
		n.t.Errorf("%s lists the sales %v of %s, and not %d", key, memo.sales, cart, want)
	}
}

func TestASplitIsPreparedInSmallStepsWhileCartsComeAndGo(t *testing.T) {
	const open = 2000
	n := busyStore(t, open)
	steps := 0
	for stored := 0; n.prepareSplit("m"); steps++ {
		if n.storedLines()-stored > smallStep.lines {
			t.Fatalf("step %d has stored %d lines", steps, n.storedLines()-stored)
		}
		// One cart begins behind the steps, and one ends ahead of them.
		n.expect(n.request(fmt.Sprint("a", steps), withLines(command.CartReserve, 1, "z", 1)), "0")
		n.expect(n.request(fmt.Sprintf("cart%04d", open-1-steps), withLines(command.CartCommit, 1)), "0")
		if stored = n.storedLines(); steps == 2 {
			n.crash()
		}
	}
	stored := n.storedLines()
	if n.split("m"); steps < open/smallStep.lines || n.storedLines() != stored {
		t.Errorf("after %d steps had stored %d lines, the split has made them %d", steps, stored, n.storedLines())
	}
	row, err := n.owner("z").row("z")
	if must(t, err); row.Embedded != 0 || row.Pinned != open || row.Count != int64(10000-steps) {
		t.Errorf("after %d sales the row is %+v", steps, row)
	}
	n.expectListedSales("z", fmt.Sprintf("cart%04d", open-1), 1)
	n.expectReplayToAgree()
}

func TestARangeEmbedsCartsAgainOnceASplitIsGivenUp(t *testing.T) {
	n := busyStore(t, 1)
	n.prepareSplit("m")
	n.pass(partingPatience + time.Second)
	before := n.storedLines()
	if n.expect(n.request("a", withLines(command.CartReserve, 1, "z", 1)), "0"); n.storedLines() != before {
		t.Error("the cart's line is stored")
	}
	n.split("m")
	n.expectHolds("z", "a=1 cart0000=1 ")
}

// The cart is sold after the survivor's state and before a split, which leaves its record on one side and its key on the
// other. It is the last of many sales, and every member has the whole log, as when the survivor is a former member.
func TestARecoveryFromBeforeASplitSellsNoKeyTwice(t *testing.T) {
	defer func(usual partingStep) { smallStep = usual }(smallStep)
	smallStep.lines = 1
	const sold, last = 300, "cart9999"
	reserve, commit := withLines(command.CartReserve, 1, "z", 1), withLines(command.CartCommit, 1)
	n := busyStore(t, sold)
	for i := range sold {
		n.expect(n.request(fmt.Sprintf("cart%04d", i), commit), "0")
	}
	survivor := n.owner(last).meta
	survivor.AddGap(survivor.Logical)
	n.expect(n.request(last, reserve), "0")
	n.expect(n.request(last, commit), "0")
	for n.prepareSplit("m") {
	}
	n.split("m")
	n.expectListedSales("z", "cart0000", 1)
	n.expectListedSales("z", last, 1)
	n.expect(n.request("cart0000", commit), "0")

	n.loseCommands(last)
	n.owner(last).meta.Gaps = survivor.Gaps
	for _, tree := range []statedb.Tree{statedb.Carts, statedb.IDs} {
		n.owner(last).trees.Put(tree, statedb.CartName(nil, last), nil)
	}
	for _, c := range []command.Command{reserve, reserve, commit} {
		n.send(n.request(last, c))
		n.drive(last)
	}
	n.expect(n.request("z", counts), fmt.Sprint(10000-sold-1))
}

func TestKeysListEverySaleOfACartThatWasSoldInParts(t *testing.T) {
	n := oneStore(t)
	n.expect(n.request("cart", withLines(command.CartReserve, 1, "k", 1, "z", 3)), "0")
	n.expect(n.request("cart", withLines(command.CartSell, 2, "k", 1, "z", 1)), "0")
	n.expect(n.request("cart", withLines(command.CartSell, 3, "z", 1)), "0")
	n.expect(n.request("cart", withLines(command.CartCommit, 3)), "0")
	n.expectListedSales("z", "cart", 2)
	n.split("d")
	n.expectListedSales("k", "cart", 1)
	n.expectListedSales("z", "cart", 3)
}

// A recovery gives up a merge that no survivor knows to be committed, though the leader may have gone on to answer.
func TestEntriesThatCommitWithAMergeDoTheSameWithoutIt(t *testing.T) {
	leader := oneStore(t)
	leader.split("m")
	left := leader.owner("a").meta.Range
	survivor := newRecordingNode(t)
	survivor.logs = maps.Clone(leader.logs)
	survivor.crash()

	leader.mergeAt("m")
	for _, q := range []command.Request{
		leader.request("cart", withLines(command.CartReserve, 1, "k", 100, "z", 101)),
		leader.request("k", add("sale", -1)),
	} {
		m, calls := leader.owner("a"), []*command.Call{{Request: q}}
		header := leader.header(m)
		header.EarlyInEpoch = true
		leader.commit(m, entry.AppendWrites(nil, header, calls), calls)
	}
	tail := leader.logs[left.ID][len(survivor.logs[left.ID]):]
	must(t, survivor.owner("a").ApplyTail(tail))
	want, _ := leader.owner("k").row("k")
	if got, _ := survivor.owner("k").row("k"); got != want {
		t.Errorf("the survivor has %+v, and the leader %+v", got, want)
	}
	leader.expect(leader.request("later", withLines(command.CartReserve, 1, "z", 1)), "0")
}

func TestARestoredRangeOfFormat10TakesAnEmbeddedCart(t *testing.T) {
	n := busyStore(t, 1)
	n.owner("z").meta.Format = formats.V10 // as a restore leaves it, from a base that was taken before the upgrade
	n.send(n.request("cart0000", withLines(command.CartCommit, 1)))
	n.drive("cart0000")
	n.expectOfCart("cart0000", withLines(command.CartCommit, 1), "0")
	n.expect(n.request("z", counts), "9999")
}

func TestOneCommandWritesTheLinesOfItsRangeAndNoOthers(t *testing.T) {
	n := oneStore(t)
	n.run("l", add("delivery", 1))
	n.split("m")
	write := carts.Write{Step: n.logicalTime(), Hold: 2}
	c := command.Command{Op: command.CartLine, ID: "cart", Value: string(write.Append(nil))}
	c.Expect = string(carts.AppendFurtherWrite(carts.AppendFurtherWrite(nil, "l", write), "z", write))
	result := n.send(n.request("k", c)).Results[0]
	replies := wire.ReadString(result.Value)
	second, _ := carts.NextFurtherReply(&replies)
	if _, hasThird := carts.NextFurtherReply(&replies); result.Code != command.OK || second.Code != command.Insufficient || hasThird {
		t.Errorf("the replies are %+v and %+v, and a third: %v", result, second, hasThird)
	}
	n.expect(n.request("k", counts), "100/2")
	n.expect(n.request("z", counts), "100")
	n.expectReplayToAgree()
}

func TestADistantKeyListsACommitBesideTheCartsPartSale(t *testing.T) {
	n := oneStore(t)
	n.split("m")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "z", 3), "0")
	n.expectOfCart("cart", withLines(command.CartSell, 2, "z", 1), "0")
	n.expectOfCart("cart", withLines(command.CartCommit, 2), "0")
	n.expectListedSales("z", "cart", 2)
}
