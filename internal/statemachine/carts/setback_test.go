package carts_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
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

func newShop() (s shop) {
	for k := range s.shelves {
		s.shelves[k].Row = rules.Row{Kind: rules.Stock, Count: stock}
	}
	s.now = 1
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
	return must(r, r.Decode(s.record))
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
	moments   *[]shop             // gains the state after each entry, unless it is nil
}

func (s *run) pass() {
	if s.moments != nil {
		*s.moments = append(*s.moments, s.shop)
	}
}

func (s *run) change(apply func(*carts.Record, carts.Moment)) {
	r := s.load()
	r.MayHaveLost(s.lostAfter)
	s.now++
	apply(r, carts.Moment{Time: s.now, Format: formats.V10})
	if s.record = ""; !r.Void() {
		s.record = string(r.Append(nil))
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
	after := run{shop: s}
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

// If the record has lost anything, the caller repeats all that it had sent. Then it goes on with the rest of its history.
// The mend comes before that, or only after. Each key must end as if nothing had been lost.
func TestARecoveryNeitherLosesNorDoublesASale(t *testing.T) {
	eachHistory(nil, quantities{}, 4, func(history []order) {
		whole, moments := run{shop: newShop()}, []shop{newShop()}
		whole.send(history...)
		before := run{shop: newShop(), moments: &moments}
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

func momentOrNil(moments []shop, i int) *shop {
	if i == len(moments) {
		return nil
	}
	return &moments[i]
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
		before := run{shop: newShop()}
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
		moments := []shop{newShop()}
		before := run{shop: newShop(), moments: &moments}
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
