package carts

import (
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file is the two reads by which package cartaudit compares records with lines.
//
// A CartList goes on from the request's key up to End, and its Value is a Cursor's Name. Each of its Items has a stock
// key, a cart's name as its Value, and a quantity. It is a line if Stock is set, and otherwise what a record
// says of one. If there is More, the result's Value is the next Cursor. If the range has lately been recovered, and
// can still tell which sales it has missed, the result's N is the earliest time at which one may have been decided.
//
// A CartList with such an N lists instead the finished records' sales since then, and the part sales. An item's M is
// the SoldAt. If the list is of one cart, and has a key in Expect, it has all that cart's sales of that key instead, each
// with its Write as its Value, and with the N for a CartLine. Otherwise it also has the last sale that each key remembers of each cart, with Stock
// set and its Recovery in N. Either kind of list has a LostItem for each record that
// ShowsLostWrites. A list of lines whose ID is ListsAwaited also has an AwaitedItem for each record that a mend must
// await.
//
// A CartPeek with an ID reads that cart's line on the request's key, and N is such a SoldAt, or zero. Otherwise it reads
// what the request's cart says of the key in Value, and with an N it is Unsettled only if it still owes that sale.
// With a LastSale in Expect, it says whether the record lacks that. The answer is a Glimpse.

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

// LostItem returns the item of a CartList that names a cart which is Lost.
func LostItem(cart string) command.Item { return command.Item{Key: cart, Value: cart, Shortfall: 1} }

// IsLostItem reports whether LostItem made an item.
func IsLostItem(it *command.Item) bool { return it.Shortfall == 1 }

// ListsAwaited is the ID of a CartList that asks for AwaitedItems. An earlier release ignores it.
const ListsAwaited = "awaited"

// AwaitedItem returns the item of a CartList that names a record for which IsAwaitedByMend holds.
func AwaitedItem(cart string) command.Item { return command.Item{Key: cart, Value: cart, Shortfall: 2} }

// IsAwaitedItem reports whether AwaitedItem made an item.
func IsAwaitedItem(it *command.Item) bool { return it.Shortfall == 2 }

// IsAwaitedByMend reports whether the record may yet change a count, or turn out to be lost, without any further
// command.
func (r *Record) IsAwaitedByMend() bool {
	owesSale := slices.ContainsFunc(r.Items, func(it Item) bool { return it.Sell != 0 })
	hasUnlistedSale := r.UndatedFrom != "" // its last sale is listed once it lies among the ids
	return hasUnlistedSale || !r.Settled() && (r.Checking || r.Adjustment || r.State.Ended() || owesSale)
}

// LateCopy returns one of the record's sales, as a CartList of one cart has it, for a mend to send again. The copy
// carries the record's present doubt, so that a key which has made the same sale at another time does not make it
// again.
func (r *Record) LateCopy(encoded string) (string, error) {
	w, err := DecodeWrite(encoded)
	if r.Doubt != (Doubt{}) {
		w.Doubt, w.IsFirstSale, w.LostAfter = r.Doubt, false, 0
	}
	return string(w.Append(nil)), err
}

// Append encodes s.
func (s LastSale) Append(b []byte) []byte { return wire.Uint(wire.Int(b, s.At), s.Recovery) }

// DecodeLastSale decodes a LastSale.
func DecodeLastSale(data string) (LastSale, error) {
	in := wire.ReadString(data)
	return LastSale{readTime(&in), keyspace.Generation(in.Uint())}, in.Err()
}

// Knowledge is what a record knows of a sale that one of its keys remembers.
type Knowledge uint8

const (
	// NoLossKnown means that the record has the sale, or has been forgotten in the ordinary way.
	NoLossKnown Knowledge = iota
	// LacksSale means that the record has lost the sale, and will be Lost once it writes to that key.
	LacksSale
	// CannotMend means that the cart is Lost, or that its record has lost the sale and is of format 10.
	CannotMend
)

// KnowledgeOf returns what the record knows of a key's last sale.
func (r *Record) KnowledgeOf(sale LastSale) Knowledge {
	switch {
	case r.Lost, r.LostAfter != 0 && max(r.LostAfter, r.SoldAt) < sale.At:
		return CannotMend
	case r.Doubt.lacks(sale):
		return LacksSale
	}
	return NoLossKnown
}

// Glimpse is one side's word on what a cart holds of a key.
type Glimpse struct {
	Held int64
	// Unsold says that a line has not made the sale that it was asked about.
	Unsold bool
	// SoldAt is the time of the cart's last sale that a line's key remembers. Of a record, it is the time after which
	// that may have lost sales, or zero.
	SoldAt command.LogicalTime
	// WrittenAt is the Time of a line that holds anything. An earlier release leaves it zero.
	WrittenAt command.LogicalTime
	// These are of a record. While it is settled and stays at one step, none of its lines may change.
	// Asked about a sale, it is Unsettled if a key may rightly lack that: the record still owes it, or Disowns it.
	// Of a line, Step is the logical time at which it was read.
	Step      command.LogicalTime
	Unsettled bool
	Knowledge Knowledge // of the sale that it was asked about
}

// Result returns g as the answer to a CartPeek.
func (g Glimpse) Result() command.Result {
	res := command.Result{N: g.Held, Held: int64(g.Step), Found: g.Unsettled, More: g.Unsold, Shortfall: int64(g.SoldAt)}
	if g.Knowledge != NoLossKnown {
		res.Value = string([]byte{byte(g.Knowledge)})
	}
	if g.WrittenAt != 0 {
		res.Items = []command.Item{{M: int64(g.WrittenAt)}}
	}
	return res
}

// GlimpseOf undoes Glimpse.Result.
func GlimpseOf(res *command.Result) Glimpse {
	g := Glimpse{
		Held: res.N, Step: command.LogicalTime(res.Held), Unsettled: res.Found, Unsold: res.More,
		SoldAt: command.LogicalTime(res.Shortfall),
	}
	if res.Value != "" {
		g.Knowledge = Knowledge(res.Value[0])
	}
	if len(res.Items) > 0 {
		g.WrittenAt = command.LogicalTime(res.Items[0].M)
	}
	return g
}

// Glimpse returns the record's word on a key, and on the sale of some time, if that is not zero.
func (r *Record) Glimpse(key string, soldAt command.LogicalTime) Glimpse {
	g := Glimpse{Held: r.Held(key), Step: r.Step, Unsettled: !r.Settled()}
	if i, found := r.find(key); soldAt != 0 {
		g.Unsettled = g.Unsettled && found && r.WriteTo(i).SoldAt == soldAt || r.Disowns(soldAt)
	}
	if r.LostAfter != 0 {
		g.SoldAt = max(r.LostAfter, r.SoldAt)
	}
	return g
}

// OwesSale reports whether the record has yet to hear that a key has made the sale of some time.
func (r *Record) OwesSale(key string, soldAt command.LogicalTime) bool {
	i, found := r.find(key)
	return found && r.Items[i].Owed && r.WriteTo(i).SoldAt == soldAt
}

// ListLastSale appends the item of a CartList for what a finished record's commit or adjustment has sold of a key.
func (r *Record) ListLastSale(items []command.Item, key string) []command.Item {
	if i, found := r.find(key); found && r.Items[i].Sell != 0 {
		items = append(items, command.Item{Key: key, Value: string(r.WriteTo(i).Append(nil)), M: int64(r.SoldAt)})
	}
	return items
}

// AppendPartSale encodes the writes of the part sale that r has just decided, for its receipt.
func (r *Record) AppendPartSale(b []byte) []byte {
	var write []byte
	for i, it := range r.Items {
		if it.Sell != 0 {
			write = r.WriteTo(i).Append(write[:0])
			b = wire.Bytes(wire.Bytes(b, it.Key), write)
		}
	}
	return b
}

// ListPartSale appends the items of a CartList, whose Expect is ofKey, for what AppendPartSale wrote.
// A receipt of format 9 has none. The items share no memory with the receipt, of which one key's are a small part.
func ListPartSale(items []command.Item, cart, ofKey string, in *wire.Reader) ([]command.Item, error) {
	for in.More() && in.Err() == nil {
		key, encoded := in.Text(), in.Text()
		if ofKey != "" && ofKey != key {
			continue
		}
		switch write, err := DecodeWrite(encoded); {
		case err != nil:
			return items, err
		case ofKey == "":
			items = append(items, command.Item{Key: strings.Clone(key), Value: cart, M: int64(write.SoldAt)})
		default:
			items = append(items, command.Item{Key: ofKey, Value: strings.Clone(encoded), M: int64(write.SoldAt)})
		}
	}
	return items, in.Err()
}
