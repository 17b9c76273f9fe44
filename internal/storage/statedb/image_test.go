package statedb

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func reload(t *testing.T, image *Image) *Image {
	defer image.Close()
	outline, count := image.Outline()
	parts := make([][]byte, count)
	for i := range parts {
		var err error
		parts[i], err = image.Part(i)
		must(t, err)
	}
	if count < 4 || len(parts[0]) == 0 {
		t.Fatalf("the image should have runs in memory and several files, and has %d parts", count)
	}
	parts[1][0]++
	if _, err := LoadImage(outline, parts); err == nil {
		t.Error("an image was loaded with a damaged file")
	}
	parts[1][0]--
	loaded, err := LoadImage(outline, parts)
	must(t, err)
	return loaded
}

func deliver(t *testing.T, image *Image, to *Store) {
	var intake *Intake
	must(t, image.Deliver(func(parcel []byte) (err error) {
		if intake == nil {
			intake, err = to.BeginIntake(parcel)
		} else {
			_, err = intake.Take(parcel)
		}
		return err
	}))
}

// Half of a range goes to another store with an overlay. Overwrites and deletions lie in files, in memory and in that.
func TestAnImageCarriesARangeToAnotherStore(t *testing.T) {
	newStore := func() *Store {
		cfg := config(vfs.NewMem())
		cfg.FileBytes = 4 << 10
		return openWith(t, cfg)
	}
	from, to, d, half := newStore(), newStore(), describe(2, "", ""), keyspace.Span{Start: "k5"}
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	change := func(put func(Tree, []byte, []byte), times int) {
		for range times {
			key, value := fmt.Sprint("k", random.IntN(20_000)), fmt.Append(AppendTimestamp(nil, time.Second), random.Int())
			if random.IntN(4) == 0 {
				value = nil
			}
			for tree, name := range [][]byte{Rows: []byte(key), IDs: Name(nil, key, "id")} {
				put(Tree(tree), name, value)
				if delete(want, string(name)); value != nil && half.Contains(key) {
					want[string(name)] = string(value)
				}
			}
		}
	}
	r, meta, toFiles := treesOf(t, from, d), Meta{Range: d}, Policy{QuotaBytes: math.MaxInt64, TreeBytes: 1}
	for _, times := range []int{40_000, 1000, 500} {
		compactAll(t, from, toFiles)
		change(r.Put, times)
		meta.Applied.Index++
		must(t, r.Save(&meta))
	}
	var overlay Overlay
	change(overlay.Put, 500)
	deliver(t, reload(t, r.Image(meta)).With(half, &overlay), to)

	requireWanted := func() {
		t.Helper()
		got := map[string]string{}
		for _, tree := range imageTrees {
			must(t, to.Range(2).Scan(tree, tree.Bounds(half), func(name, value []byte) bool {
				got[string(name)] = string(value)
				return true
			}))
		}
		if requireNoLeaks(t, to); !maps.Equal(got, want) {
			t.Errorf("the store has %d pairs, which are not the %d that it should have", len(got), len(want))
		}
	}
	requireWanted()
	compactAll(t, to, toFiles)
	requireWanted()
}
