package statedb

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// Pebble multiplies this option by the number of layers in its top level, which are not limited here.
func TestTheFlushSplitDoesNotOverflowInsidePebble(t *testing.T) {
	const layers = 1 << 20
	if bytes := newOptions(config(nil), nil).FlushSplitBytes; bytes > math.MaxInt64/layers {
		t.Errorf("%d layers of %d bytes overflow", layers, bytes)
	}
}

// Pebble raises a store's format as it opens it, and the build before could then not be put back.
func TestPebblesFormatIsStillThatOfV9(t *testing.T) {
	if got := newOptions(config(nil), nil).FormatMajorVersion; got != 24 {
		t.Errorf("it is %d: raise it only for a folder whose label is of a later version; see package formats", got)
	}
}

// Without its own log, Pebble promises nothing about a crash. The store needs what is left to be a prefix of whole
// batches that reaches the last flush. So this holds every version of Pebble to that, through memtables that fill
// up by themselves, batches that are larger than a memtable, and a compaction.
func TestWithoutItsLogPebbleKeepsAPrefixOfWholeBatches(t *testing.T) {
	type crash struct {
		disk    *disk.Disk
		flushed int // batches
	}
	const batches, keysPerBatch = 60, 4
	var mu sync.Mutex
	var crashes []crash
	platter, flushed := disk.New(), 0
	open(t, platter) // which makes the folder durable
	platter = platter.Copy()
	fs := platter.Mount(func(op disk.Op, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		if op != disk.Read && op != disk.Write {
			crashes = append(crashes, crash{platter.Copy(), flushed})
		}
		return nil
	})
	options := newOptions(config(fs), fs)
	options.MemTableSize = 256 << 10
	db, err := pebble.Open("/state", options)
	must(t, err)
	for number := range batches {
		batch, value := db.NewBatch(), make([]byte, 10<<10)
		if number%17 == 16 {
			value = make([]byte, 100<<10)
		}
		for part := range keysPerBatch { // the keys lie apart, so that a flush that was split would part them
			must(t, batch.Set(binary.BigEndian.AppendUint16([]byte{byte(part)}, uint16(number)), value, nil))
		}
		must(t, batch.Commit(pebble.NoSync))
		if number == batches/2 {
			must(t, db.Flush())
			mu.Lock()
			flushed = number + 1
			mu.Unlock()
			must(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		}
	}
	must(t, db.Close())

	lengths := map[int]bool{}
	for i, c := range crashes {
		c.disk.LosePower(uint64(i + 1))
		fs := c.disk.Mount(nil)
		db, err := pebble.Open("/state", newOptions(config(fs), fs))
		must(t, err)
		var kept [keysPerBatch]int
		for part := range keysPerBatch {
			must(t, (&Store{db: db}).each(byte(part), func(key, _ []byte) error {
				if number := int(binary.BigEndian.Uint16(key[1:])); number != kept[part] {
					t.Fatalf("crash %d has kept batch %d without batch %d", i, number, kept[part])
				}
				kept[part]++
				return nil
			}))
		}
		must(t, db.Close())
		if lengths[kept[0]] = true; slices.Min(kept[:]) != slices.Max(kept[:]) || kept[0] < c.flushed {
			t.Fatalf("crash %d has kept parts of %v batches, of which %d had been flushed", i, kept, c.flushed)
		}
	}
	if len(lengths) < 4 {
		t.Errorf("%d crashes left only these prefixes: %v", len(crashes), lengths)
	}
}
