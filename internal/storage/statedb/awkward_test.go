package statedb

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

var awkwardSeeds = flag.Uint64("awkward.seeds", 6, "how many sets of awkward keys to try")

// awkwardKeys returns a source of keys that are strung together from a few pieces. So many of them are prefixes of
// others, tie in their first words, or are just too long for a short form.
func awkwardKeys(random *rand.Rand) func() string {
	all := []string{
		"\x00", "\x01", "\x00\x01", "\x00\x07", "\xff", "/", ":", "0", "1", "9", "-", "z", "00000000", "99999999",
		strings.Repeat("\x00", 8), strings.Repeat("\xff", 8), strings.Repeat("7", 15), strings.Repeat("p", 124),
	}
	pieces := make([]string, 2+random.IntN(5))
	for i := range pieces {
		pieces[i] = all[random.IntN(len(all))]
	}
	prefix := strings.Repeat("k", []int{1, 1, 7, 8, 120, 250}[random.IntN(6)])
	most, digits, numbers := random.IntN(7), random.IntN(19), uint64(1)<<random.IntN(60)
	return func() string {
		key := prefix
		for range random.IntN(most + 1) {
			key += pieces[random.IntN(len(pieces))]
		}
		if digits > 0 && random.IntN(20) > 0 {
			key += fmt.Sprintf("%0*d", digits, random.Uint64N(numbers))
		}
		return key
	}
}

func TestAwkwardKeysSurviveSavesMergesAndTheBufferPool(t *testing.T) {
	for seed := range *awkwardSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { tryAwkwardKeys(t, rand.New(rand.NewPCG(seed, 7))) })
	}
}

func tryAwkwardKeys(t *testing.T, random *rand.Rand) {
	s, meta := openCounted(t, disk.New(), 1<<20, 0), &Meta{Range: describe(2, "", "")}
	r, anyKey, anyID := treesOf(t, s.Store, meta.Range), awkwardKeys(random), awkwardKeys(random)
	r.SetServed(true)
	anyName := func(tree Tree) string {
		if tree == Rows {
			return anyKey()
		}
		id := anyID()
		return string(Name(nil, anyKey(), id[max(0, len(id)-1-random.IntN(70)):]))
	}
	want, longest := map[Tree]map[string]string{Rows: {}, IDs: {}}, []int{2, 4, 10, 70, 600}[random.IntN(5)]
	for _, pairs := range []int{3000, 30, 300, 10, 1000} {
		for _, tree := range []Tree{Rows, IDs} {
			for range pairs {
				name, value := anyName(tree), "<"+strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(longest))+">"
				if tree == IDs {
					value = string(AppendTimestamp(nil, time.Second)) + value
				}
				if random.IntN(30) == 0 {
					value = ""
				}
				r.Put(tree, []byte(name), []byte(value))
				want[tree][name] = value
			}
		}
		must(t, r.Save(meta))
		if random.IntN(4) > 0 {
			compactAll(t, s.Store, eager)
			warm(s.Store)
		}
		for _, tree := range []Tree{Rows, IDs} {
			requireTree(t, r, tree, want[tree])
		}
	}
}

// requireTree scans a tree, and looks up each of its keys and their neighbours. An empty value is a deletion.
func requireTree(t *testing.T, r *Range, tree Tree, want map[string]string) {
	var live, scanned []string
	for _, key := range slices.Sorted(maps.Keys(want)) {
		if want[key] != "" {
			live = append(live, key, want[key])
		}
		for _, sought := range []string{key, key[:max(1, len(key)-1)], key + "\x00", key + "0"} {
			must(t, r.Get(tree, []byte(sought), func(got []byte) error {
				if string(got) != want[sought] {
					return fmt.Errorf("in tree %d, %q is %q; want %q", tree, sought, got, want[sought])
				}
				return nil
			}))
		}
	}
	must(t, r.Scan(tree, Bounds{}, func(key, value []byte) bool {
		scanned = append(scanned, string(key), string(value))
		return true
	}))
	if !slices.Equal(scanned, live) {
		t.Fatalf("a scan of tree %d finds %d pairs, which are not the %d that it has", tree, len(scanned)/2, len(live)/2)
	}
}
