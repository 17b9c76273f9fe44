package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

func published(f *directory.Fleet) *directory.Fleet {
	next := *f
	next.Copysets = Copysets(f)
	return &next
}

// checkCopysets checks what must hold of any fleet, and returns the most neighbours that a node has.
func checkCopysets(t *testing.T, f *directory.Fleet, size, perZone int) (most int) {
	t.Helper()
	l := NewLayout(f)
	if !l.Published() {
		t.Fatal("mending the copysets a second time changed them")
	}
	if len(l.valid) != len(l.Sets) {
		t.Fatal("a copyset appears twice")
	}
	for _, set := range l.Sets {
		zones := map[string]int{}
		for _, id := range set {
			n, _ := f.Node(id)
			zones[n.Zone]++
			if zones[n.Zone] > perZone || !n.InService() {
				t.Fatalf("n%d should not be in %v", id, set)
			}
		}
		if len(slices.Compact(slices.Clone(set))) != size || !slices.IsSorted(set) {
			t.Fatalf("%v is not %d nodes in order", set, size)
		}
	}
	for _, n := range f.Nodes {
		if n.InService() && len(l.Of(n.ID)) == 0 {
			t.Fatalf("n%d is in no copyset", n.ID)
		}
		most = max(most, len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.Of(n.ID)...)))))-1)
	}
	return most
}

func TestCopysetsSpanZones(t *testing.T) {
	for _, c := range []struct {
		replicas                  int
		zones                     []int
		size, perZone, neighbours int
	}{
		{3, []int{1}, 1, 1, 0},
		{3, []int{2}, 2, 2, 1},
		{3, []int{3}, 3, 3, 2},
		{3, []int{4}, 3, 3, 3},
		{3, []int{50}, 3, 3, 10},
		{3, []int{10, 10}, 3, 2, 10},
		{3, []int{40, 40, 40}, 3, 1, 8},
		{3, []int{5, 5, 5, 5, 5}, 3, 1, 10},
		{3, []int{334, 333, 333}, 3, 1, 10},
		{5, []int{20, 20, 20}, 5, 2, 20},
		{1, []int{5, 5}, 1, 1, 0},
	} {
		t.Run(fmt.Sprint(c.replicas, c.zones), func(t *testing.T) {
			if most := checkCopysets(t, published(fleetOf(c.replicas, c.zones...)), c.size, c.perZone); most > c.neighbours {
				t.Errorf("a node has %d neighbours, more than %d", most, c.neighbours)
			}
		})
	}
}

func TestCopysetsChangeLittleAsNodesComeAndGo(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	f := published(fleetOf(3, 1, 1, 1))
	for step := range 300 {
		before := NewLayout(f)
		if step < 120 || step%2 == 0 {
			f = published(joined(f, fmt.Sprint("z", len(f.Nodes)%3)))
		} else {
			f = published(altered(f, keyspace.NodeID(1+random.IntN(len(f.Nodes))), func(n *directory.Node) { n.Gone = true }))
		}
		if most := checkCopysets(t, f, 3, 1); most > 16 {
			t.Fatalf("step %d: a node has %d neighbours", step, most)
		}
		after := NewLayout(f)
		lost := slices.DeleteFunc(slices.Clone(before.Sets), func(set Copyset) bool { return after.valid[keyOf(set)] })
		if len(lost) > 8 {
			t.Fatalf("step %d: one node ended %d copysets", step, len(lost))
		}
	}
}

func TestCopysetsKeepANodeThatNoneCanReplace(t *testing.T) {
	f := published(fleetOf(3, 3))
	f = published(altered(f, 2, func(n *directory.Node) { n.Gone = true }))
	if got := fmt.Sprint(f.Copysets); got != "[[1 2 3]]" {
		t.Errorf("with no spare node: %s", got)
	}
	if got := fmt.Sprint(Copysets(joined(f, "z0"))); got != "[[1 3 4]]" {
		t.Errorf("with one: %s", got)
	}
}
