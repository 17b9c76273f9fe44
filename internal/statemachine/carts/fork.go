package carts

import (
	"iter"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file is for a record that took steps in its log's tail, which is the part that a recovery applies without
// knowing it to be committed.
//
// The tail may hold acknowledged writes, so it cannot be dropped. It may instead be a fork, which the lost majority has
// replaced by other writes, so it cannot be trusted. The record's doubt therefore begins where the tail begins, even
// if the cart has ended since. The record keeps the tail's sales as its own, and its check puts the last of them to the
// keys:
//
//   - A key that lists the sale has made it, so the sale was committed.
//   - A key that still holds the units, and has taken no later write, makes the sale now.
//   - Any other key has followed another history of the cart, and says Lost.
//
// Invariant: no key counts a sale of the tail as made unless it lists that sale, or its cart is lost.

// OwnSales names sales after a Doubt's After that its record has not lost, though they lack its present label.
// It is a string so that a Doubt can be compared. Only format 12 has any.
type OwnSales string

// with adds all the sales that have a label, up to some time. With the label zero, it adds the one sale of that time.
func (o OwnSales) with(label keyspace.Generation, at command.LogicalTime) OwnSales {
	return OwnSales(wire.Int(wire.Uint([]byte(o), label), at))
}

func (o OwnSales) all() iter.Seq2[keyspace.Generation, command.LogicalTime] {
	return func(yield func(keyspace.Generation, command.LogicalTime) bool) {
		for in := wire.ReadString(string(o)); in.More() && in.Err() == nil; {
			if !yield(keyspace.Generation(in.Uint()), readTime(&in)) {
				return
			}
		}
	}
}

func (o OwnSales) has(sale LastSale) bool {
	for label, at := range o.all() {
		if label == 0 && sale.At == at || label != 0 && sale.Recovery == label && sale.At <= at {
			return true
		}
	}
	return false
}

// DistrustTail is Distrust for a record whose last step lies in the tail, which begins after d.After.
// sales has the times of the sales that the record decided there. Any step that it begins is for the driver,
// unless the record is Embedded, since a recovery may be about to part the record from its local keys.
func (r *Record) DistrustTail(d Doubt, sales []command.LogicalTime, at Moment) {
	r.MayLackVersion = r.MayLackVersion || r.State == command.CartOpen
	r.addDoubt(d, at.Format)
	r.Step = at.Time
	for i := range r.Items {
		r.Items[i].Heard = false
	}
	if at.Format >= formats.V12 {
		for _, soldAt := range sales {
			r.Doubt.Own = r.Doubt.Own.with(0, soldAt)
		}
	}
	switch isOfFormat11 := at.Format < formats.V12; {
	case r.Embedded && r.State == command.CartCommitted: // the mend asks whether any other key has a sale that it lacks
	case isOfFormat11 && len(sales) > 0:
		// Its writes cannot say that a sale is of the tail, so a key could take a forked one for made. It still owes
		// that sale, which keeps the cart whole if the tail was no fork.
		if r.Lost = true; r.State == command.CartOpen {
			r.lose(at)
		}
	case r.Embedded: // its keys have forked with it
	case isOfFormat11 && r.State.Ended(): // it cannot be Checking, but the writes that it owes carry its doubt
	default:
		r.beginCheck(at)
	}
}

// Disowns reports whether the cart is lost, and decided a sale that may never have been committed.
// No key is to make such a sale any more. A key that has a lost sale goes by the same time; see Shelf.Take.
func (r *Record) Disowns(soldAt command.LogicalTime) bool {
	return r.Lost && soldAt > r.Doubt.earliest()
}

// DisownsPartSale reports whether the cart is lost, and what AppendPartSale wrote is of a sale in a tail.
func (r *Record) DisownsPartSale(in *wire.Reader) bool {
	if !r.Lost {
		return false
	}
	sales, _ := ListPartSale(nil, "", "", in)
	return len(sales) > 0 && r.Doubt.Own.has(LastSale{At: command.LogicalTime(sales[0].M)})
}

// followsOtherHistory reports whether a check puts a sale of the tail to a key that can neither show nor make it.
func (s *Shelf) followsOtherHistory(w Write) bool {
	isOfTail := w.Checks && w.Sell != 0 && w.Doubt.Own.has(LastSale{At: w.SoldAt})
	if !isOfTail || slices.ContainsFunc(s.Sales, func(made Sale) bool { return made.At == w.SoldAt }) {
		return false
	}
	lacksUnits := grows(s.Line.Held, w.Hold+w.Sell)
	return s.lastWrite() >= w.SoldAt || lacksUnits && s.lastWrite() > w.Doubt.earliest()
}
