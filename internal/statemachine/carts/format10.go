package carts

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// This file is how a range of format 10 treats a cart after a recovery. It must not change, since all replicas of such
// a range, and all replays of its log, have to agree. From format 11, doubt.go takes its place.
//
// Format 10 tries to work out what a lost record had done. A key lists the sales that it has made for a cart under the
// caller's own versions, and takes a sale that it lists, or one that follows the cart's commit, for a repeat.

// Order is what a write is about, in terms that a caller's repeat shares with the original. Format 9 gives none.
type Order struct {
	Reserve Version // whose units are held or sold
	Sale    Version // of the part sale or the commit, if the write sells
	Commits bool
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
	if at.Format == formats.V10 {
		r.Reserve = r.reserveAtStake()
	} else {
		r.Reserve = Version{}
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

// heldUnder returns what the line holds for the reserve that is in force, as far as w shows which that is.
func (l *Line) heldUnder(w Write) int64 {
	isRefused, isUndecided := w.Reserve.Number < l.Change, w.Want != 0 && w.Reserve.Number == l.Change
	if isRefused || isUndecided {
		return l.Before
	}
	return l.Held
}

// tellsWant reports whether the lines are told that their write is for an undecided change. They are then told its outcome too.
func (r *Record) tellsWant() bool { return r.LostAfter != 0 && r.changing() && !r.Adjustment }
