package statedb

import (
	"math"
	"testing"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

func TestARangeKeepsNoMoreThanItsShareForItsNextSave(t *testing.T) {
	const shareBytes = 64 << 10
	s, d := open(t, disk.New()), describe(1, "", "")
	s.SetKeptMemtableBytes(shareBytes)
	r := treesOf(t, s, d)
	for _, valueBytes := range []int{900_000, 3000, 900_000, 40_000} {
		r.Put(Rows, []byte("a"), make([]byte, valueBytes))
		r.Put(Rows, []byte("b"), []byte("small"))
		rows := &r.trees[Rows].memtable
		if valueBytes < shareBytes && cap(rows.buffer) > max(shareBytes, 8*len(rows.buffer)) {
			t.Errorf("a value of %d bytes has taken a buffer of %d", valueBytes, cap(rows.buffer))
		}
		if must(t, r.Save(&Meta{Range: d, Applied: InitialApplied})); cap(rows.buffer) > shareBytes {
			t.Errorf("after a value of %d bytes, the range keeps %d", valueBytes, cap(rows.buffer))
		}
	}
}

func TestAnOffsetInAMemtableNeverWraps(t *testing.T) {
	largest := uint64(math.MaxUint32)
	if endOffset(int(largest)) != math.MaxUint32 {
		t.Error("the largest offset is changed")
	}
	defer func() {
		if recover() == nil {
			t.Error("an offset has wrapped")
		}
	}()
	endOffset(int(largest + 1))
}
