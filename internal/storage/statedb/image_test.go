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

func TestAnImageCarriesARangeToAnotherStore(t *testing.T) {
	t.Run("whole", func(t *testing.T) { carryImage(t, keyspace.Span{}) })
	t.Run("half", func(t *testing.T) { carryImage(t, keyspace.Span{Start: "k5"}) })
}

// carryImage takes some keys to another store with an overlay. Overwrites and deletions lie in files, in memory and in
// that.
func carryImage(t *testing.T, span keyspace.Span) {
	newStore := func() *Store {
		cfg := config(vfs.NewMem())
		cfg.FileBytes = 4 << 10
		return openWith(t, cfg)
	}
	from, to, d := newStore(), newStore(), describe(2, "", "")
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	change := func(put func(Tree, []byte, []byte), times int) {
		for range times {
			key, value := fmt.Sprint("k", random.IntN(20_000)), fmt.Append(AppendTimestamp(nil, time.Second), random.Int())
			if random.IntN(4) == 0 {
				value = nil
			}
			for tree, name := range [][]byte{Rows: []byte(key), IDs: Name(nil, key, "id")} {
				put(Tree(tree), name, value)
				if delete(want, string(name)); value != nil && span.Contains(key) {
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
	for range 20 {
		change(overlay.Put, 100)
		overlay.Pack()
	}
	deliver(t, reload(t, r.Image(meta)).With(span, &overlay), to)

	requireWanted := func() {
		t.Helper()
		got := map[string]string{}
		for _, tree := range imageTrees {
			must(t, to.Range(2).Scan(tree, tree.Bounds(span), func(name, value []byte) bool {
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

func TestTheRangesOfOneImageTogetherTakeLittleMoreThanItDoes(t *testing.T) {
	from, d := openWith(t, config(vfs.NewMem())), describe(2, "", "")
	r, meta := treesOf(t, from, d), Meta{Range: d}
	const keys, ranges = 100_000, 50
	for i := range keys {
		r.Put(Rows, fmt.Appendf(nil, "k%06d", i), fmt.Append(nil, i*i))
	}
	meta.Applied.Index++
	must(t, r.Save(&meta))
	compactAll(t, from, Policy{QuotaBytes: math.MaxInt64, TreeBytes: 1})
	captured := r.Image(meta)
	defer captured.Close()
	outline, count := captured.Outline()
	parts := make([][]byte, count)
	for i := range parts {
		var err error
		parts[i], err = captured.Part(i)
		must(t, err)
	}
	image, err := LoadImage(outline, parts)
	must(t, err)
	var sentBytes int64
	for first := 0; first < keys; first += keys / ranges {
		span := keyspace.Span{Start: fmt.Sprintf("k%06d", first), End: fmt.Sprintf("k%06d", first+keys/ranges)}
		must(t, image.With(span, &Overlay{}).Deliver(func(parcel []byte) error {
			sentBytes += int64(len(parcel))
			return nil
		}))
	}
	if imageBytes := BytesOfOutline(outline); count < 2 || sentBytes > 2*imageBytes {
		t.Errorf("an image of %d bytes in %d parts was sent as %d", imageBytes, count, sentBytes)
	}
}

func TestAPackedOverlayKeepsLittleMoreThanTheLastValues(t *testing.T) {
	var overlay Overlay
	const keys = 10_000
	for round := range 40 {
		for i := range keys / 2 {
			overlay.Put(Rows, fmt.Appendf(nil, "k%06d", 2*i+round%2), []byte{byte(round)})
		}
		overlay.Pack()
		if pairs := sum(overlay.packed[Rows]).pairs; pairs >= 2*keys || overlay.loose[Rows].bytes() > 0 {
			t.Fatalf("after round %d, %d names have %d packed pairs", round, keys, pairs)
		}
	}
	seen := 0
	must(t, overlay.Each(Rows, func(name, value []byte) {
		if want := byte(38 + seen%2); value[0] != want {
			t.Fatalf("%s has the value of round %d, and not of %d", name, value[0], want)
		}
		seen++
	}))
	if seen != keys {
		t.Errorf("%d names are left of %d", seen, keys)
	}
}
