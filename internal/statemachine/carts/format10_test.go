package carts_test

import (
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// These tests keep format 10's treatment of a recovery as it was released.

// If the record has lost anything, the caller repeats all that it had sent. Then it goes on with the rest of its history.
// The mend comes before that, or only after. Each key must end as if nothing had been lost.
func TestARecoveryNeitherLosesNorDoublesASale(t *testing.T) {
	eachHistory(nil, quantities{}, 4, func(history []order) {
		whole, moments := run{shop: newShop(formats.V10)}, []shop{newShop(formats.V10)}
		whole.send(history...)
		before := run{shop: newShop(formats.V10), moments: &moments}
		for sent, o := range history {
			if code := before.send(o); code != command.OK {
				t.Fatalf("%v: order %d got %v", history, sent, code)
			}
			for r := range len(moments) + 1 {
				for k := range len(moments) + 1 {
					for _, mendsFirst := range []bool{true, false} {
						after, rest := before.setBack(momentOrNil(moments, r), momentOrNil(moments, k)), history
						if r >= len(moments)-1 {
							rest = history[sent+1:]
						}
						if mendsFirst {
							after.mend()
						}
						code := after.send(rest...)
						if after.mend(); code != command.OK && code != whole.send(history...) || after.counts() != whole.counts() {
							t.Fatalf("%v, after order %d, with the record back at %d and key a at %d, mended first: %t: %v and %v, not %v",
								history, sent, r, k, mendsFirst, code, after.counts(), whole.counts())
						}
					}
				}
			}
		}
	})
}

func TestACallerNeedNotRepeatWhatItsRecordHasLost(t *testing.T) {
	of := func(op command.Op) func(int64, int8) order {
		return func(version int64, n int8) order { return order{op, version, quantities{n, n}} }
	}
	reserve, sell, commit := of(command.CartReserve), of(command.CartSell), of(command.CartCommit)
	var many []order
	for version := range int64(carts.MaxSales + 6) {
		many = append(many, sell(version+3, 1))
	}
	many = slices.Insert(many, 0, reserve(2, 100))
	for _, c := range []struct {
		lost, then []order
		code       command.Code
		sold       int64
	}{
		{[]order{sell(2, 2)}, []order{commit(1, 0)}, command.OK, 5},
		{[]order{sell(2, 2)}, []order{sell(3, 1), {op: command.CartRelease}}, command.OK, 3},
		{[]order{sell(2, 2)}, []order{sell(2, 1), {op: command.CartRelease}}, command.OK, 3},
		{[]order{sell(2, 2)}, []order{sell(3, 1), commit(3, 0)}, command.OK, 5},
		{[]order{sell(2, 2)}, []order{reserve(3, 5), commit(3, 0)}, command.OK, 7},
		{[]order{sell(2, 2), sell(3, 1)}, []order{reserve(2, 8), commit(2, 0)}, command.OK, 11},
		{[]order{reserve(2, 4), sell(3, 2)}, []order{commit(1, 0)}, command.OK, 4},
		{[]order{reserve(3, 4), sell(4, 2)}, []order{reserve(2, 8), commit(2, 0)}, command.OK, 10},
		{[]order{sell(2, 4), reserve(3, 10)}, []order{sell(4, 3), commit(4, 2)}, command.OK, 9},
		{[]order{reserve(2, 5), sell(3, 2)}, []order{sell(4, 1), commit(4, 0)}, command.OK, 5},
		{[]order{reserve(2, 5), sell(3, 2), sell(4, 1)}, []order{sell(4, 1), commit(4, 0)}, command.OK, 5},
		{[]order{reserve(2, 7), commit(2, 0)}, []order{commit(1, 0)}, command.OK, 7},
		{[]order{commit(1, 0)}, []order{reserve(2, 7)}, command.Conflict, 5},
		{[]order{commit(1, 0)}, []order{reserve(2, 3)}, command.Conflict, 5},
		{many, append(slices.Clip(many), order{op: command.CartRelease}), command.OK, carts.MaxSales + 6},
	} {
		before := run{shop: newShop(formats.V10)}
		before.send(reserve(1, 5))
		survivor := before.shop
		before.send(c.lost...)
		after := before.setBack(&survivor, nil)
		if code := after.send(c.then...); code != c.code || after.counts() != [keys][2]int64{{c.sold}, {c.sold}} {
			t.Errorf("%+v: got %v and %v", c, code, after.counts())
		}
	}
}

// The record alone is set back, and one key then refuses a change. The other is asked for less, as much, or more.
func TestARefusedChangeLeavesTheLinesAsARecoveryLeftThem(t *testing.T) {
	eachHistory(nil, quantities{}, 4, func(history []order) {
		moments := []shop{newShop(formats.V10)}
		before := run{shop: newShop(formats.V10), moments: &moments}
		before.send(history...)
		for r := range moments {
			for want := range int8(8) {
				after := before.setBack(&moments[r], nil)
				after.mend()
				soldOut := &after.shelves[1].Row
				soldOut.Count = soldOut.Held
				mended := after.counts()
				if code := after.send(order{command.CartReserve, 9, quantities{want, 9}}); code == command.OK || after.counts() != mended {
					t.Fatalf("%v, with the record back at %d: a change to %d got %v, and left %v, not %v", history, r, want, code, after.counts(), mended)
				}
			}
		}
	})
}

func TestAnyRepeatWaitsWhileTheLinesOfALostRecordAreFreed(t *testing.T) {
	for _, op := range []command.Op{command.CartReserve, command.StockAdjust} {
		r, q, at := new(carts.Record), request(op, 1, quantities{1, 1}), carts.Moment{Time: 1, Format: formats.V10}
		r.Mend("a", at)
		if result, verdict := r.Run(&q, at); verdict != carts.Blocked {
			t.Errorf("op %d got %v", op, result.Code)
		}
	}
}

func TestAFullListKnowsTheTimesOfRepeats(t *testing.T) {
	s := carts.Shelf{Row: rules.Row{Kind: rules.Stock, Count: stock}, ListsSince: 1}
	for i := range int64(2 * carts.MaxSales) {
		at, sale := command.LogicalTime(i+2), carts.Order{Sale: carts.Version{Number: 1 + i%carts.MaxSales}}
		if s.Take(carts.Write{Step: at, SoldAt: at, Sell: 1, Order: sale, LostAfter: 1}); !s.MayHaveSold(at) {
			t.Fatalf("sale %d counts as lost", i)
		}
	}
	if sold := stock - s.Row.Count; sold != carts.MaxSales {
		t.Errorf("%d were sold", sold)
	}
}
