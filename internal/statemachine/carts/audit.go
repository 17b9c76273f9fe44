package carts

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file is the two reads by which package cartaudit compares records with lines.
//
// A CartList goes on from the request's key up to End, and its Value is a Cursor's Name. Each of its Items has a stock
// key, a cart's name as its Value, and a quantity. It is a line if Stock is set, and otherwise what a settled record
// says of one. If there is More, the result's Value is the next Cursor. If the range has lately been recovered, and
// can still tell which sales it has missed, the result's N is the earliest time at which one may have been decided.
//
// A CartList with such an N lists instead the finished records' sales since then, and the part sales. An item's M is
// the SoldAt. That of a part sale has the Write's Hold as its N, and its Sell as its Shortfall. The part sales of an open
// cart are sure to be listed only if the list is of that one key.
//
// A CartPeek with an ID reads that cart's line on the request's key, and N is such a SoldAt, or zero. Otherwise it reads
// what the request's cart says of the key in Value. The answer is a Glimpse.

// MaxListBytes bounds the answer to a CartList.
const MaxListBytes = 512 << 10

// Cursor is a place among the records and lines of all ranges.
type Cursor struct {
	Key  string
	Name string // the first that may be listed, as the key's range stores it; empty for all that the key has
}

// Append encodes c.
func (c Cursor) Append(b []byte) []byte { return append(wire.Bytes(b, c.Key), c.Name...) }

// DecodeCursor decodes a Cursor.
func DecodeCursor(data string) (Cursor, error) {
	in := wire.ReadString(data)
	c := Cursor{Key: in.Text(), Name: wire.View(in.Rest())}
	return c, in.Err()
}

// Glimpse is one side's word on what a cart holds of a key.
type Glimpse struct {
	Held int64
	// Unsold says that a line has not made the sale that it was asked about.
	Unsold bool
	// HasSold says that a line's key remembers a sale by the cart. Step is then the line's time.
	HasSold bool
	// These are of a record. While it is settled and stays at one step, none of its lines may change.
	Step      command.LogicalTime
	Unsettled bool
}

// Result returns g as the answer to a CartPeek.
func (g Glimpse) Result() command.Result {
	res := command.Result{N: g.Held, Held: int64(g.Step), Found: g.Unsettled, More: g.Unsold}
	if g.HasSold {
		res.Shortfall = 1
	}
	return res
}

// GlimpseOf undoes Glimpse.Result.
func GlimpseOf(res *command.Result) Glimpse {
	return Glimpse{
		Held: res.N, Step: command.LogicalTime(res.Held), Unsettled: res.Found, Unsold: res.More, HasSold: res.Shortfall != 0,
	}
}

// AppendPartSale encodes the writes of the part sale that r has just decided, for its receipt.
func (r *Record) AppendPartSale(b []byte) []byte {
	b = wire.Int(b, r.SoldAt)
	for _, it := range r.Items {
		if it.Sell != 0 {
			b = wire.Int(wire.Int(wire.Bytes(b, it.Key), it.Held), it.Sell)
		}
	}
	return b
}

// ListPartSale appends the items of a CartList for what AppendPartSale wrote. A receipt of format 9 has none.
func ListPartSale(items []command.Item, cart string, in *wire.Reader) ([]command.Item, error) {
	if !in.More() {
		return items, in.Err()
	}
	for soldAt := in.Int(); in.More() && in.Err() == nil; {
		items = append(items, command.Item{Key: in.Text(), Value: cart, N: in.Int(), M: soldAt, Shortfall: in.Int()})
	}
	return items, in.Err()
}
