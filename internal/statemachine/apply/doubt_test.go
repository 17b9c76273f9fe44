package apply

import (
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// expectAfterCheck is expectOfCart, for a record that has yet to check its lines.
func (n *node) expectAfterCheck(cart string, c command.Command, want string) {
	n.t.Helper()
	n.send(n.request(cart, command.Command{Op: command.CartTend}))
	n.drive(cart)
	n.expectOfCart(cart, c, want)
}

func TestACartThatHasLostASaleEndsWithOneFinalError(t *testing.T) {
	reserve, commit := withLines(command.CartReserve, 1, "k", 5), withLines(command.CartCommit, 1)
	sell, get := withLines(command.CartSell, 2, "k", 2), command.Command{Op: command.CartGet}
	for name, c := range map[string]struct {
		kept, lost []command.Command
		format     formats.Version // in which the loss comes about
		forgotten  bool            // the keys outwait the id window
		left       string
	}{
		"a commit":                     {[]command.Command{reserve}, []command.Command{commit}, formats.V11, false, "95"},
		"a part sale":                  {[]command.Command{reserve}, []command.Command{sell}, formats.V11, false, "98"},
		"the whole cart":               {nil, []command.Command{reserve, commit}, formats.V11, false, "95"},
		"a sale that its key forgets":  {[]command.Command{reserve}, []command.Command{sell}, formats.V11, true, "98"},
		"a commit before the finalize": {[]command.Command{reserve}, []command.Command{commit}, formats.V10, false, "95"},
	} {
		t.Run(name, func(t *testing.T) {
			n := stocked(t, "k").switchedTo(c.format)
			for _, kept := range c.kept {
				n.expectOfCart("cart", kept, "0")
			}
			n.loseCommands("cart", c.lost...)
			for i := 0; c.forgotten && i < 10; i++ { // the record's range has no majority meanwhile
				n.now += window
				n.send(n.request("k", command.Command{Op: command.StockSettle}))
			}
			n.switchedTo(formats.V11)
			for _, repeat := range []command.Command{reserve, sell, commit, {Op: command.CartRelease}, get} {
				n.expectAfterCheck("cart", repeat, "STALE")
			}
			n.expect(n.request("k", counts), c.left)
		})
	}
}

func TestAnAdjustmentThatARecoveryLosesIsNotAppliedAgain(t *testing.T) {
	n, transfer := stocked(t, "k", "l").switchedTo(formats.V11), withLines(command.StockAdjust, 0, "k", -5, "l", 5)
	n.loseCommands("adjust", transfer)
	n.expectAfterCheck("adjust", transfer, "STALE")
	n.expect(n.request("k", counts), "95")
	n.expect(n.request("l", counts), "105")
}

func TestTheRerunOfALostCartIsGrantedNothing(t *testing.T) {
	n := stocked(t, "k").switchedTo(formats.V11)
	n.loseCommands("cart", withLines(command.CartReserve, 2, "k", 5), withLines(command.CartCommit, 2))
	n.expectAfterCheck("cart", withLines(command.CartReserve, 1, "k", 101), "STALE")
	n.expect(n.request("k", counts), "95")
}

func TestASaleWhoseReserveMayHaveBeenLostIsNotSaidToHaveFoundNoCart(t *testing.T) {
	n, commit := stocked(t, "k").switchedTo(formats.V11), withLines(command.CartCommit, 1)
	n.loseCommands("cart")
	n.expectOfCart("cart", commit, "STALE")
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.expectOfCart("cart", commit, "STALE")
	n.expect(n.request("k", counts), "100/5")
}

func TestACartThatARecoveryLeftWholeIsCheckedAndGoesOn(t *testing.T) {
	n := stocked(t, "k").switchedTo(formats.V11)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.loseCommands("cart")
	n.expect(n.request("cart", command.Command{Op: command.CartGet}), "overloaded")
	surveyor := n.owner("cart").Surveyor(carts.Scope{UnsettledFrom: "a", Limit: 1000})
	if found, err := surveyor.Run(func() {}); err != nil || !slices.Equal(found.Unsettled, []string{"cart"}) {
		t.Errorf("a new leader finds %q to check: %v", found.Unsettled, err)
	}
	n.expectAfterCheck("cart", withLines(command.CartSell, 2, "k", 2), "0")
	n.expectOfCart("cart", withLines(command.CartCommit, 2), "0")
	n.expect(n.request("k", counts), "95")
}

func TestTheCartsOfTheFormerAPICanBeEndedButNotBegun(t *testing.T) {
	n, reserve := stocked(t, "k").switchedToFormat10(), withLines(command.CartReserve, 1, "k", 2)
	n.expectOfCart("k#hold=sold", reserve, "0")
	n.expectOfCart("k#hold=dropped", reserve, "0")
	n.switchedTo(formats.V11)
	n.expectOfCart("k#hold=new", reserve, "invalid")
	n.expectOfCart("k#hold=sold", reserve, "0")
	n.expectOfCart("k#hold=sold", withLines(command.CartCommit, 1), "0")
	n.expectOfCart("k#hold=dropped", command.Command{Op: command.CartRelease}, "0")
	n.expect(n.request("k", counts), "98")

	inquiry := withLines(command.CartCommit, 1)
	inquiry.End = "?"
	n.expectOfCart("early", inquiry, "NOHOLD")
	n.expectOfCart("early", reserve, "0")
	n.expectOfCart("early", inquiry, "NOHOLD")
	n.expectReplayToAgree()
}

func TestNoPartSaleBuildsOnAVersionThatMayHaveBeenLost(t *testing.T) {
	reserve, sell := func(version, units int64) command.Command {
		return withLines(command.CartReserve, version, "k", int(units))
	}, func(version int64) command.Command { return withLines(command.CartSell, version, "k", 1) }
	type step struct {
		command.Command
		want string
	}
	for name, steps := range map[string][]step{
		"its repeat, and what follows": {
			{sell(3), "STALE"}, {sell(3), "STALE"}, {withLines(command.CartCommit, 3), "STALE"}, {sell(4), "STALE"},
		},
		"after a reserve that is refused": {{reserve(3, 101), "INSUFFICIENT"}, {sell(4), "STALE"}},
		"after a reserve that is granted": {{sell(3), "STALE"}, {reserve(4, 2), "0"}, {sell(9), "0"}},
		"with no version skipped":         {{sell(2), "0"}, {reserve(3, 101), "INSUFFICIENT"}, {sell(4), "0"}},
	} {
		t.Run(name, func(t *testing.T) {
			n := stocked(t, "k").switchedTo(formats.V11)
			n.expectOfCart("cart", reserve(1, 50), "0")
			n.loseCommands("cart")
			for _, s := range steps {
				n.expectAfterCheck("cart", s.Command, s.want)
			}
			n.expectOfCart("later", reserve(1, 1), "0") // a cart that has lost nothing may skip numbers
			n.expectOfCart("later", sell(7), "0")
		})
	}
}

func TestACartsOwnSalesAreNotTakenForLostOnes(t *testing.T) {
	for name, format := range map[string]formats.Version{"at a second recovery": formats.V11, "at the finalize": formats.V10} {
		t.Run(name, func(t *testing.T) {
			n := stocked(t, "k").switchedTo(format)
			n.loseCommands("cart")
			n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
			n.expectOfCart("cart", withLines(command.CartSell, 2, "k", 1), "0")
			if format == formats.V11 {
				n.loseCommands("cart")
			}
			n.switchedTo(formats.V11).expectAfterCheck("cart", withLines(command.CartCommit, 2), "0")
			n.expect(n.request("k", counts), "95")
		})
	}
}

func TestWhatTheFirstOfTwoRecoveriesLostIsStillFound(t *testing.T) {
	n, both := stocked(t, "k", "l").switchedTo(formats.V11), withLines(command.CartReserve, 2, "k", 5, "l", 5)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.loseCommands("cart", both, withLines(command.CartSell, 3, "l", 5))
	n.expectAfterCheck("cart", command.Command{Op: command.CartExtend, M: 1}, "0")
	n.loseCommands("cart")
	n.expectAfterCheck("cart", both, "STALE")
	n.expect(n.request("l", counts), "95")
}

func TestARecoveryOfFormat10ThatLostNothingLeavesNoDoubt(t *testing.T) {
	n := stocked(t, "k").switchedToFormat10()
	n.owner("cart").meta.AddGap(n.owner("cart").meta.Logical)
	n.expectOfCart("cart", withLines(command.CartReserve, 1, "k", 5), "0")
	n.switchedTo(formats.V11)
	n.expectOfCart("another", withLines(command.CartCommit, 1), "NOHOLD")
	n.expectOfCart("cart", withLines(command.CartCommit, 7), "MISMATCH")
	n.expectOfCart("cart", withLines(command.CartCommit, 1), "0")
	n.expect(n.request("k", counts), "95")
}

func TestTheReleaseOfAnUnknownCartIsNotListedAsLost(t *testing.T) {
	n := stocked(t, "k").switchedTo(formats.V11)
	meta := &n.owner("cart").meta
	meta.AddGap(meta.Logical)
	n.expectOfCart("cart", command.Command{Op: command.CartRelease}, "STALE")
	sales := command.Command{Op: command.CartList, N: 1, M: carts.MaxListBytes}
	if listed := n.send(n.request("cart", sales)).Results[0].Items; len(listed) > 0 {
		t.Errorf("the audit is given %+v", listed)
	}
}
