package carts

import (
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// This file has a key make each sale of a cart once, though `larch recover` has set back the record, the line, or both.
//
// A time identifies a sale only while nothing is lost. A record that has lost a sale gives the caller's repeat a new
// time, and a line that has lost one can take a later write before it is mended. Quantities cannot tell these two
// apart, since in both a write expects more than the line holds. So a key lists the sales that it has made for a cart,
// under the caller's own versions, and the list decides wherever a range knows that it may have lost writes.
//
// Invariant: a key never sells for a sale that it lists, nor for one that follows the cart's commit.

// Sale is what a key remembers of one of a cart's sales, or of an adjustment.
type Sale struct {
	Order
	At   command.LogicalTime // the SoldAt; a repeat that the record took for new is listed again, under its own
	Left int64               // what the cart held of the key afterwards
}

// Order is what a write is about, in terms that a caller's repeat shares with the original. Format 9 gives none.
type Order struct {
	Reserve Version // whose units are held or sold
	Sale    Version // of the part sale or the commit, if the write sells
	Commits bool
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

func (s Sales) hasVersion(v Version) bool {
	isLater := func(made Sale) bool { return made.Sale.Number > v.Number }
	return len(s) == MaxSales && slices.ContainsFunc(s, isLater) ||
		slices.ContainsFunc(s, func(made Sale) bool { return made.Sale == v })
}

func (s Sales) highestVersion() (highest int64) {
	for _, made := range s {
		if highest = max(highest, made.Sale.Number); made.Commits {
			return math.MaxInt64
		}
	}
	return highest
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

// MayHaveLost tells a cart that has not ended of the time after which its range may have lost writes, or zero.
// The range must not have forgotten any record since then. So every later sale under this name is this cart's.
func (r *Record) MayHaveLost(after command.LogicalTime) {
	if r.LostAfter == 0 && !r.State.Ended() {
		r.LostAfter = after
	}
}

func (r *Record) mayHaveLostOriginal(q *Request) bool { return r.HasLostSale && q.Sells() }

// noteReserve precedes a sale, which takes the place of the reserve as the version in force.
func (r *Record) noteReserve(at Moment) {
	if at.Format >= formats.V10 {
		r.Reserve = r.reserveAtStake()
	}
}

// reserveAtStake returns the reserve that is being asked for, or else the last that was granted.
// Its digest is of the lines alone, since a caller may run a lost cart again with another ttl.
func (r *Record) reserveAtStake() Version {
	reserve, quantity := r.InForce, func(it *Item) int64 { return it.Held }
	if r.changing() {
		reserve, quantity = r.Change, func(it *Item) int64 { return it.Want }
	} else if r.Reserve != (Version{}) {
		return r.Reserve
	}
	if r.Adjustment { // which has no ttl
		return reserve
	}
	reserve.Digest = 1
	for i := range r.Items {
		if n := quantity(&r.Items[i]); n != 0 {
			reserve.Digest = Digest(mix(xxh3.HashStringSeed(r.Items[i].Key, uint64(reserve.Digest)), n) | 1)
		}
	}
	return reserve
}

// order returns the Order of the write to an item. A key has use for it only if it sells, or the record is in doubt.
func (r *Record) order(it *Item) Order {
	if isNamedSale := it.Sell != 0 && r.Reserve != (Version{}); !isNamedSale && r.LostAfter == 0 {
		return Order{}
	}
	o := Order{Reserve: r.reserveAtStake()}
	if it.Sell != 0 {
		o.Sale, o.Commits = r.InForce, r.State == command.CartCommitted
	}
	return o
}

// withoutLostSales returns what the record would have written if it knew of all the sales that this key has made.
// That is w itself if the record has lost none. If the cart may not grow here, it sets HoldTaken.
func (s *Shelf) withoutLostSales(w Write) Write {
	if w.LostAfter == 0 {
		return w
	}
	sales, left := s.Sales.after(w.LostAfter), int64(math.MaxInt64)
	for _, made := range sales {
		isSame, isReplaced := w.Reserve == made.Reserve, w.Reserve.Number < made.Reserve.Number
		switch {
		case made.At > w.Step: // w is a late copy
		case made.Commits && w.Sell == 0 && !isSame && !isReplaced:
			s.HoldTaken = true
			return w
		case made.Commits:
			w.Sell, w.Hold = 0, 0
			return w
		case isSame, isReplaced && w.Want == 0:
			left = min(left, made.Left)
		}
	}
	held := s.Line.heldUnder(w)
	left = max(left, held) // which a lost reserve may have raised
	switch {
	case w.Want != 0:
		w.Hold = max(w.Want, min(w.Hold, held))
	case w.Sell != 0 && sales.hasVersion(w.Sale) && !w.Commits:
		w.Sell = 0
	case w.Commits:
		w.Sell = min(w.Sell, left)
	}
	w.Hold = min(w.Hold, max(left-max(w.Sell, 0), 0))
	return w
}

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
	if w.Sell == 0 && len(s.Sales) == MaxSales { // a repeat then takes its original's place
		s.Sales = slices.DeleteFunc(slices.Clone(s.Sales), func(made Sale) bool { return made.Sale == w.Sale })
	}
	if w.Sell != 0 || len(s.Sales) < MaxSales { // repeats must not push out the sales that have yet to be repeated
		s.Sales = s.Sales.with(Sale{w.Order, w.SoldAt, w.Hold})
	}
	switch {
	case w.Sell == 0:
	case w.Step <= s.Line.Time: // a later write has overtaken it, and freed its units
		s.Row.SellPinned(0, w.Sell)
	default:
		s.Line.Held = s.Row.SellPinned(s.Line.Held, w.Sell)
	}
}
