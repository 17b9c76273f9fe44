package statedb

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// The benchmarks have as many ranges as a node of the shop, so that the processor's caches hold as little of each.
const benchRanges, benchRows = 2000, 400_000

func benchKey(b []byte, row int) []byte {
	return strconv.AppendInt(append(b[:0], "stock/"...), int64(1e9+row), 10)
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
