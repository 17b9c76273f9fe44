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
	keys := make([]int64, 5*fullSegment<<leastDepth) // enough that segments split twice
	for i := range keys {
		keys[i] = rand.Int64N(LarchmontKeys)
	}
	got, want := newTable(newReserve()), map[int64]row{}
	for range 3 * len(keys) {
		key := keys[rand.IntN(len(keys))]
		if got.get(key) != want[key] {
			t.Fatalf("key %d has %d, not %d", key, got.get(key), want[key])
		}
		if rand.IntN(3) == 0 {
			got.delete(key)
			delete(want, key)
		} else {
			want[key] = 1 + rand.N[row](1<<rowBits-1)
			got.set(key, want[key])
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
	before, c := objects(), newCalendar[int](time.Second, 0, nil)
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
