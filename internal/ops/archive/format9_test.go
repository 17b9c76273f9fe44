package archive

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	logentry "github.com/larchkv/larch/internal/statemachine/entry"
)

func TestFormat9NeverRestoresAShorterIDWindowThanItHad(t *testing.T) {
	s := newSourceOf(t, 0, formats.V9)
	first := ticks.Founding(time.Minute)
	s.tell(first, ticks.Peg{})
	s.takeBase(s.pass)
	s.tell(first.WithWindow(72*time.Hour), ticks.Peg{})
	s.seal()
	moment, err := s.writer.archive.At(t.Context(), time.Time{})
	must(t, err)
	defer moment.Close()
	if window := moment.Backup(t.Context(), nil).Ticks.Window; window < 72*time.Hour || moment.Caveat == "" {
		t.Errorf("the restore has an id window of %v, and says %q", window, moment.Caveat)
	}
}

// An outage stops the one clock of a range, which is no reason to restore it as several.
func TestFormat9CutsNoRangeThatKeptOneClock(t *testing.T) {
	s := newSourceOf(t, 0, formats.V9)
	s.pass()
	s.takeBase(s.pass)
	for _, key := range []string{"a", "f", "c", "b", "e", "d"} {
		s.pass()
		s.trade(key, "hold")
	}
	s.seal()
	if restored := s.restore(time.Time{}); len(restored.machines) != 1 {
		t.Errorf("one range is restored as %d", len(restored.machines))
	}
}

// One caller writes to a and then to f. The wall clock of a's leader is fast, so only that first write seems late.
func TestFormat9NeverRestoresACallersSecondWriteWithoutItsFirst(t *testing.T) {
	for _, skew := range []time.Duration{3 * time.Millisecond, time.Second} {
		s := newSourceOf(t, 0, formats.V9)
		s.admin(s.owner("d"), logentry.AdminCommand{Kind: logentry.Split, Key: "d", Child: keyspace.FirstRange + 1})
		s.pass()
		s.takeBase(s.pass)
		s.seal()
		earlier := s.sealed.wall()
		s.pass()
		deliver := func(key string, wallAhead time.Duration) {
			s.now += time.Millisecond
			h := s.header()
			h.WallMillis += wallAhead.Milliseconds()
			q := command.Request{Key: key, Commands: []command.Command{{Op: command.StockAdd, ID: "delivery", N: 1}}}
			s.commit(s.owner(key), logentry.AppendWrites(nil, h, []*command.Call{{Request: q}}))
		}
		deliver("a", skew)
		deliver("f", 0)
		to := time.UnixMilli((s.now + skew/3).Milliseconds())
		s.seal()
		s.seal()

		if skew == time.Second {
			_, err := s.writer.archive.At(t.Context(), to)
			if !errors.Is(err, ErrUnproved) || !strings.Contains(err.Error(), "--to "+earlier.Format(TimeLayout)) {
				t.Fatalf("a time that cannot be proved gives %v", err)
			}
			to = earlier
		}
		if got := s.restore(to).states(); got["a"].onHand != 0 || got["f"].onHand != 0 {
			t.Errorf("with a skew of %v the restore has %v", skew, got)
		}
		if got := s.restore(time.Time{}).states(); got["a"].onHand != 1 || got["f"].onHand != 1 {
			t.Errorf("the latest restore has %v", got)
		}
	}
}

func TestADeadlineOutlastsARestoreWhoseBaseIsOlderThanTheUpgrade(t *testing.T) {
	s := newSourceOf(t, 0, formats.V9)
	reading := ticks.Founding(time.Minute)
	s.tell(reading, ticks.Peg{})
	s.takeBase(s.pass)
	s.pass()
	s.admin(s.owner("a"), logentry.AdminCommand{Kind: logentry.Upgrade, Format: formats.V10})
	s.pass()
	s.seal()
	if left := s.restore(time.Time{}).owner("a").Meta().Reprieve; !left.Covers(reading.Now.Add(24 * time.Hour)) {
		t.Errorf("only the deadlines %v go on", left)
	}
}
