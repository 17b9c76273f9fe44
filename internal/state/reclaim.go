package state

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// LimitCompactions lets compactions write only so many more bytes, until it is called again. One that
// needs more fails and is tried later, which leaves the last of the disk to flushes and the log.
func (s *Store) LimitCompactions(bytes int64) error {
	s.room.Store(bytes)
	return s.adaptCuts(bytes)
}

// Unflushed is about how many bytes have been committed and are not yet in tables.
func (s *Store) Unflushed() int64 { return s.unflushed.Load() }

// Untidy returns the bounds of the tables that a Cramped store should compact, the deepest first: those of
// level 0 that span a cut, and if asked, those whose deletions have yet to meet what they delete.
func (s *Store) Untidy(deletions bool) ([]Bounds, error) {
	levels, err := s.db.SSTables(pebble.WithProperties())
	if err != nil {
		return nil, err
	}
	var all []Bounds
	for level, tables := range slices.Backward(levels[:len(levels)-1]) {
		for _, t := range tables {
			if deletions && t.Properties.NumDeletions > 0 || level == 0 && s.currentCuts().divide(t.Smallest.UserKey, t.Largest.UserKey) {
				all = append(all, Bounds{slices.Clone(t.Smallest.UserKey), append(slices.Clone(t.Largest.UserKey), 0)})
			}
		}
	}
	return all, nil
}

// Reclaim gives back the space of what was deleted within bounds. Left to itself, Pebble
// does that only as new writes push the deletions down, and a full disk takes none.
func (s *Store) Reclaim(b Bounds) error {
	return s.db.Compact(context.Background(), b.Lower, b.Upper, true)
}
