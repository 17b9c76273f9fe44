package carts_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// setback is a sound history of which a recovery has lost some writes.
type setback struct {
	run
	name    string
	history []order
	sent    int  // how many of its orders had been sent
	kept    bool // the record has lost nothing
	whole   shop // as the history leaves it without a loss
}

// eachSetback sets the record and key a back to each of their earlier moments, after each order of each short history.
func eachSetback(t *testing.T, visit func(setback)) {
	eachHistory(nil, quantities{}, 4, func(history []order) {
		whole, moments := run{shop: newShop(formats.V11)}, []shop{newShop(formats.V11)}
		whole.send(history...)
		before := run{shop: newShop(formats.V11), moments: &moments}
		for place, o := range history {
			if code := before.send(o); code != command.OK {
				t.Fatalf("%v: order %d got %v", history, place, code)
			}
			for r := range len(moments) + 1 {
				for k := range len(moments) + 1 {
					visit(setback{
						run:     before.setBack(momentOrNil(moments, r), momentOrNil(moments, k)),
						name:    fmt.Sprintf("%v, after order %d, with the record back at %d and key a at %d", history, place, r, k),
						history: history, sent: place + 1, kept: r >= len(moments)-1, whole: whole.shop,
					})
				}
			}
		}
	})
}

// judge sends orders until one is told that the cart is lost, mends, and says what is wrong with the outcome.
// No key may ever have sold more than the history does, or less than it had. Without that error, all must be exact.
func (s *setback) judge(orders []order) (code command.Code, wrong string) {
	before := s.counts()
	for _, o := range orders {
		if code = s.send(o); code == command.Lost {
			if repeat := s.send(o); repeat != code && o.op != command.CartSell {
				return code, fmt.Sprintf("the repeat of a lost %v got %v", o, repeat)
			}
			break
		}
	}
	s.mend()
	got, want := s.counts(), s.whole.counts()
	for k := range keys {
		if sold := got[k][0]; max(sold, -sold) > max(want[k][0], -want[k][0]) || max(sold, -sold) < max(before[k][0], -before[k][0]) {
			return code, fmt.Sprintf("the keys went from %v to %v, where the history makes %v", before, got, want)
		}
	}
	switch r := s.load(); {
	case r.Lost && (got[0][1] != 0 || got[1][1] != 0):
		return code, fmt.Sprintf("a lost cart holds %v", got)
	case code != command.Lost && !r.Lost && got != want:
		return code, fmt.Sprintf("nobody is told of a loss, and the keys have %v, not %v", got, want)
	}
	return code, ""
}

func TestARepeatAfterARecoveryIsExactOrIsToldThatItsCartIsLost(t *testing.T) {
	exact, lost := 0, 0
	eachSetback(t, func(s setback) {
		rest := s.history
		if s.kept {
			rest = rest[s.sent:]
		}
		for _, mendsFirst := range []bool{true, false} {
			s := s
			if mendsFirst {
				s.mend()
			}
			code, wrong := s.judge(rest)
			if wrong != "" {
				t.Fatalf("%s, mended first: %t: %s", s.name, mendsFirst, wrong)
			}
			if code == command.Lost {
				lost++
			} else {
				exact++
			}
			if s.lostAfter == 0 && s.load().Lost {
				t.Fatalf("%s: a record that has no cause for doubt is lost", s.name)
			}
		}
	})
	if t.Logf("%d were exact, and %d lost", exact, lost); exact == 0 || lost == 0 {
		t.Error("one of the two outcomes never came about")
	}
}

// A caller that was told UNKNOWN repeats only its last command. It must not hear that a sale which was made was not.
func TestTheRetryOfALostSaleIsNeverDenied(t *testing.T) {
	eachSetback(t, func(s setback) {
		last := s.history[s.sent-1]
		if s.sent < len(s.history) || last.op != command.CartCommit && last.op != command.CartSell {
			return
		}
		before := s.counts()
		code := s.send(last)
		s.mend()
		after, want := s.counts(), s.whole.counts()
		if code != command.OK && code != command.Lost || after[0][0] > want[0][0] || after[1][0] > want[1][0] {
			t.Fatalf("%s: it got %v, and the keys went from %v to %v, where the history makes %v", s.name, code, before, after, want)
		}
	})
}

// An operator may take longer than the id window to decide on a recovery.
func TestALostSaleShowsWhenItsKeyHasForgottenIt(t *testing.T) {
	reserve := order{command.CartReserve, 1, quantities{5, 5}}
	for _, sale := range []order{{command.CartSell, 2, quantities{0, 2}}, {op: command.CartCommit, version: 1}} {
		before := run{shop: newShop(formats.V11)}
		before.send(reserve)
		survivor := before.shop
		before.send(sale)
		after := before.setBack(&survivor, &survivor)
		after.shelves[1].Sales = nil
		if code := after.send(order{op: command.CartCommit, version: 1}); code != command.Lost || after.counts()[1][0] != before.counts()[1][0] {
			t.Errorf("after %v, a commit got %v, and left %v", sale, code, after.counts())
		}
	}
}

func TestACartThatHasLostNoSaleGoesOnAsBefore(t *testing.T) {
	orders := []order{
		{command.CartReserve, 1, quantities{2, 2}}, {command.CartSell, 2, quantities{2, 1}},
		{command.CartReserve, 3, quantities{4, 1}}, {command.CartSell, 4, quantities{1, 1}}, {op: command.CartCommit, version: 4},
	}
	for sent := range orders {
		before := run{shop: newShop(formats.V11)}
		before.send(orders[:sent]...)
		after := before.setBack(&before.shop, nil)
		for _, o := range orders[sent:] {
			if code := after.send(o); code != command.OK {
				t.Fatalf("with a recovery after %d orders, %v got %v", sent, o, code)
			}
		}
		if after.counts() != [keys][2]int64{{6}, {2}} {
			t.Errorf("with a recovery after %d orders, the keys have %v", sent, after.counts())
		}
	}
}

func TestASecondRecoveryShowsTheSalesThatWereMadeSinceTheFirst(t *testing.T) {
	cart := []order{{command.CartReserve, 1, quantities{2, 2}}, {op: command.CartCommit, version: 1}}
	unused := newShop(formats.V11)
	first := unused.setBack(&unused, nil)
	first.send(cart...)
	second := first.setBack(&unused, nil) // to the very state from which the first went on
	second.recovery++
	if code := second.send(cart...); code != command.Lost || second.counts() != first.counts() {
		t.Errorf("the rerun got %v, and left %v", code, second.counts())
	}
}

func TestNothingCutsInOnACheck(t *testing.T) {
	before := run{shop: newShop(formats.V11)}
	before.send(order{command.CartReserve, 1, quantities{2, 2}})
	r, at := before.load(), carts.Moment{Clock: 1 << 60, Time: before.now + 1, Format: formats.V11}
	r.Distrust(carts.Doubt{After: before.now, Recovery: 1}, at)
	checking, release := slices.Clone(r.Append(nil, "cart", formats.V11)), request(command.CartRelease, 0, quantities{})
	r.Expire(at)
	r.Mend("a", at)
	if _, verdict := r.Run(&release, at); verdict != carts.Blocked || !slices.Equal(r.Append(nil, "cart", formats.V11), checking) {
		t.Errorf("the record became %+v", r)
	}
}

func TestARecordThatGoesBackToFormat10SellsNoKeyTwice(t *testing.T) {
	before := run{shop: newShop(formats.V10)}
	before.send(order{command.CartReserve, 1, quantities{2, 2}})
	survivor, commit := before.shop, order{op: command.CartCommit, version: 1}
	before.format = formats.V11
	before.send(commit)
	after := before.setBack(&survivor, nil)
	for k := range after.shelves {
		stored := wire.Read(after.shelves[k].Sales.AppendTimes(nil))
		after.shelves[k].Sales = carts.ReadTimesOfSales(&stored)
	}
	after.format = formats.V10
	if after.send(commit); after.counts() != before.counts() {
		t.Errorf("the keys have %v", after.counts())
	}
}
