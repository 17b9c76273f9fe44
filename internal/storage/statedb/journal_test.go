package statedb

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// saveNoise saves a row of that size, which packing cannot make smaller.
func saveNoise(t *testing.T, s *Store, key string, bytes int) {
	d, value := describe(2, "", ""), make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(bytes)}).Read(value) // it cannot fail
	r := treesOf(t, s, d)
	r.Put(Rows, []byte(key), value)
	must(t, r.Save(&Meta{Range: d, Applied: InitialApplied}))
}

// withoutSegments leaves too little room for them, so that all saves stay in Pebble.
var withoutSegments = Policy{QuotaBytes: 4 << 20, TreeBytes: DefaultTreeBytes}

func TestALargeRunIsJournalledInPieces(t *testing.T) {
	d := disk.New()
	s := open(t, d)
	s.SetPolicy(withoutSegments)
	sizes := []int{1 << 20, 10, 3 * pieceBytes / 2, pieceBytes, 20, 1 << 20}
	for short := range 64 { // one of these runs ends where a piece does
		sizes = append(sizes, 5*pieceBytes-short)
	}
	for i, bytes := range sizes {
		saveNoise(t, s, fmt.Sprint(i), bytes)
	}
	must(t, s.each(journalPrefix, func(key, value []byte) error {
		if len(value) > 64<<10+journalKeyBytes {
			return fmt.Errorf("a pair of %d bytes, of which Pebble's compactions may hold a hundred", len(value))
		}
		return nil
	}))
	want := everything(t, s)

	d.Unmount()
	s = open(t, d)
	if !slices.Equal(everything(t, s), want) {
		t.Error("the rows differ after a restart")
	}
	compactAll(t, s, eager)
	if !slices.Equal(everything(t, s), want) {
		t.Error("the rows differ after a compaction")
	}
}

func TestARunThatLacksAPieceIsNotLoaded(t *testing.T) {
	for _, lost := range []uint64{2, 3} {
		d := disk.New()
		s := open(t, d)
		s.SetPolicy(withoutSegments)
		saveNoise(t, s, "k", 5*pieceBytes/2)
		b := s.newBatch()
		b.delete(journalKey(2, Rows, lost))
		must(t, errors.Join(b.commit(), s.Flush()))
		d.Unmount()
		if _, err := Open(config(d.Mount(nil))); !errors.Is(err, errPieces) {
			t.Errorf("without piece %d: %v", lost, err)
		}
	}
}

func TestSplitsDoNotJournalTheWholeParentForEachChild(t *testing.T) {
	const rows, rowBytes = 256, 2 << 10
	platter := disk.New()
	s, key := open(t, platter), func(i int) string { return fmt.Sprintf("k%03d", i) }
	for i := range rows {
		saveNoise(t, s, key(i), rowBytes+i)
	}
	before, d := s.journalBytes.Load(), describe(2, "", "")
	for i := rows - 1; i > 0; i-- {
		right := describe(keyspace.RangeID(2+i), key(i), d.End)
		d = describe(2, "", key(i))
		_, err := s.Range(2).Split(&Meta{Range: d, Applied: InitialApplied}, &Meta{Range: right})
		must(t, err)
	}
	if after := s.journalBytes.Load(); after > 3*before {
		t.Errorf("the journal has grown from %d bytes to %d", before, after)
	}
	must(t, s.Flush())
	s = open(t, platter.Copy())
	for i := range rows {
		must(t, s.Range(keyspace.RangeID(2+i)).Get(Rows, []byte(key(i)), func(value []byte) error {
			if len(value) != rowBytes+i {
				return fmt.Errorf("%s has %d bytes", key(i), len(value))
			}
			return nil
		}))
	}
}
