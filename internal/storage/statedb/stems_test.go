package statedb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

func TestAScanByStemsFindsWhatItsBoundsContain(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	draw := func() (key []byte) {
		for range 1 + dice.IntN(4) {
			key = append(key, []byte{0, 1, 0xff}[dice.IntN(3)])
		}
		return key
	}
	var m memtable
	var s sorter
	byStem := 0
	for step := range 20_000 {
		if step%200 == 0 {
			m.reset(maxKeptBytes)
		}
		key := draw()
		m.put(key, make([]byte, dice.IntN(1+step%3000/30)), sortedrun.Hash(key)) // so that only some tables are kept
		b := Bounds{draw(), draw()}
		var want, got []string
		for key := range m.all() {
			if b.contain(key) {
				want = append(want, string(key))
			}
		}
		for _, p := range s.sort(&m, b) {
			got = append(got, string(m.key(m.pairs[p.pair])))
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("within %q the scan finds %q, not %q", b, got, want)
		}
		if _, ofOneStem := b.stemHash(); ofOneStem && len(want) > 0 {
			byStem++
		}
	}
	if byStem < 100 {
		t.Errorf("only %d scans went by their stems", byStem)
	}
}
