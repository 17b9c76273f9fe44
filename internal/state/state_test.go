package state

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/sim/disk"
	"github.com/larchkv/larch/internal/wire"
)

// awkward is in order, and full of the bytes that escaping uses.
var awkward = []string{"\x00", "\x00\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01b", "a\x00\x02", "a\x01", "a\xff", "b", "\xff"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, d *disk.Disk) *Store {
	fs := d.Mount(nil)
	s, err := Open(Config{FS: fs, Dir: "/state", StagingDir: "/staging", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
	must(t, err)
	root, err := fs.OpenDir("/")
	must(t, errors.Join(err, root.Sync()))
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func describe(id keyspace.RangeID, start, end string) *keyspace.Descriptor {
	return &keyspace.Descriptor{ID: id, Epoch: 1, Span: keyspace.Span{Start: start, End: end}}
}

// fill gives a range's awkward keys a row, a hold, a token and n receipts each.
func fill(t *testing.T, s *Store, d *keyspace.Descriptor, value string, n int) {
	b := s.NewBatch()
	for _, key := range awkward {
		if !d.Contains(key) {
			continue
		}
		b.Set(RowKey(nil, d, key), []byte(value))
		b.Set(HoldKey(nil, string(Name(nil, key, value))), []byte(value))
		b.Set(ReceiptKey(nil, Shelves-1, string(TokenName(nil, key, 1, 2))), []byte(value))
		for i := range n {
			b.Set(ReceiptKey(nil, 0, string(Name(nil, key, fmt.Sprint(value, i)))), []byte(value))
		}
	}
	b.SetMeta(&Meta{Range: d, Applied: Birth, Bytes: int64(len(value))})
	must(t, b.Commit())
}

func everything(t *testing.T, s *Store) (pairs []string) {
	pages, rows := whole(pagePrefix), whole(valuePrefix) // a scan of the rows has those of the pages
	for _, b := range []Bounds{{[]byte{0}, pages.Lower}, {pages.Upper, rows.Lower}, rows, {rows.Upper, []byte{0xff}}} {
		must(t, s.Scan(b, func(key, value []byte) bool {
			pairs = append(pairs, fmt.Sprintf("%q=%q", key, value))
			return true
		}))
	}
	return pairs
}

func requireSame(t *testing.T, got, want *Store) {
	t.Helper()
	if got, want := everything(t, got), everything(t, want); !slices.Equal(got, want) {
		t.Errorf("the store holds\n%s\nand not\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestNamesFollowTheirKeys(t *testing.T) {
	for _, key := range awkward {
		for _, id := range awkward {
			name := string(Name(nil, key, id))
			if k, i := SplitName(name); k != key || i != id {
				t.Errorf("%q and %q came back as %q and %q", key, id, k, i)
			}
			for _, at := range awkward {
				for _, span := range []keyspace.Span{{End: at}, {Start: at}} {
					within := func(b Bounds, stored []byte) bool {
						return string(b.Lower) <= string(stored) && string(stored) < string(b.Upper)
					}
					if want := span.Contains(key); within(HoldBounds(span), HoldKey(nil, name)) != want ||
						within(ShelfBounds(span, 3), ReceiptKey(nil, 3, string(TokenName(nil, key, 0, 0)))) != want {
						t.Errorf("a name of the key %q is on the wrong side of %v", key, span)
					}
				}
			}
		}
	}
}

func stage(t *testing.T, view *View, to *Store, chunkBytes int) *Staging {
	defer view.Close()
	st := to.Stage(1, view.Meta)
	for last := false; !last; {
		chunk, end, err := view.Next(nil, chunkBytes)
		must(t, errors.Join(err, st.Add(chunk, end)))
		last = end
	}
	return st
}

func TestASnapshotReplacesItsRangeAndNothingElse(t *testing.T) {
	for how, chunkBytes := range map[string]int{"as a batch": 1 << 20, "by ingesting": 64} {
		for what, end := range map[string]string{"the same span": "b", "narrowed by a split": "a\x00\x02"} {
			t.Run(how+", "+what, func(t *testing.T) {
				old, next := describe(5, "\x00\xff", "b"), describe(5, "\x00\xff", end)
				platter := disk.New()
				sender, receiver, want := open(t, disk.New()), open(t, platter), open(t, disk.New())
				for _, s := range []*Store{receiver, want} {
					fill(t, s, describe(4, "", old.Start), "left", 2)
					fill(t, s, describe(6, old.End, ""), "right", 2)
				}
				fill(t, receiver, old, "old", 20)
				fill(t, want, next, "new", 3)
				fill(t, sender, next, "new", 3)
				fill(t, sender, describe(7, end, ""), "the sender's neighbour", 1)

				view, err := sender.View(next.ID)
				must(t, err)
				fill(t, sender, next, "too late for the view", 1)
				st := stage(t, view, receiver, chunkBytes)
				must(t, errors.Join(st.Install(old), receiver.Flush()))
				st.Discard()
				requireSame(t, receiver, want)

				after := platter.Copy()
				after.LoseUnsynced()
				requireSame(t, open(t, after), want)
			})
		}
	}
}

func TestAnIngestIsNeverDurableAheadOfEarlierBatches(t *testing.T) {
	platter := disk.New()
	sender, receiver := open(t, disk.New()), open(t, platter)
	fill(t, sender, describe(6, "b", ""), "ingested", 3)
	b := receiver.NewBatch()
	b.SetMeta(&Meta{Range: describe(5, "", "b")}) // the split that made room
	must(t, b.Commit())
	view, err := sender.View(6)
	must(t, err)
	must(t, stage(t, view, receiver, 16).Install(nil))

	after := platter.Copy()
	after.LoseUnsynced()
	if metas, err := open(t, after).Metas(); err != nil || len(metas) == 0 || metas[0].Range.ID != 5 {
		t.Errorf("a power cut kept %+v: %v", metas, err)
	}
}

func TestASnapshotWithForeignOrUnsortedKeysIsRefused(t *testing.T) {
	s, d := open(t, disk.New()), describe(5, "b", "m")
	for _, keys := range [][][]byte{
		{RowKey(nil, d, "a")}, {RowKey(nil, d, "m")}, {RowKey(nil, d, "d"), RowKey(nil, d, "c")}, {rangeKey(metaPrefix, 6)},
	} {
		var chunk []byte
		for _, key := range keys {
			chunk = wire.Bytes(wire.Bytes(chunk, key), "value")
		}
		if err := s.Stage(1, Meta{Range: d}).Add(chunk, true); !errors.Is(err, ErrBadSnapshot) {
			t.Errorf("%q: got %v", keys, err)
		}
	}
}

func TestErasingLeavesOnlyATombstone(t *testing.T) {
	s, d := open(t, disk.New()), describe(5, "", "")
	fill(t, s, d, "value", 20)
	must(t, s.Erase(d, 3))
	if tombstones, err := s.Tombstones(); err != nil || tombstones[5] != 3 || len(everything(t, s)) != 2 { // and the count of them
		t.Errorf("the store holds %v: %v", everything(t, s), err)
	}
}

func TestAChecksumCoversEveryKindOfRow(t *testing.T) {
	s, d := open(t, disk.New()), describe(5, "a", "b")
	fill(t, s, d, "value", 1)
	name := string(Name(nil, "a", "another"))
	seen := map[uint64]bool{}
	for _, key := range [][]byte{RowKey(nil, d, "b"), RowKey(nil, d, "a"), HoldKey(nil, name), ReceiptKey(nil, 4, name), RowKey(nil, d, "c")} {
		b := s.NewBatch()
		b.Set(key, []byte("changed"))
		must(t, b.Commit())
		view, err := s.View(d.ID)
		must(t, err)
		sum, err := view.Checksum(func() {})
		must(t, err)
		view.Close()
		seen[sum] = true
	}
	if len(seen) != 4 {
		t.Errorf("three changes within the range and two beyond it gave %d checksums", len(seen))
	}
}

func TestReadersAreFewAndLetGoOfFlushedMemtables(t *testing.T) {
	s, d := open(t, disk.New()), describe(2, "", "")
	fill(t, s, d, "v", 0)
	most := int(s.cfg.MemoryBytes / bytesPerReader)
	readers := make([]*Reader, 2*most)
	for i := range readers {
		readers[i] = s.NewReader(d)
	}
	for range 2 {
		for _, r := range readers {
			var got string
			must(t, r.Get(RowKey(nil, d, "a"), func(value []byte) error {
				got = string(value)
				return nil
			}))
			if got != "v" {
				t.Fatalf("read %q", got)
			}
		}
		if n := len(s.readers.all()); n != most {
			t.Fatalf("%d readers have tables open, want %d", n, most)
		}
		must(t, s.Flush())
		fill(t, s, d, "v", 0)
		if n := s.db.Metrics().MemTable.ZombieCount; n > 1 || len(s.readers.all()) > 0 { // Pebble keeps one to use again
			t.Fatalf("%d readers still hold %d flushed memtables", len(s.readers.all()), n)
		}
	}
}

func TestAStoreIsSwampedUntilItsCompactionsCatchUp(t *testing.T) {
	s, err := Open(Config{
		FS: vfs.NewMem(), Dir: "/state", StagingDir: "/staging", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler),
		Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions, o.L0CompactionFileThreshold = true, 4 },
	})
	must(t, err)
	defer s.Close()
	for i := 0; !s.Swamped(); s.Adapt() {
		if i++; i > 10 {
			t.Fatal("tables pile up unnoticed")
		}
		fill(t, s, describe(1, "", ""), fmt.Sprint(i), 1)
		must(t, s.Flush())
	}
	must(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	if s.Adapt(); s.Swamped() {
		t.Error("still swamped")
	}
}

func TestATableFindsItsKeysWithAFilterOrWithout(t *testing.T) {
	for _, keys := range []int{1, smallKeys, smallKeys + 1} {
		w := filters{never}.NewWriter(pebble.TableFilter)
		for i := range keys {
			w.AddKey(wire.Len(nil, i))
		}
		filter := w.Finish(nil)
		for i := range keys {
			if !(filters{never}).MayContain(pebble.TableFilter, filter, wire.Len(nil, i)) {
				t.Fatalf("key %d of %d is ruled out", i, keys)
			}
		}
		if stranger := (filters{never}).MayContain(pebble.TableFilter, filter, []byte("stranger")); stranger != (keys > smallKeys) {
			t.Errorf("with %d keys, a stranger is let in: %v", keys, stranger)
		}
	}
}

func TestNoTableRunsOnToTheToolsNotes(t *testing.T) {
	s, d := open(t, disk.New()), describe(2, "", "")
	b := s.NewBatch()
	for _, key := range []string{"a", "b", keyspace.ToolPrefix + "note"} {
		b.Set(RowKey(nil, d, key), []byte("x"))
	}
	must(t, errors.Join(b.Commit(), s.Flush()))
	levels, err := s.db.SSTables()
	must(t, err)
	if !slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return KeyOfRow(table.Largest.UserKey) == "b" }) {
		t.Errorf("no table ends with the last row: %v", levels)
	}
}
