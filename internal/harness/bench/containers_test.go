package bench

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

func TestATableAgreesWithAMap(t *testing.T) {
	const keys = 50 * tableParts
	got, want := newTable[int](), map[int64]int{}
	for i := range 20 * keys {
		key := rand.Int64N(keys)
		value, found := got.get(key)
		if wanted, ok := want[key]; value != wanted || found != ok {
			t.Fatalf("key %d has %d (%v), not %d (%v)", key, value, found, wanted, ok)
		}
		if rand.IntN(3) == 0 {
			got.delete(key)
			delete(want, key)
		} else {
			got.set(key, i)
			want[key] = i
		}
	}
	if got.len() != len(want) || !maps.Equal(maps.Collect(got.all()), want) {
		t.Errorf("its %d keys differ from the map's %d", got.len(), len(want))
	}
}

func TestACalendarKeepsOrderInFewObjects(t *testing.T) {
	const slots = 100_000
	objects := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapObjects)
	}
	before, c := objects(), newCalendar[int](time.Second, 0)
	for turn := range 3 {
		for slot := range slots {
			c.add(time.Duration(slot)*time.Second, 3*slot+turn)
		}
	}
	if made := objects() - before; made > slots/20 {
		t.Errorf("%d slots take %d objects", slots, made)
	}
	var due []int
	c.drain((slots/2-1)*time.Second, func(item int) { due = append(due, item) })
	if len(due) != 3*slots/2 || !slices.IsSorted(due) || c.entries.len() != 3*slots/2 {
		t.Errorf("%d items came due, and %d are left", len(due), c.entries.len())
	}
}
