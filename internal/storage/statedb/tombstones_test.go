package statedb

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestTombstonesAgreeWithAMap(t *testing.T) {
	const ids = 12
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var tombstones Tombstones
		want := map[keyspace.RangeID]keyspace.ReplicaID{}
		for range 40 {
			id, replica := keyspace.RangeID(random.IntN(ids)), keyspace.ReplicaID(random.IntN(4))
			tombstones.Raise(id, replica)
			want[id] = max(want[id], replica)
			for id := range keyspace.RangeID(ids + 1) {
				if tombstones.Of(id) != want[id] {
					t.Fatalf("got %v, want %v", tombstones, want)
				}
			}
		}
	}
}

func TestTheTombstonesOfMergesTakeNoMoreMemoryAsTheyMount(t *testing.T) {
	const sale = 100 // the ranges that live at one time
	var tombstones Tombstones
	for first := 0; first < 100_000; first += sale {
		for _, i := range rand.New(rand.NewPCG(1, uint64(first))).Perm(sale) {
			tombstones.Raise(keyspace.RangeID(first+i), 3)
		}
	}
	if n := cap(tombstones.stretches); n > sale {
		t.Errorf("there is room for %d stretches", n)
	}
}

// In a larger cluster, a node has had only some of the ranges.
func TestScatteredTombstonesTakeNoMoreMemoryAsTheyMount(t *testing.T) {
	var tombstones Tombstones
	for i := range keyspace.RangeID(10_000) {
		tombstones.Raise(2*i, 3)
	}
	var grown error
	if n := len(tombstones.stretches); n > 1000 {
		grown = fmt.Errorf("there are %d stretches", n)
	}
	knownissue.Expect(t, "tombstones-grow-for-ever", grown)
}
