package archive

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	logentry "github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// tell gives every range a reading of the ticks, and a peg unless that is zero.
func (s *source) tell(reading ticks.Reading, peg ticks.Peg) {
	s.pass()
	for _, m := range s.machines {
		h := s.header()
		h.Ticks, h.Peg = reading, peg
		s.commit(m, logentry.AppendWrites(nil, h, nil))
	}
}

// forget has the id window pass, so that every range forgets all its ids.
func (s *source) forget() {
	reading := ticks.Founding(time.Minute)
	s.tell(reading, ticks.Peg{Clock: 24 * time.Hour, Tick: reading.Now})
	reading.Now += ticks.Tick(time.Hour.Milliseconds())
	s.tell(reading, ticks.Peg{})
}

func (r *ranges) receiptsOf(cart string) (count int) {
	meta := r.owner(cart).Meta()
	must(r.t, r.env.Store.Range(meta.Range.ID).Scan(statedb.IDs, statedb.ReceiptBounds(cart), func(name, value []byte) bool {
		if meta.Remembers(name, value) {
			count++
		}
		return true
	}))
	return count
}

// A name gets a receipt, before the base or after it. It is tried again, while it is remembered or once it is not.
// The base has the name in the second of two ranges, which have merged by then.
func TestARestoreGivesNoCartTheReceiptsOfAnEarlierOne(t *testing.T) {
	lines := string(command.AppendLines(nil, command.Line{Key: "a", Quantity: 1}))
	reserve := command.Command{Op: command.CartReserve, N: 1, M: time.Hour.Milliseconds(), Value: lines}
	earlySale, release := command.Command{Op: command.CartCommit, N: 2}, command.Command{Op: command.CartRelease}
	otherSale := command.Command{Op: command.CartCommit, N: 3}
	histories := []struct {
		first, second []command.Command
		needsFormat   formats.Version // before which nothing shows the forgetting, and no cart rests on it
	}{
		{[]command.Command{earlySale, release}, []command.Command{reserve}, formats.V10},
		{[]command.Command{earlySale, release}, []command.Command{release}, formats.V10},
		{[]command.Command{earlySale}, []command.Command{reserve}, formats.V10},
		{[]command.Command{earlySale}, []command.Command{otherSale, reserve}, formats.V10},
		{[]command.Command{earlySale}, []command.Command{otherSale}, formats.V11},
	}
	for i, uses := range histories {
		for format := uses.needsFormat; format <= formats.Latest; format++ {
			for _, c := range []struct{ inBase, forgets bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
				s := newSourceOf(t, 0, format)
				s.admin(s.owner("b"), logentry.AdminCommand{Kind: logentry.Split, Key: "b", Child: keyspace.FirstRange + 1})
				send := func(commands []command.Command) {
					for _, c := range commands {
						s.pass()
						q := command.Request{Key: "cart", Commands: []command.Command{c}, Stamp: s.owner("cart").Meta().Ticks.Now}
						s.commit(s.owner("cart"), logentry.AppendWrites(nil, s.header(), []*command.Call{{Request: q}}))
					}
				}
				if s.pass(); !c.inBase {
					s.takeBase(s.pass)
				}
				if send(uses.first); c.inBase {
					s.takeBase(s.pass)
				}
				if s.merge(s.owner("a"), s.owner("cart")); c.forgets {
					s.forget()
				}
				if remembered := s.receiptsOf("cart"); (remembered == 0) != c.forgets {
					t.Fatalf("case %d, %+v: the first use has %d receipts", i, c, remembered)
				}
				send(uses.second)
				s.seal()

				restored := s.restore(time.Time{})
				if got, want := restored.receiptsOf("cart"), s.receiptsOf("cart"); got != want {
					t.Errorf("case %d, format %v, %+v: %d receipts are restored, and not %d", i, format, c, got, want)
				}
				// Unless the history says so, other keys must forget nothing: their clock may have parted from the cart's.
				forgotten := restored.owner("cart").Meta().Forgotten
				if forgotten > s.owner("cart").Meta().Forgotten || format < formats.V11 && forgotten != 0 {
					t.Errorf("case %d, format %v, %+v: ids are forgotten up to %v", i, format, c, forgotten)
				}
			}
		}
	}
}

func TestWhatAnIdleRangeHasForgottenIsNotRestored(t *testing.T) {
	s := newSource(t, 0)
	s.pass()
	q := command.Request{Key: "cart", Commands: []command.Command{{Op: command.CartCommit, N: 2}}, Stamp: s.owner("cart").Meta().Ticks.Now}
	s.commit(s.owner("cart"), logentry.AppendWrites(nil, s.header(), []*command.Call{{Request: q}}))
	s.takeBase(s.pass)
	s.pass()
	before := time.UnixMilli(s.header().WallMillis)
	s.pass()
	s.forget()
	s.seal()
	for to, want := range map[time.Time]int{before: 1, {}: 0} {
		if got := s.restore(to).receiptsOf("cart"); got != want {
			t.Errorf("a restore to %v has %d receipts, and not %d", to, got, want)
		}
	}
}
