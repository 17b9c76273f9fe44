package statedb

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

func TestATableOfLoadsIsSortedHoweverTheyOvertakeOrCross(t *testing.T) {
	var s sorter
	byStretches := 0
	for seed := range uint64(300) {
		random, m, want := rand.New(rand.NewPCG(seed, 1)), &memtable{}, []string{}
		for _, block := range random.Perm(1 + random.IntN(8)) {
			stride := 1 + random.IntN(12)/11*random.IntN(5) // above one, the block reaches into others
			for i := range slices.Backward(make([]struct{}, 1+random.IntN(400))) {
				key := fmt.Appendf(nil, "k%05d", block*400+i*stride)
				m.put(key, []byte("v"), sortedrun.Hash(key))
				want = append(want, string(key))
			}
		}
		var got []string
		for _, p := range s.sort(m, Bounds{}) {
			got = append(got, string(m.key(m.pairs[p.pair])))
		}
		if slices.Sort(want); !slices.Equal(got, slices.Compact(want)) {
			t.Fatalf("seed %d: %q", seed, got)
		}
		for i := range s.places {
			s.places[i].pair = uint32(i)
		}
		if s.sortStretches(m) {
			byStretches++
		}
	}
	if byStretches < 200 || byStretches == 300 {
		t.Errorf("%d tables were sorted by their stretches", byStretches)
	}
}
