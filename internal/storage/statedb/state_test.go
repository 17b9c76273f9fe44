package statedb

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/storage/page"
)

// awkward is in order, and full of the bytes that escaping uses.
var awkward = []string{"\x00", "\x00\x00", "\x00\x01", "\x00\xff", "a", "a\x00", "a\x00\x01b", "a\x00\x02", "a\x01", "a\xff", "b", "\xff"}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func config(fs vfs.FS) Config {
	return Config{FS: fs, Dir: "/state", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler)}
}

func open(t *testing.T, d *disk.Disk) *Store { return openWith(t, config(d.Mount(nil))) }

func openWith(t *testing.T, cfg Config) *Store {
	t.Helper()
	s, err := Open(cfg)
	must(t, err)
	root, err := cfg.FS.OpenDir("/")
	must(t, errors.Join(err, root.Sync()))
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

// eager has every run go to a file.
var eager = Policy{QuotaBytes: math.MaxInt64, TreeBytes: 1}

func finish(c *Compaction) error {
	for {
		if ended, err := c.Step(); ended {
			return err
		}
	}
}

// compactAll runs the compactions that are due under a policy.
func compactAll(t *testing.T, s *Store, p Policy) {
	t.Helper()
	s.SetPolicy(p)
	for c := s.NextCompaction(); c != nil; c = s.NextCompaction() {
		must(t, finish(c))
	}
}

// treesOf returns a range, which it makes if the store lacks it.
func treesOf(t *testing.T, s *Store, d *keyspace.Descriptor) *Range {
	if s.Range(d.ID) == nil {
		must(t, s.Stage(Meta{Range: d}).Install())
	}
	return s.Range(d.ID)
}

func describe(id keyspace.RangeID, start, end string) *keyspace.Descriptor {
	return &keyspace.Descriptor{ID: id, Epoch: 1, Span: keyspace.Span{Start: start, End: end}}
}

// fill gives a range's awkward keys a row, a hold, a nonce and n dedup records each.
func fill(t *testing.T, s *Store, d *keyspace.Descriptor, value string, n int) *Meta {
	r, stamped := treesOf(t, s, d), append(AppendTimestamp(nil, time.Second), value...)
	for _, key := range awkward {
		if !d.Contains(key) {
			continue
		}
		r.Put(Rows, []byte(key), []byte(value))
		r.Put(IDs, ExpiryName(nil, key, time.Second), stamped)
		r.Put(IDs, NonceName(nil, key, 1, 2), stamped)
		for i := range n {
			r.Put(IDs, Name(nil, key, fmt.Sprint(value, i)), stamped)
		}
	}
	meta := &Meta{Range: d, Applied: InitialApplied, Bytes: int64(len(value))}
	must(t, r.Save(meta))
	return meta
}

// everything lists Pebble's own pairs and those of every tree, beyond its span too, and checks that the store keeps nothing else.
func everything(t *testing.T, s *Store) (pairs []string) {
	t.Helper()
	requireNoLeaks(t, s)
	for _, prefix := range []byte{erasuresPrefix, metaPrefix, tombstonePrefix} {
		must(t, s.each(prefix, func(key, value []byte) error {
			pairs = append(pairs, fmt.Sprintf("%q=%q", key, value))
			return nil
		}))
	}
	for _, r := range s.ranges {
		for tree := range trees {
			must(t, r.Scan(tree, Bounds{}, func(key, value []byte) bool {
				pairs = append(pairs, fmt.Sprintf("r%d %d %q=%q", r.id, tree, key, value))
				return true
			}))
		}
	}
	return pairs
}

// requireNoLeaks checks that after a flush, Pebble's pairs and the folder's files are just those that the ranges need.
func requireNoLeaks(t *testing.T, s *Store) {
	t.Helper()
	must(t, errors.Join(s.Flush(), s.Reclaim()))
	var journalBytes, fileBytes int64
	needed := map[string]bool{}
	for _, r := range s.ranges {
		needed[string(rangeKey(metaPrefix, r.id))], needed[string(rangeKey(filesPrefix, r.id))] = true, true
		for tree := range trees {
			for _, l := range r.trees[tree].current() {
				journalBytes += l.journalBytes
				for save := l.firstSave; !l.InFile() && save <= l.lastSave; save++ {
					needed[string(journalKey(r.id, tree, save))] = true
				}
				if name := fmt.Sprintf("%08d.run", l.Number); l.InFile() && !needed[name] {
					needed[name], fileBytes = true, fileBytes+l.Bytes
				}
			}
		}
	}
	kept := runFiles(t, s)
	it, err := s.db.NewIter(nil)
	must(t, err)
	for it.First(); it.Valid(); it.Next() {
		if prefix := it.Key()[0]; prefix != erasuresPrefix && prefix != tombstonePrefix {
			kept = append(kept, string(it.Key()))
		}
	}
	must(t, it.Close())
	slices.Sort(kept)
	if !slices.Equal(kept, slices.Sorted(maps.Keys(needed))) {
		t.Fatalf("the store keeps\n%q\nand needs\n%q", kept, slices.Sorted(maps.Keys(needed)))
	}
	if s.journalBytes.Load() != journalBytes || s.folder.Bytes() != fileBytes {
		t.Fatalf("the store counts %d bytes of journal and %d of files, and has %d and %d", s.journalBytes.Load(), s.folder.Bytes(), journalBytes, fileBytes)
	}
}

func runFiles(t *testing.T, s *Store) []string {
	names, err := s.cfg.FS.List("/state/" + RunsDir)
	must(t, err)
	return names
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
			name := Name(nil, key, id)
			if k, i := SplitName(name); k != key || i != id {
				t.Errorf("%q and %q came back as %q and %q", key, id, k, i)
			}
			for _, at := range awkward {
				for _, span := range []keyspace.Span{{End: at}, {Start: at}} {
					b, want := IDs.Bounds(span), span.Contains(key)
					if b.contain(name) != want || b.contain(NonceName(nil, key, 0, 0)) != want || b.contain(ExpiryName(nil, key, time.Hour)) != want {
						t.Errorf("a name of the key %q is on the wrong side of %v", key, span)
					}
				}
			}
		}
	}
}

func stage(t *testing.T, view *View, to *Store, chunkBytes int) *Staging {
	defer view.Close()
	st := to.Stage(view.Meta)
	for last := false; !last; {
		chunk, end, err := view.Next(nil, chunkBytes)
		must(t, errors.Join(err, st.Add(chunk, end)))
		last = end
	}
	return st
}

func TestASnapshotReplacesItsRangeAndNothingElse(t *testing.T) {
	for how, treeBytes := range map[string]int64{"in memory": DefaultTreeBytes, "in files": 1} {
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
				compactAll(t, receiver, Policy{QuotaBytes: math.MaxInt64, TreeBytes: treeBytes})
				fill(t, receiver, old, "less old", 2)
				meta := fill(t, sender, next, "new", 3)
				fill(t, sender, describe(7, end, ""), "the sender's neighbour", 1)

				view := sender.Range(next.ID).View(meta)
				fill(t, sender, next, "too late for the view", 1)
				st := stage(t, view, receiver, 64)
				must(t, errors.Join(st.Install(), receiver.Flush()))
				st.Discard()
				after := platter.Copy()
				requireSame(t, receiver, want)

				after.LoseUnsynced()
				requireSame(t, open(t, after), want)
			})
		}
	}
}

func TestASnapshotWithForeignOrUnsortedKeysIsRefused(t *testing.T) {
	s, d := open(t, disk.New()), describe(5, "b", "m")
	for _, keys := range [][]string{{"a"}, {"m"}, {"c", "m"}, {"d", "c"}, {"c", "c"}} {
		for tree := range trees {
			var pages [trees][]byte
			var b page.Builder
			for _, key := range keys {
				pages[tree] = b.Append(pages[tree], [trees][]byte{[]byte(key), Name(nil, key, "id")}[tree], []byte("value"))
			}
			chunk := wire.Bytes(wire.Int(wire.Bytes(wire.Int(nil, 2), pages[Rows]), 2), pages[IDs])
			if err := s.Stage(Meta{Range: d}).Add(chunk, true); !errors.Is(err, ErrBadSnapshot) {
				t.Errorf("%q in tree %d: got %v", keys, tree, err)
			}
		}
	}
}

func TestErasingLeavesOnlyATombstone(t *testing.T) {
	s, d := open(t, disk.New()), describe(5, "", "")
	fill(t, s, d, "value", 20)
	compactAll(t, s, eager)
	fill(t, s, d, "later", 2)
	must(t, s.Range(d.ID).Erase(3))
	if tombstones, err := s.Tombstones(); err != nil || tombstones.Of(5) != 3 || len(everything(t, s)) != 2 { // and the count of them
		t.Errorf("the store holds %v: %v", everything(t, s), err)
	}
}

func TestAChecksumCoversEveryKindOfRow(t *testing.T) {
	s, d := open(t, disk.New()), describe(5, "a", "b")
	meta, r := fill(t, s, d, "value", 1), s.Range(d.ID)
	seen := map[uint64]bool{}
	for _, change := range []struct {
		Tree
		key []byte
	}{
		{Rows, []byte("b")}, {Rows, []byte("a")}, {IDs, Name(nil, "a", "another")}, {IDs, ExpiryName(nil, "a", time.Hour)},
		{Rows, []byte("c")}, {IDs, Name(nil, "b", "another")},
	} {
		r.Put(change.Tree, change.key, []byte("changed"))
		must(t, r.Save(meta))
		view := r.View(meta)
		sum, err := view.Checksum(func() {})
		must(t, err)
		view.Close()
		seen[sum] = true
	}
	if len(seen) != 4 {
		t.Errorf("three changes within the range and three beyond it gave %d checksums", len(seen))
	}
}

func TestAStoreReportsThatCompactionsAreBehindUntilTheyCatchUp(t *testing.T) {
	s := open(t, disk.New())
	for i := 0; !s.CompactionBehind(); i++ {
		if i > 100 || s.WriteStalled(0) {
			t.Fatal("runs pile up in memory unnoticed")
		}
		fill(t, s, describe(keyspace.RangeID(i), "", ""), strings.Repeat("x", 4<<10), 0)
	}
	compactAll(t, s, Policy{QuotaBytes: math.MaxInt64, TreeBytes: DefaultTreeBytes})
	if s.CompactionUrgent() || s.CompactionBehind() {
		t.Error("still behind")
	}
	if journal := s.journalBytes.Load(); journal < s.journalBudget()/2 {
		t.Errorf("only %d bytes stay in memory", journal)
	}
}

// A tree has a run for each save after a restart, which are more than a look-up takes at once.
func TestALookUpFindsTheNewestValueAmongManyRuns(t *testing.T) {
	const runs = 40
	r := treesOf(t, open(t, disk.New()), describe(2, "", ""))
	for save := range runs {
		for key := save; key < runs; key++ {
			r.Put(Rows, fmt.Append(nil, key), fmt.Append(nil, save))
		}
		made := r.unsaved(Rows, Bounds{})
		made[0].lastSave = uint64(save)
		r.trees[Rows].replace(0, 0, made...)
		r.trees[Rows].memtable.reset(maxKeptBytes)
	}
	for key := range runs {
		must(t, r.Get(Rows, fmt.Append(nil, key), func(value []byte) error {
			if string(value) != fmt.Sprint(key) {
				t.Errorf("%d has the value %q", key, value)
			}
			return nil
		}))
	}
}
