package statedb

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/hugepages"
)

var ledRanges = flag.Int("lookup.ranges", 64, "the ranges of BenchmarkLookUp, which take 14 MB of disk each")

// A range of the shop has shelfRows. Its newer runs have every so-manyth row, and the first of them are in memory.
const shelfRows, shelfRunsInMemory = 1_800_000, 4

var shelfStrides = [...]int{4001, 2003, 701, 251, 101, 37}

func shelfKey(b []byte, row int) []byte {
	b = append(b[:0], "larchmont/store/0412/gtin/00000000000000"...)
	for i, n := len(b)-1, row*250_000+row*7919%250_000; n > 0; i, n = i-1, n/10 {
		b[i] = byte('0' + n%10)
	}
	return b
}

func shelfRun(from, to, stride int) *sortedrun.Run {
	w := sortedrun.NewWriter(page.Rows, int64((to-from)/stride*min(stride-1, 1)))
	var key []byte
	for row := from; row < to; row += stride {
		value := []byte{2, byte(row) | 0x80, 1, 0}
		if hasHolds := stride > 1 && row/stride%3 == 0; hasHolds {
			value = []byte{2, byte(row) | 0x80, 1, 2, 0x80, 0x80, 0x80, 1, 0}
		}
		key = shelfKey(key, row)
		w.Add(key, value)
	}
	return w.InMemory()
}

// shelves returns a store with ranges like those that a node of the shop leads. All have copies of the same runs.
func shelves(b *testing.B) *Store {
	hugepages.AdviseHeap(2 << 30)
	cfg := config(vfs.Default)
	cfg.Dir, cfg.MemoryBytes, cfg.BufferPool = b.TempDir(), 4<<30, bufferpool.New(3<<30)
	s, err := Open(cfg)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { s.Close() })
	var runs []*sortedrun.Run
	for _, stride := range shelfStrides {
		runs = append(runs, shelfRun(0, shelfRows, stride))
	}
	for file := 3; file > 0; file-- {
		runs = append(runs, shelfRun((file-1)*shelfRows/3, file*shelfRows/3, 1))
	}
	for id := range keyspace.RangeID(*ledRanges) {
		r := s.newRange(id)
		s.add(r)
		for age, run := range runs {
			run = sortedrun.InMemory(run.Summary, bytes.Clone(run.Data()))
			if age >= shelfRunsInMemory {
				run = intoFile(b, s, run, age < len(shelfStrides))
			}
			r.trees[Rows].replace(age, age, layer{Run: run, lastSave: uint64(1 + max(0, len(shelfStrides)-age))})
		}
	}
	return s
}

func intoFile(b *testing.B, s *Store, run *sortedrun.Run, filtered bool) *sortedrun.Run {
	keys := int64(0)
	if filtered {
		keys = run.Pairs
	}
	w := sortedrun.NewWriter(page.Rows, keys)
	file, err := s.folder.Create(w)
	m := sortedrun.NewMerge([]*sortedrun.Run{run}, nil, nil)
	for m.Next() {
		w.Add(m.Key, m.Value)
	}
	if err = errors.Join(err, m.Close()); err == nil {
		run, err = file.Finish()
	}
	if err != nil {
		b.Fatal(err)
	}
	return run
}

// BenchmarkLookUp finds rows, of which half are in the oldest runs, in batches of several sizes.
// "files" has no buffer pool, and so reads each page from the kernel's cache.
func BenchmarkLookUp(b *testing.B) {
	s := shelves(b)
	for _, source := range []string{"files", "pool"} {
		for _, r := range s.ranges {
			r.SetServed(source == "pool")
		}
		warm(s)
		for _, batch := range []int{1, 8, 64} {
			b.Run(fmt.Sprint(source, "/", batch), func(b *testing.B) { lookUpShelves(b, s, batch) })
		}
	}
}

func lookUpShelves(b *testing.B, s *Store, batch int) {
	var f RowFinder
	keys := make([][]byte, batch)
	for range b.N/batch + 1 {
		for i := range keys {
			row := rand.IntN(shelfRows)
			if run := rand.IntN(2 * len(shelfStrides)); run < len(shelfStrides) {
				row -= row % shelfStrides[run]
			}
			keys[i] = shelfKey(keys[i], row)
			f.Add(s.ranges[rand.IntN(len(s.ranges))], keys[i])
		}
		f.Find(true)
		for i := range keys {
			if value, err := f.Row(i); len(value) == 0 {
				b.Fatalf("%s is missing: %v", keys[i], err)
			}
		}
		f.Reset()
	}
}
