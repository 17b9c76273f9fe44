package state

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// largeCompactionBytes is about the most that one compaction writes: all of level 0 and the level below it.
	largeCompactionBytes = 2 << 30
	// maxCuts bounds the tables that one flush makes. With so many, no more are added.
	maxCuts = 512
)

// cuts are keys of rows, in order, that no new table may span.
//
// A compaction frees its inputs only when it has written all its outputs, and tables that overlap
// in a chain must be compacted together. On a disk that is nearly full, that would never fit, and
// nothing deleted could ever be reclaimed. So while there is still room for it, the rows
// are divided into stretches of about one table, which are compacted apart from then on.
type cuts [][]byte

// after returns the first cut beyond a key, or nil.
func (c cuts) after(key []byte) []byte {
	i, found := slices.BinarySearchFunc(c, key, bytes.Compare)
	if found {
		i++
	}
	if i == len(c) {
		return nil
	}
	return c[i]
}

// divide reports whether a cut lies between two keys.
func (c cuts) divide(lower, upper []byte) bool {
	cut := c.after(lower)
	return cut != nil && bytes.Compare(cut, upper) <= 0
}

// refined returns c with a cut between any two neighbours among some tables. No cut ever moves, or tables would chain again.
func (c cuts) refined(tables []pebble.SSTableInfo) cuts {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	next := slices.Clone(c)
	var end []byte
	for _, t := range tables {
		start := t.Smallest.UserKey
		if bytes.Compare(start, end) <= 0 {
			continue
		}
		if end != nil && !c.divide(end, start) && len(next) < maxCuts {
			next = append(next, slices.Clone(start))
		}
		end = t.Largest.UserKey
	}
	slices.SortFunc(next, bytes.Compare)
	return next
}

// Cramped reports whether the disk has so little room that the store keeps its compactions small.
func (s *Store) Cramped() bool { return s.cuts.Load() != nil }

func (s *Store) currentCuts() cuts {
	if c := s.cuts.Load(); c != nil {
		return *c
	}
	return nil
}

// adaptCuts follows the room that compactions have, and the tables of the level that takes those of level 0.
func (s *Store) adaptCuts(room int64) error {
	needed := min(2*s.Bytes(), largeCompactionBytes)
	if room > 2*needed || room > needed && !s.Cramped() {
		s.cuts.Store(nil)
		return nil
	}
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter([]byte{valuePrefix}, []byte(toolNotes)))
	if err != nil {
		return err
	}
	base := 1 + slices.IndexFunc(levels[1:], func(tables []pebble.SSTableInfo) bool { return len(tables) > 0 })
	s.cuts.Store(new(s.currentCuts().refined(levels[base])))
	return nil
}
