package main

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/harness/bench"
)

// storeDeal divides the shop's stores among some shards or connections, as evenly as their sizes allow.
// That is how an operator would place them, since a cart's commands must all go to one.
type storeDeal struct {
	prefixBytes int
	places      map[string]int // by the store's prefix
}

func dealStores(c bench.Catalogue, places int) storeDeal {
	sizes, loads := c.StoreSizes(), make([]float64, places)
	largestFirst := make([]int64, len(sizes))
	for store := range largestFirst {
		largestFirst[store] = int64(store)
	}
	slices.SortFunc(largestFirst, func(a, b int64) int { return cmp.Compare(sizes[b], sizes[a]) })
	deal := storeDeal{prefixBytes: len(c.StorePrefix(0)), places: map[string]int{}}
	for _, store := range largestFirst {
		lightest := slices.Index(loads, slices.Min(loads))
		deal.places[c.StorePrefix(store)] = lightest
		loads[lightest] += sizes[store]
	}
	return deal
}

// placeOf takes a key, or the name of a cart. The zero storeDeal has everything in place 0.
func (d storeDeal) placeOf(key string) int { return d.places[key[:d.prefixBytes]] }
