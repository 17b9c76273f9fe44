package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/ops/objects"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// between returns an entry whose wall time in milliseconds is its logical time.
func between(start, from, to command.LogicalTime) entry {
	return entry{folder: historyFolder, from: from, to: to, wallMs: int64(to), start: start}
}

func TestChoosingABaseAndItsHistory(t *testing.T) {
	bases := []entry{between(10, 10, 15), between(50, 50, 55)}
	whole := []entry{
		between(10, 10, 20), between(10, 20, 30),
		between(50, 50, 60), between(50, 60, 70), between(50, 70, 80),
		between(90, 90, 100), // of a backup that never finished
	}
	for _, test := range []struct {
		name      string
		lost      command.LogicalTime // the end of a stretch
		to        int64
		base, end command.LogicalTime
		err       error
	}{
		{name: "the latest", base: 55, end: 80},
		{name: "an earlier base", to: 25, base: 15, end: 30},
		{name: "before the newest image", to: 12, err: ErrNotCovered},
		{name: "between two backups", to: 40, err: ErrNotCovered},
		{name: "history without a base", to: 95, err: ErrNotCovered},
		{name: "a base without its history", lost: 60, err: ErrDamaged},
		{name: "a gap is not taken for the end", lost: 70, err: ErrDamaged},
		{name: "before a gap", lost: 70, to: 60, base: 55, end: 60},
	} {
		stretches := slices.DeleteFunc(slices.Clone(whole), func(s entry) bool { return s.to == test.lost })
		var to time.Time
		if test.to != 0 {
			to = time.UnixMilli(test.to)
		}
		base, chain, err := catalog{bases, stretches}.choose(to)
		if !errors.Is(err, test.err) || err == nil && (base.to != test.base || last(chain).to != test.end) {
			t.Errorf("%s: got %+v with %+v, and %v", test.name, base, chain, err)
		}
	}
}

func TestABaseWithoutItsHistoryNamesATimeThatWorks(t *testing.T) {
	c := catalog{[]entry{between(10, 10, 15), between(10, 50, 55)}, []entry{between(10, 10, 20)}}
	named := time.UnixMilli(20).UTC()
	if _, _, err := c.choose(time.Time{}); !strings.Contains(fmt.Sprint(err), "--to "+named.Format(TimeLayout)) {
		t.Errorf("got %v", err)
	}
	_, _, err := c.choose(named)
	must(t, err)
}

// Without archive-end, which the last release never wrote, what is left is just what the archive had when it was younger.
func TestACopyThatLacksItsNewestObjectsIsRefused(t *testing.T) {
	whole := []entry{between(10, 10, 20), between(10, 20, 30)}
	var passed error
	if _, _, err := (catalog{[]entry{between(10, 10, 15)}, whole[:1]}).choose(time.Time{}); err == nil {
		passed = errors.New("the copy passes for an older backup")
	}
	knownissue.Expect(t, "backup-trusts-rotten-file", passed)
}

// Two backups that ran at once have written stretches that overlap, and some take more than one batch.
func TestReplayGivesEachChangeOnce(t *testing.T) {
	store, err := objects.Open(t.TempDir(), objects.DefaultPatience)
	must(t, err)
	a, err := Create(t.Context(), store, 7)
	must(t, err)
	w, value := stretchWriter{archive: a}, strings.Repeat("v", batchBytes/3)
	for _, s := range []entry{between(1, 1, 5), between(3, 3, 7), between(1, 5, 6), between(1, 6, 9)} {
		for at := s.from + 1; at <= s.to; at++ {
			change := adminpb.AppendChange(nil, command.Item{Key: "k", N: int64(at), Value: value})
			must(t, w.add(t.Context(), s.ends(), change))
		}
		must(t, w.seal(t.Context(), s, nil))
	}
	var times []int64
	next, err := a.Changes(t.Context(), command.Cursor{Sweep: command.Sweep{From: 2}}, func(item command.Item) error {
		times = append(times, item.N)
		return nil
	})
	if must(t, err); fmt.Sprint(times) != "[3 4 5 6 7 8 9]" || next.From != 9 {
		t.Errorf("got the changes of %v, up to %d", times, next.From)
	}

	other := &Archive{8, store}
	if _, err := other.getRecord(t.Context(), between(1, 1, 5).name()); !errors.Is(err, ErrForeign) {
		t.Errorf("reading another cluster's stretch: %v", err)
	}
}

// The last release named a file by the start of its sweep, or by the end if it filled on the sweep's last page.
func TestNoFileOfTheLastReleaseIsSkipped(t *testing.T) {
	a, err := Create(t.Context(), &haltingStore{objects: map[string][]byte{}}, 7)
	must(t, err)
	w, stretch := stretchWriter{archive: a}, between(1, 1, 9)
	for i, name := range []position{stretch.begins(), stretch.begins(), stretch.ends()} {
		w.batch = adminpb.AppendChange(nil, command.Item{Key: "k", N: int64(2 + i)})
		must(t, w.putBatch(t.Context(), name))
	}
	noSplits := []byte{0}
	must(t, a.putRecord(t.Context(), stretch.name(), w.endBatch(wire.List(noSplits, w.earlier, file.append))))
	changes := 0
	_, err = a.replay(t.Context(), []entry{stretch}, stretch.from, func(command.Item) error {
		changes++
		return nil
	})
	if must(t, err); changes != 3 {
		t.Errorf("got %d of 3 changes", changes)
	}
}

func TestASpoolKeepsEachBinInOrder(t *testing.T) {
	s := spool{bins: make([]bin, 3), limit: 100}
	defer s.close()
	for n := range 1000 {
		must(t, s.add(n%3, command.Item{Key: "k", N: int64(n)}))
	}
	for number := range s.bins {
		next := int64(number)
		must(t, s.read(number, func(item command.Item) error {
			if next += 3; item.N != next-3 {
				return fmt.Errorf("bin %d has %d in place of %d", number, item.N, next-3)
			}
			return nil
		}))
		if next < 1000 || s.size == 0 {
			t.Errorf("bin %d ends before %d, and the file has %d bytes", number, next, s.size)
		}
	}
}
