package state

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// LimitCompactions lets compactions write only so many more bytes, until it is called again. One that
// needs more fails and is tried later, which leaves the last of the disk to flushes and the log.
func (s *Store) LimitCompactions(bytes int64) { s.room.Store(bytes) }

// Deletions returns the bounds of each table whose deletions have yet to meet what they delete, the deepest first.
func (s *Store) Deletions() ([]Bounds, error) {
	levels, err := s.db.SSTables(pebble.WithProperties())
	if err != nil {
		return nil, err
	}
	var all []Bounds
	for _, level := range slices.Backward(levels[:len(levels)-1]) {
		for _, t := range level {
			if t.Properties.NumDeletions > 0 {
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
