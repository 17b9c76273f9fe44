package archive

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/ops/objects"
)

// The cluster was down from 25 to 1025 by the wall clock, while logical time stood at 25. The stretch that ends at 20
// was sealed afterwards, so its name dates it after the outage.
func TestATimeInAnOutageHasTheLastWritesBeforeIt(t *testing.T) {
	store, err := objects.Open(t.TempDir(), objects.DefaultPatience)
	must(t, err)
	a, err := Create(t.Context(), store, 7)
	must(t, err)
	w, stretches := stretchWriter{archive: a}, []entry{between(10, 10, 20), between(10, 20, 30)}
	for i, changes := range [][]struct{ at, wallMs int64 }{{{17, 17}}, {{24, 24}, {27, 1027}}} {
		for _, c := range changes {
			value := wire.Int(wire.Int(append(wire.Bytes(nil, ""), byte(command.NoEvent)), c.wallMs), int64(0))
			change := adminpb.AppendChange(nil, command.Item{Key: "k", N: c.at, Value: string(value)})
			must(t, w.add(t.Context(), stretches[i].begins(), change))
		}
		stretches[i].wallMs += 1000
		must(t, w.seal(t.Context(), stretches[i], nil))
	}
	c := catalog{[]entry{between(10, 10, 12)}, stretches}
	for to, lastKept := range map[int64]command.LogicalTime{15: 0, 22: 17, 500: 24, 1028: 27} {
		_, chain, err := c.choose(time.UnixMilli(to))
		must(t, err)
		m := &Moment{archive: a}
		must(t, m.stopAt(t.Context(), time.UnixMilli(to), chain))
		for _, at := range []command.LogicalTime{17, 24, 27} {
			if kept := m.keeps("k", at); kept != (at <= lastKept) {
				t.Errorf("a restore to %d keeps the change at %d: %t", to, at, kept)
			}
		}
	}
}

// The backup died just after it had sealed its first stretch since an outage of a minute.
func TestAnOutageIsNotCoveredUntilTheHistoryHasPassedIt(t *testing.T) {
	sealedLate, next := between(10, 20, 30), between(10, 30, 40)
	sealedLate.wallMs, next.wallMs = 60_030, 60_040
	c, inOutage := catalog{[]entry{between(10, 10, 12)}, []entry{between(10, 10, 20), sealedLate}}, time.UnixMilli(30_000)
	if _, _, err := c.choose(inOutage); !errors.Is(err, ErrNotCovered) || c.periods()[0].To.After(inOutage) {
		t.Errorf("the backup claims %v, and a restore gets %v", c.periods(), err)
	}
	c.stretches = append(c.stretches, next)
	_, _, err := c.choose(inOutage)
	must(t, err)
}

// Nodes that returned early from an outage gave a late write a lower logical time than a write from before it.
func TestATimeBeforeAnOutageHasEveryEarlierWrite(t *testing.T) {
	store, err := objects.Open(t.TempDir(), objects.DefaultPatience)
	must(t, err)
	a, err := Create(t.Context(), store, 7)
	must(t, err)
	w, stretch := stretchWriter{archive: a}, between(10, 10, 30)
	for key, c := range map[string]struct{ at, wallMs int64 }{"busy": {24, 24}, "quiet": {15, 1015}} {
		value := wire.Int(wire.Int(append(wire.Bytes(nil, ""), byte(command.NoEvent)), c.wallMs), int64(0))
		change := adminpb.AppendChange(nil, command.Item{Key: key, N: c.at, Value: string(value)})
		must(t, w.add(t.Context(), stretch.begins(), change))
	}
	stretch.wallMs += 1000
	must(t, w.seal(t.Context(), stretch, nil))
	m := &Moment{archive: a}
	must(t, m.stopAt(t.Context(), time.UnixMilli(25), []entry{stretch}))
	if !m.keeps("busy", 24) || m.keeps("quiet", 15) {
		t.Errorf("a restore to the wall time 25 stops at %+v", m.cutoff)
	}
}
