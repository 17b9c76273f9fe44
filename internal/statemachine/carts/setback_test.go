package carts_test

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// This file sets the ranges of a cart back to each earlier moment of each short history, as a recovery may.

const stock = 1000

// shop is a record and two keys, in three ranges. A copy of it shares nothing that is ever changed.
type shop struct {
	record   string
	receipts map[int64]receipt
	shelves  [keys]carts.Shelf
	now      command.LogicalTime
	format   formats.Version
}

type receipt struct {
	digest carts.Digest
	writes string
}

// order is a caller's command.
type order struct {
	op      command.Op
	version int64
	lines   quantities
}

func newShop(format formats.Version) (s shop) {
	for k := range s.shelves {
		s.shelves[k].Row = rules.Row{Kind: rules.Stock, Count: stock}
	}
	s.now, s.format = 1, format
	return s
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *shop) load() *carts.Record {
	r := new(carts.Record)
	return must(r, r.Decode("cart", s.record))
}

func (s *shop) counts() (counts [keys][2]int64) {
	for k, shelf := range s.shelves {
		counts[k] = [2]int64{stock - shelf.Row.Count, shelf.Row.Held}
	}
	return counts
}

// run is a shop at work.
type run struct {
	shop
	lostAfter command.LogicalTime // of the record's range
	recovery  keyspace.Generation // likewise
	moments   *[]shop             // gains the state after each entry, unless it is nil
}

func (s *run) pass() {
	if s.moments != nil {
		*s.moments = append(*s.moments, s.shop)
	}
}

func (s *run) change(apply func(*carts.Record, carts.Moment)) {
	r := s.load()
	s.now++
	at := carts.Moment{Time: s.now, Format: s.format}
	if s.format == formats.V10 {
		r.MayHaveLost(s.lostAfter)
	} else if r.Step <= s.lostAfter && s.lostAfter != 0 {
		r.Distrust(carts.Doubt{After: s.lostAfter, Recovery: s.recovery}, at)
	}
	apply(r, at)
	if s.record = ""; !r.Void() {
		s.record = string(r.Append(nil, "cart", formats.V11))
	}
	s.pass()
}

func (s *run) deliver(key, write string) carts.Reply {
	shelf := &s.shelves[key[0]-'a']
	reply := shelf.Take(must(carts.DecodeWrite(write)))
	shelf.HoldTaken = false
	return reply
}

func (s *run) drive() {
	if s.format > formats.V10 && s.lostAfter != 0 { // a leader's survey has each record begin its check
		s.change(func(*carts.Record, carts.Moment) {})
	}
	for r := s.load(); !r.Settled(); r = s.load() {
		note := carts.Note{Step: r.Step}
		for i, it := range r.Items {
			if it.Owed {
				note.Add(i, s.deliver(it.Key, string(r.WriteTo(i).Append(nil))))
			}
		}
		s.change(func(r *carts.Record, at carts.Moment) { r.Take(&note, at) })
	}
}

// send runs some orders to their ends, and returns the last one's answer.
func (s *run) send(orders ...order) (code command.Code) {
	s.drive()
	for _, o := range orders {
		q, result, verdict := request(o.op, o.version, o.lines), command.Result{}, carts.Answered
		s.change(func(r *carts.Record, at carts.Moment) {
			if o.op == command.CartSell {
				q.Sale = s.receipts[o.version].digest
			}
			if result, verdict = r.Run(&q, at); verdict == carts.Accepted && o.op == command.CartSell {
				receipts := map[int64]receipt{o.version: {q.Digest, string(r.AppendPartSale(nil))}}
				maps.Copy(receipts, s.receipts)
				s.receipts = receipts
			}
		})
		if s.drive(); verdict == carts.Accepted {
			result = s.load().Outcome(o.op)
		}
		code = result.Code
	}
	return code
}

// mend does to both lines what package cartaudit does to one that differs.
func (s *run) mend() {
	s.drive()
	for _, key := range keyNames {
		for _, version := range slices.Sorted(maps.Keys(s.receipts)) {
			in := wire.ReadString(s.receipts[version].writes)
			for _, sale := range must(carts.ListPartSale(nil, "", key, &in)) {
				s.deliver(key, sale.Value)
			}
		}
		s.change(func(r *carts.Record, at carts.Moment) { r.Mend(key, at) })
		s.drive()
	}
}

// setBack returns the shop with the record's range and key a as they once were. Key b loses nothing,
// and has had the time to forget an empty line.
func (s shop) setBack(record, key *shop) run {
	after := run{shop: s, recovery: 1}
	if record != nil {
		after.record, after.receipts, after.lostAfter = record.record, record.receipts, record.now
	}
	if a := &after.shelves[0]; key != nil {
		*a = key.shelves[0]
		a.FloorIsHeld, a.ListsSince = true, 1
	}
	if b := &after.shelves[1]; b.Line.Held == 0 {
		b.Line, b.Floor = carts.Line{}, s.now+1
	}
	return after
}

// eachHistory visits every sound history that goes on from one, which has left the cart holding so much.
func eachHistory(history []order, held quantities, more int, visit func([]order)) {
	if len(history) > 0 {
		visit(history)
	}
	if more == 0 {
		return
	}
	version := int64(len(history))
	then := func(o order) []order { return append(slices.Clip(history), o) }
	for _, lines := range []quantities{{2, 2}, {5, 2}, {4, 5}} {
		eachHistory(then(order{command.CartReserve, version + 1, lines}), lines, more-1, visit)
	}
	for _, lines := range []quantities{{1, 1}, {2, 0}, {0, 2}} {
		if left := (quantities{held[0] - lines[0], held[1] - lines[1]}); min(left[0], left[1]) >= 0 {
			eachHistory(then(order{command.CartSell, version + 1, lines}), left, more-1, visit)
			visit(then(order{command.CartCommit, version, lines}))
		}
	}
	if version == 0 {
		visit(then(order{command.StockAdjust, 0, quantities{-2, 2}}))
		visit(then(order{command.StockAdjust, 0, quantities{2, -2}}))
	} else {
		visit(then(order{op: command.CartCommit, version: version}))
		visit(then(order{op: command.CartRelease}))
	}
}

func momentOrNil(moments []shop, i int) *shop {
	if i == len(moments) {
		return nil
	}
	return &moments[i]
}
