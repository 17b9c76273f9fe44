package apply

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// listCarts answers a CartList.
func (m *Machine) listCarts(start string, c *command.Command) (result command.Result, _ error) {
	// A page ends after the pair that reaches either of these. The largest record then still fits in MaxListBytes.
	const maxPairs, fullBytes = 1024, carts.MaxListBytes / 4
	span, beyond := m.clip(keyspace.Span{Start: start, End: c.End})
	bounds, next := statedb.Carts.Bounds(span), carts.Cursor{Key: span.End}
	bounds.Lower = []byte(max(string(bounds.Lower), c.Value))
	var malformed error
	pairs, bytes := 0, 0
	since, isOfOneCart := command.LogicalTime(c.N), c.Expect != ""
	visit := func(name, value []byte) bool {
		if pairs++; pairs > maxPairs || bytes >= fullBytes {
			key, _ := statedb.SplitName(name)
			next, beyond = carts.Cursor{Key: strings.Clone(key), Name: string(name)}, true
			return false
		}
		before := len(result.Items)
		if since == 0 {
			result.Items, malformed = m.appendListed(result.Items, name, value, c)
		} else {
			result.Items, malformed = m.appendSales(result.Items, name, value, c)
		}
		for i := before; i < len(result.Items); i++ {
			bytes += result.Items[i].Size()
		}
		if isOfOneCart { // whose items are a small part of what it reads
			bytes += len(value)
		}
		return malformed == nil
	}
	var err error
	switch {
	case since == 0:
		err = m.trees.Scan(statedb.Carts, bounds, visit)
	case isOfOneCart:
		if err = m.trees.Scan(statedb.IDs, bounds, visit); err == nil {
			result.Items, err = m.lateCopies(start, result.Items)
		}
	default:
		err = m.trees.ScanSince(bounds, m.clockBefore(since), visit)
	}
	if result.N = int64(m.mayLackSalesSince()); beyond {
		result.More, result.Value = true, string(next.Append(nil))
	}
	return result, errors.Join(err, malformed)
}

// lateCopies makes a cart's listed sales ready to be sent again. It sets the N of those that its record does not owe.
func (m *Machine) lateCopies(cart string, sales []command.Item) ([]command.Item, error) {
	r, err := m.loadCart(cart)
	if err != nil {
		return nil, err
	}
	sales = slices.DeleteFunc(sales, func(sale command.Item) bool {
		soldAt := command.LogicalTime(sale.M)
		return r.Disowns(soldAt) || r.Checking && r.OwesSale(sale.Key, soldAt) // a check must be the first to put its sale
	})
	for i := 0; i < len(sales) && err == nil; i++ {
		sale := &sales[i]
		if sale.Value, err = r.LateCopy(sale.Value); !r.OwesSale(sale.Key, command.LogicalTime(sale.M)) {
			sale.N = command.SaleIsLate
		}
	}
	return sales, err
}

// appendListed appends the items of a CartList for one pair of the tree of carts.
func (m *Machine) appendListed(items []command.Item, name, value []byte, c *command.Command) ([]command.Item, error) {
	key, cart := statedb.SplitName([]byte(string(name)))
	timestamp, encoded := statedb.SplitTimestamp(value)
	if statedb.IsLineName(name) && timestamp == statedb.Forever {
		line, err := carts.DecodeLine(encoded)
		return append(items, command.Item{Key: key, Value: cart, N: line.Held, Stock: true}), err
	}
	if !statedb.IsCartName(name) {
		return items, nil
	}
	var r carts.Record
	if err := r.Decode(key, string(encoded)); err != nil {
		return items, err
	}
	if r.ShowsLostWrites() {
		items = append(items, carts.LostItem(key))
	}
	if c.ID == carts.ListsAwaited && (r.IsAwaitedByMend() || needsCheck(&m.meta, key, &r)) {
		items = append(items, carts.AwaitedItem(key))
	}
	for _, it := range r.Items {
		if !r.Embedded {
			items = append(items, command.Item{Key: it.Key, Value: key, N: it.Held})
		}
	}
	return items, nil
}

// clockBefore returns a time that the range's clock had passed at a logical time, with a wide margin.
func (m *Machine) clockBefore(at command.LogicalTime) time.Duration {
	if mayHaveLeapt := len(m.meta.Sectors) > 0; mayHaveLeapt {
		return 0
	}
	return max(m.meta.Clock-2*max(m.meta.Logical-at, 0).Duration()-time.Hour, 0)
}

// appendSales appends the items of a CartList for one pair of the IDs, if that is a part sale, or else a finished record
// or a key's memo that has sold since a time.
func (m *Machine) appendSales(items []command.Item, name, value []byte, c *command.Command) ([]command.Item, error) {
	isOfAllCarts, since := c.Expect == "", command.LogicalTime(c.N)
	isListed := statedb.IsSaleName(name) || statedb.IsCartName(name) || isOfAllCarts && statedb.IsLineName(name)
	if !isListed || !m.meta.Remembers(name, value) {
		return items, nil
	}
	key, cart := statedb.SplitName([]byte(string(name)))
	_, encoded := dedup.Split(value)
	switch {
	case statedb.IsSaleName(name):
		receipt := wire.Read(encoded)
		receipt.Fixed() // the digest
		return carts.ListPartSale(items, key, c.Expect, &receipt)
	case statedb.IsCartName(name) && !isOfAllCarts:
		var r carts.Record
		if err := r.Decode(key, string(encoded)); err != nil {
			return items, err
		}
		return r.ListLastSale(items, c.Expect), nil
	case statedb.IsCartName(name):
		return appendFinished(items, key, string(encoded), since)
	}
	memo, err := decodeMemo(encoded)
	if soldAt := memo.sales.Latest(); soldAt >= since {
		items = append(items, command.Item{Key: key, Value: cart, N: int64(memo.soldUnder), M: int64(soldAt), Stock: true})
	}
	return items, err
}

func appendFinished(items []command.Item, cart, encoded string, since command.LogicalTime) ([]command.Item, error) {
	var r carts.Record
	if err := r.Decode(cart, encoded); err != nil {
		return items, err
	}
	if r.ShowsLostWrites() && r.Step >= since {
		items = append(items, carts.LostItem(cart))
	}
	for _, it := range r.Items {
		if it.Sell != 0 && r.SoldAt >= since && !r.Embedded {
			items = append(items, command.Item{Key: it.Key, Value: cart, M: int64(r.SoldAt)})
		}
	}
	return items, nil
}

// peekCart answers a CartPeek.
func (m *Machine) peekCart(key string, c *command.Command) (command.Result, error) {
	if c.ID != "" {
		return m.peekLine(key, c.ID, command.LogicalTime(c.N))
	}
	r, err := m.loadCart(key)
	if err != nil {
		return command.Result{}, err
	}
	glimpse := r.Glimpse(c.Value, command.LogicalTime(c.N))
	if r.Embedded { // an audit compares this with a stored line, and such a record has none
		glimpse.Held = 0
	}
	if sale, err := carts.DecodeLastSale(c.Expect); err == nil {
		glimpse.Knowledge = r.KnowledgeOf(sale)
	}
	return glimpse.Result(), nil
}

func (m *Machine) peekLine(key, cart string, soldAt command.LogicalTime) (command.Result, error) {
	line, err := m.line(key, cart)
	if err != nil {
		return command.Result{}, err
	}
	memo, err := m.memoOfLine(key, cart)
	shelf := carts.Shelf{Line: line, Floor: m.meta.Floor, Sales: memo.sales, ListsSince: m.listsSalesSince(key)}
	g := carts.Glimpse{Held: line.Held, SoldAt: memo.sales.Latest(), Unsold: !shelf.MayHaveSold(soldAt)}
	g.Step = m.meta.Logical
	if line.Held != 0 {
		g.WrittenAt = line.Time
	}
	return g.Result(), err
}
