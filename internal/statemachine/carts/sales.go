package carts

import (
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
)

// This file has a key make each sale of a cart once, though `larch recover` has set the key's range back.
//
// While nothing is lost, a line has made every sale from before its own time. But a line that has lost a sale can take
// a later write before it is mended. So a key also lists the times of the sales that it has made for a cart, and that
// list decides wherever the range knows that it may have lost writes.
//
// Invariant: a key never sells for a sale that it lists.

// Sale is what a key remembers of one of a cart's sales, or of an adjustment.
type Sale struct {
	At command.LogicalTime // the SoldAt

	// Only format 10 has use for these.
	Order
	Left int64 // what the cart held of the key afterwards
}

// Sales are the latest MaxSales of one name on one key, in the order of their times.
type Sales []Sale

// MaxSales bounds a list. A sale from before all those of a full list counts as made.
const MaxSales = 64

// Latest returns the time of the last sale, or zero.
func (s Sales) Latest() command.LogicalTime {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].At
}

func (s Sales) after(t command.LogicalTime) Sales {
	for len(s) > 0 && s[0].At <= t {
		s = s[1:]
	}
	return s
}

func (s Sales) hasTime(t command.LogicalTime) bool {
	return len(s) == MaxSales && t < s[0].At || slices.ContainsFunc(s, func(made Sale) bool { return made.At == t })
}

// with returns a copy of the list that has one more sale.
func (s Sales) with(sale Sale) Sales {
	place := len(s) - len(s.after(sale.At))
	if place > 0 && s[place-1].At == sale.At {
		panic(fmt.Sprintf("the sale %+v is made a second time, after %+v", sale, s))
	}
	s = slices.Concat(s[:place], Sales{sale}, s[place:])
	return s[max(len(s)-MaxSales, 0):]
}

// LastSale returns the latest that the key remembers.
func (s *Shelf) LastSale() LastSale { return LastSale{s.Sales.Latest(), s.SoldUnder} }

// MayHaveSold reports whether the line may have made the sale that was decided at some time.
func (s *Shelf) MayHaveSold(soldAt command.LogicalTime) bool {
	if s.Sales.hasTime(soldAt) {
		return true
	}
	if wouldBeListed := s.ListsSince != 0 && soldAt >= s.ListsSince; wouldBeListed {
		return false
	}
	return soldAt <= s.Line.Time || s.Line.Time == 0 && soldAt < s.Floor
}

// sell makes a write's sale, unless the line may have made it already. The line always holds enough, except after
// `larch recover` has lost writes. The goods are sold all the same, so the rest is then taken as a till would take it.
func (s *Shelf) sell(w Write) {
	if w.SoldAt == 0 || s.MayHaveSold(w.SoldAt) {
		return
	}
	if !s.ForgetsSale {
		s.list(w)
	}
	switch {
	case w.Sell == 0:
	case w.Step <= s.Line.Time: // a later write has overtaken it, and freed its units
		s.Row.SellPinned(0, w.Sell)
	default:
		s.Line.Held = s.Row.SellPinned(s.Line.Held, w.Sell)
	}
}

// list has the key remember a write's sale. Only format 10 lists one of no units, which it has taken for a repeat.
func (s *Shelf) list(w Write) {
	if w.Sell == 0 && len(s.Sales) == MaxSales { // a repeat then takes its original's place
		s.Sales = slices.DeleteFunc(slices.Clone(s.Sales), func(made Sale) bool { return made.Sale == w.Sale })
	}
	if w.Sell != 0 || len(s.Sales) < MaxSales { // repeats must not push out the sales that have yet to be repeated
		s.Sales = s.Sales.with(Sale{At: w.SoldAt, Order: w.Order, Left: w.Hold})
	}
	if s.Sales.Latest() == w.SoldAt {
		s.SoldUnder = w.Doubt.Recovery
	}
}
