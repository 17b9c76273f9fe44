package carts_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// This file recovers a record from a log whose tail is not known to be committed. The tail is one more order: the one
// that the lost majority took too, or another. A leader that has slept dates it after everything that the majority did.

// fork is a history, and the survivor of its record's range.
type fork struct {
	name      string
	committed shop // as far as the survivor knows its log to be
	survivor  shop
	real      run // as the majority left it
	key       *shop
	// mostSold is what the callers have asked each key to sell, on either side of the fork.
	mostSold [keys]int64
	last     order // that the majority has taken
	// lostNothing says that the tail is a sale which the keys have made, and that the majority had only its note besides.
	lostNothing bool
}

// accept has the record take an order, of which no key hears.
func (s *run) accept(o order) {
	s.change(func(r *carts.Record, at carts.Moment) {
		q := request(o.op, o.version, o.lines)
		if _, verdict := r.Run(&q, at); verdict == carts.Accepted && o.op == command.CartSell {
			receipts := map[int64]receipt{o.version: {q.Digest, string(r.AppendPartSale(nil))}}
			maps.Copy(receipts, s.receipts)
			s.receipts = receipts
		}
	})
}

// eachFork visits each short history with each tail after each of its orders, and with key a back at each earlier
// moment.
func eachFork(format formats.Version, visit func(fork)) {
	eachHistory(nil, quantities{}, 3, func(history []order) {
		moments := []shop{newShop(format)}
		real, before := run{shop: newShop(format), moments: &moments}, []shop{}
		for _, o := range history {
			before = append(before, real.shop)
			real.now += 10 // so that a fork has times of its own
			real.send(o)
		}
		real.moments = nil
		for place, committed := range before {
			tails := []order{history[place], {op: command.CartRelease}, {op: command.CartCommit, version: int64(place)}}
			for i, tail := range tails {
				const forkedAtOnce, notForked, forkedOnWaking = 0, 10, 1000
				for _, delay := range []command.LogicalTime{forkedAtOnce, notForked, forkedOnWaking} {
					if delay == notForked && i > 0 {
						continue
					}
					survivor := run{shop: committed}
					survivor.now += delay
					survivor.accept(tail)
					f := fork{committed: committed, survivor: survivor.shop, real: real, last: history[len(history)-1]}
					survivor.drive()
					for k := range keys {
						f.mostSold[k] = max(magnitude(real.counts()[k][0]), magnitude(survivor.counts()[k][0]))
						if i > 0 { // its caller has ended the cart both ways, and may yet end it the second way
							f.mostSold[k] += magnitude(real.counts()[k][0] - committed.counts()[k][0])
						}
					}
					for k := range len(moments) + 1 {
						f.key = momentOrNil(moments, k)
						isSale := tail.op == command.CartCommit || tail.op == command.CartSell
						f.lostNothing = isSale && delay == notForked && place == len(history)-1 && f.key == nil
						f.name = fmt.Sprintf("%v, with %v after %d orders and a delay of %d, and key a back at %d",
							history, tail, place, delay, k)
						visit(f)
					}
				}
			}
		}
	})
}

func magnitude(n int64) int64 { return max(n, -n) }

// recover goes on from the survivor. If it trusts the tail, it dates its gap after that.
func (f *fork) recover(trustsTail bool) run {
	s := f.real.setBack(&f.survivor, f.key)
	if s.now = max(s.now, f.survivor.now); trustsTail {
		return s
	}
	s.lostAfter = 0
	s.change(func(r *carts.Record, at carts.Moment) {
		var sales []command.LogicalTime
		if r.SoldAt > f.committed.now {
			sales = append(sales, r.SoldAt)
		}
		r.DistrustTail(carts.Doubt{After: f.committed.now, Recovery: s.recovery}, sales, at)
	})
	s.lostAfter = f.committed.now
	return s
}

// salesOf returns the writes of all the sales that the record has kept for a key.
func (s *run) salesOf(key string) (sales []command.Item) {
	for _, version := range slices.Sorted(maps.Keys(s.receipts)) {
		in := wire.ReadString(s.receipts[version].writes)
		sales = must(carts.ListPartSale(sales, "", key, &in))
	}
	return s.load().ListLastSale(sales, key)
}

// auditAndMend mends each of some keys, if package cartaudit would find that it differs.
func (s *run) auditAndMend(someKeys ...string) {
	for _, key := range someKeys {
		s.drive()
		r, shelf := s.load(), &s.shelves[key[0]-'a']
		if r.State == command.NoCart {
			r.Distrust(carts.Doubt{After: s.lostAfter, Recovery: s.recovery}, carts.Moment{Format: s.format})
		}
		sales := slices.DeleteFunc(s.salesOf(key), func(sale command.Item) bool {
			return r.Disowns(command.LogicalTime(sale.M))
		})
		isUnsold := slices.ContainsFunc(sales, func(sale command.Item) bool {
			return !shelf.MayHaveSold(command.LogicalTime(sale.M))
		})
		if !isUnsold && shelf.Line.Held == r.Held(key) && r.KnowledgeOf(shelf.LastSale()) != carts.LacksSale {
			continue
		}
		for _, sale := range sales {
			s.deliver(key, must(r.LateCopy(sale.Value)))
		}
		s.change(func(r *carts.Record, at carts.Moment) { r.Mend(key, at) })
		s.drive()
	}
}

// judge says what is wrong once the caller has repeated its last order, in the midst of a mend that is begun again.
func (f *fork) judge(s run, mendedFirst []string) string {
	s.auditAndMend(mendedFirst...)
	if f.last.op != command.CartSell || len(mendedFirst) == keys { // a part sale waits for the mend
		s.send(f.last)
	}
	s.auditAndMend(keyNames[:]...)
	r, got := s.load(), s.counts()
	for k, key := range keyNames {
		var recorded int64
		for _, sale := range s.salesOf(key) {
			recorded += must(carts.DecodeWrite(sale.Value)).Sell
		}
		switch {
		case magnitude(got[k][0]) > f.mostSold[k]:
			return fmt.Sprintf("a key has sold twice: they have %v", got)
		case got[k][1] != r.Held(key), !r.Lost && got[k][0] != recorded:
			return fmt.Sprintf("the cart is neither whole nor lost: its keys have %v, and it is %+v", got, r)
		case r.Lost && f.lostNothing && s.format >= formats.V12:
			return "a cart that lost nothing is lost"
		}
	}
	return ""
}

func TestAfterAForkEveryCartIsWholeOrLost(t *testing.T) {
	for _, format := range []formats.Version{formats.V11, formats.V12} {
		runs, wrongIfTrusted := 0, 0
		eachFork(format, func(f fork) {
			for mended := range keys + 1 {
				if wrong := f.judge(f.recover(false), keyNames[:mended]); wrong != "" {
					t.Fatalf("format %v: %s, and %d keys mended first: %s", format, f.name, mended, wrong)
				}
				if runs++; f.judge(f.recover(true), keyNames[:mended]) != "" {
					wrongIfTrusted++
				}
			}
		})
		t.Logf("format %v: of %d runs, %d go wrong if the tail is trusted", format, runs, wrongIfTrusted)
		if wrongIfTrusted == 0 {
			t.Error("the model cannot tell that a tail must not be trusted")
		}
	}
}

func TestACartThatLosesNothingOutlivesAnyNumberOfRecoveries(t *testing.T) {
	s := run{shop: newShop(formats.V12)}
	s.send(order{command.CartReserve, 1, quantities{9, 9}})
	for recovery := range keyspace.Generation(6) {
		s = s.setBack(&s.shop, nil)
		s.recovery = recovery + 1
		lines := quantities{1, 0}
		if recovery == 1 { // key b keeps the label of this recovery
			lines = quantities{1, 1}
		}
		if code := s.send(order{command.CartSell, int64(recovery) + 2, lines}); code != command.OK {
			t.Fatalf("the part sale after recovery %d got %v", recovery+1, code)
		}
	}
	survivor := s.shop
	s.send(order{command.CartSell, 8, quantities{0, 1}})
	s = s.setBack(&survivor, nil)
	if s.recovery = 7; s.send(order{command.CartSell, 8, quantities{0, 1}}) != command.Lost {
		t.Errorf("a sale that was lost at last is made again: %v", s.counts())
	}
}

func TestASecondRecoveryBeforeTheFirstCheckLeavesNothingThatCannotBeMended(t *testing.T) {
	eachFork(formats.V12, func(f fork) {
		first := f.recover(false)
		second := first.setBack(&first.shop, &first.shop)
		if second.recovery++; second.record == "" { // an unknown name is in doubt since the range's first gap
			second.lostAfter = first.lostAfter
		}
		if wrong := f.judge(second, keyNames[:]); wrong != "" {
			t.Fatalf("%s: %s", f.name, wrong)
		}
		second.auditAndMend(keyNames[:]...)
		for _, sale := range second.salesOf("a") {
			if soldAt := command.LogicalTime(sale.M); !second.load().Disowns(soldAt) && !second.shelves[0].MayHaveSold(soldAt) {
				t.Fatalf("%s: an audit would find the sale of time %d unmade for ever", f.name, soldAt)
			}
		}
	})
}
