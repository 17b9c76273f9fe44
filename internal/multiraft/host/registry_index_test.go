package host

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestTheTableOfGroupsAgreesWithAMap(t *testing.T) {
	var table groupTable
	want, random := map[keyspace.RangeID]*group{}, rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		id := keyspace.RangeID(1 + i/10 + random.IntN(100))
		if want[id] = nil; random.IntN(3) == 0 {
			want[id] = &group{id: id}
		}
		table.put(id, want[id])
		if other := keyspace.RangeID(random.IntN(i/10 + 200)); table.get(id) != want[id] || table.get(other) != want[other] {
			t.Fatalf("after %d changes, r%d or r%d has the wrong group", i, id, other)
		}
	}
}

func TestTheIndexOfKeysAgreesWithTheSpans(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	bounds := []string{"", "1", "2", "3", "4", "5", ""}
	for range 200 {
		var byKey keyspace.Map[*group]
		for i := range bounds[1:] {
			if random.IntN(2) == 0 {
				byKey.Put(keyspace.Span{Start: bounds[i], End: bounds[i+1]}, new(group))
			}
		}
		index := newKeyIndex(&byKey)
		for i := range 70 {
			key := fmt.Sprint(i)
			if want, _ := byKey.Find(key); index.find(key) != want {
				t.Fatalf("%q is found in the wrong group", key)
			}
		}
	}
}

func TestCallsAreLocatedInTheChildAsSoonAsItIsAdded(t *testing.T) {
	r := newRegistry(nil, statedb.Tombstones{})
	expect := func(want *group) {
		t.Helper()
		for range 4 { // the first few go without an index
			groups := []*group{nil}
			if r.locate([]*command.Call{{Request: command.Request{Key: "x"}}}, groups); groups[0] != want {
				t.Fatalf("the key is not located in r%d", want.id)
			}
		}
	}
	parent := addGroup(r, describe(10, "a", "z"), nil)
	expect(parent)
	expect(addGroup(r, describe(11, "m", "z"), &split{parent, describe(10, "a", "m")}))
}
