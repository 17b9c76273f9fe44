package statedb

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/hugepages"
)

// The benchmarks have as many ranges as a node of the shop, so that the processor's caches hold as little of each.
const benchRanges, benchRows = 2000, 400_000

func benchKey(b []byte, row int) []byte {
	return strconv.AppendInt(append(b[:0], "stock/"...), int64(1e9+row), 10)
}

// benchTrees returns trees with a run of each size. All are in memory, which takes up to 6 GB and leaves out the kernel's part.
func benchTrees(t Tree, sizes ...int) []tree {
	hugepages.AdviseHeap(8 << 30)
	all := make([]tree, benchRanges)
	var key []byte
	for age, pairs := range sizes {
		o := newOutput(t, age == len(sizes)-1, int64(pairs))
		for i := range pairs {
			key = benchKey(key, i*benchRows/pairs)
			o.add(key, []byte("<12>"))
		}
		made, _ := o.finish()
		for _, i := range rand.Perm(len(all)) {
			all[i].replace(age, age, layer{Run: sortedrun.InMemory(made[0].Summary, bytes.Clone(made[0].Data())), lastSave: uint64(len(sizes) - age)})
		}
	}
	return all
}

func BenchmarkLookUp(b *testing.B) {
	lookUp := func(b *testing.B, all []tree, firstRow int) {
		var key []byte
		for b.Loop() {
			key = benchKey(key, firstRow+rand.IntN(benchRows))
			_ = all[rand.IntN(len(all))].get(key, sortedrun.Hash(key), 0, true, func([]byte) error { return nil })
		}
	}
	b.Run("row", func(b *testing.B) { lookUp(b, benchTrees(Rows, 100, 400, 1600, 6400, 20_000, benchRows), 0) })
	b.Run("new-id", func(b *testing.B) { lookUp(b, benchTrees(IDs, 100, 200, 800, 3200, 6400, 12_000, 24_000), benchRows) })
}

// BenchmarkSave saves 100 rows and 100 ids, with the merges in memory that follow. Each range is saved 32 times.
func BenchmarkSave(b *testing.B) {
	var key, name []byte
	stamped := append(AppendTimestamp(nil, time.Second), "done"...)
	for b.Loop() {
		cfg := config(vfs.Default)
		cfg.Dir, cfg.MemoryBytes = b.TempDir(), 4<<30
		s, err := Open(cfg)
		for i := 0; i < benchRanges && err == nil; i++ {
			err = s.Stage(Meta{Range: describe(keyspace.RangeID(i+1), "", "")}).Install()
		}
		for i := 0; i < 32*benchRanges && err == nil; i++ {
			r := s.ranges[i%benchRanges]
			for range 100 {
				key = benchKey(key, rand.IntN(benchRows))
				name = strconv.AppendUint(append(name[:0], key...), rand.Uint64(), 36)
				r.Put(Rows, key, []byte("<12>"))
				r.Put(IDs, name, stamped)
			}
			err = r.Save(&Meta{Range: describe(r.id, "", "")})
		}
		if err != nil || s.Close() != nil {
			b.Fatal(err)
		}
	}
}
