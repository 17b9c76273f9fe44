package keyspace_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestAnIndexAgreesWithABinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		// Each key branches off an earlier one, so that they share prefixes of all lengths.
		keys := []string{""}
		for range 200 {
			key := keys[random.IntN(len(keys))]
			key = key[:max(0, len(key)-random.IntN(4))]
			for range random.IntN(12) {
				key += []string{"\x00", "\x08", "a", "\xff"}[random.IntN(4)]
			}
			keys = append(keys, key)
		}
		random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		bounds := slices.Compact(slices.Sorted(slices.Values(keys[:random.IntN(100)])))
		index := keyspace.NewIndex(bounds)
		for _, key := range keys {
			want, equal := slices.BinarySearch(bounds, key)
			if !equal {
				want--
			}
			if got := index.Find(key); got != want {
				t.Fatalf("%q is at %d, not %d, among %q", key, got, want, bounds)
			}
		}
	}
}

func BenchmarkIndexOfTheShop(b *testing.B) {
	keys := make([]string, 1<<12)
	for i := range keys {
		keys[i] = fmt.Sprintf("larchmont/store/%04d/gtin/%014d", rand.IntN(23), rand.Int64N(1e13))
	}
	index := keyspace.NewIndex(slices.Sorted(slices.Values(keys[:500])))
	for i := 0; b.Loop(); i++ {
		index.Find(keys[i%len(keys)])
	}
}
