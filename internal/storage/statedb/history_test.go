package statedb

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// recordLine records a reserve of a key by a cart, which puts the key's row and the cart's line.
func recordLine(r *Range, meta *Meta, key, cart string) {
	meta.Logical++
	r.Put(Rows, []byte(key), []byte("<12>"))
	r.Put(Carts, LineName(nil, key, cart), append(AppendTimestamp(nil, Forever), "line"...))
	r.Record(&Change{Key: key, Time: meta.Logical, Kind: command.EventReserve, ID: cart, Format: meta.Format})
}

func TestAChangeKeepsItsLabelWhereverThatHasSlashes(t *testing.T) {
	const key = "shop/0412/gtin/7"
	meta := &Meta{Range: describe(2, "", "")}
	r := treesOf(t, open(t, disk.New()), meta.Range)
	labels := []string{
		"plain", "shop/0412/cart/x", "shop/0412/", "/", "/x", "other/x", "a/b/\x00/", key, key + "/x", "shop/0412/gtin/",
		strings.Repeat("x", 127) + "/", "/" + strings.Repeat("x", 127), strings.Repeat("/", 128),
	}
	for _, meta.Format = range []formats.Version{formats.V10, formats.V11} {
		from := meta.Logical
		for _, label := range labels {
			recordLine(r, meta, key, label)
		}
		must(t, r.Save(meta))
		read := 0
		must(t, r.Changes(keyspace.Span{Start: key}, from, from).Read(func(item command.Item) bool {
			label, line := labels[read], ""
			c, err := DecodeChange(item)
			must(t, err)
			must(t, c.Puts(func(_ Tree, name, _ []byte) { line = string(name) }))
			if c.ID != label || c.Kind != command.EventReserve || line != string(LineName(nil, key, label)) {
				t.Errorf("format %v: %q has become the %v of %q, with the line %q", meta.Format, label, c.Kind, c.ID, line)
			}
			// Replicas of the last release compare these bytes with their own.
			whole := append(wire.Bytes(nil, label), byte(command.EventReserve))
			if meta.Format == formats.V10 && !strings.HasPrefix(item.Value, string(whole)) {
				t.Errorf("format 10 has stored %q as %q", label, item.Value)
			}
			read++
			return true
		}))
		if read != len(labels) {
			t.Errorf("format %v: there are %d changes of %d", meta.Format, read, len(labels))
		}
	}
}

func TestALabelCannotShareMoreThanItsKeyHas(t *testing.T) {
	value := append(wire.Bytes(nil, "x"), byte(command.EventAdd)|folderBit, 4, 0, 0, 0, 0, 0, 0)
	if c, err := DecodeChange(command.Item{Key: "sku", Value: string(value)}); err == nil {
		t.Errorf("the label is %q", c.ID)
	}
}

func TestAChangeOfACartsLineIsSmallAndGoesToOneFile(t *testing.T) {
	const saves, linesPerSave, mostBytes = 600, 200, 36
	random, meta := rand.New(rand.NewPCG(1, 2)), &Meta{Range: describe(2, "", ""), Format: formats.V11}
	r := treesOf(t, open(t, disk.New()), meta.Range)
	text := func(alphabet string, n int) (s string) {
		for range n {
			s += string(alphabet[random.IntN(len(alphabet))])
		}
		return s
	}
	files := map[uint64]bool{}
	for range saves {
		for range linesPerSave {
			const store = "larchmont/store/0412/"
			recordLine(r, meta, store+"gtin/0401"+text("0123456789", 10), store+"cart/"+text("abcXYZ019-_", 22))
		}
		must(t, r.Save(meta))
		compactAll(t, r.store, Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes / 8})
		for _, l := range filesOf(r.trees[History].current()) {
			files[l.Number] = true
		}
	}
	kept := sum(r.trees[History].current())
	if kept.bytes > mostBytes*kept.pairs || kept.pairs != saves*linesPerSave {
		t.Errorf("%d changes take %d bytes", kept.pairs, kept.bytes)
	}
	if kept.files == 0 || len(files) != kept.files || kept.bytes/int64(kept.files) < DefaultTreeBytes/4 {
		t.Errorf("%d files have been written, to keep %d bytes in %d", len(files), kept.bytes, kept.files)
	}
}
