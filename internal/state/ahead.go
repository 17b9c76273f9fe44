package state

import "github.com/larchkv/larch/internal/run"

// SavedIDs is some names, each with the value that it had among a range's saved IDs, or with none.
type SavedIDs struct{ table memtable }

// NewSavedIDs returns one with room for about so many names, of so many bytes with their values.
func NewSavedIDs(names, bytes int) *SavedIDs {
	return &SavedIDs{memtable{expectPairs: names, expectBytes: bytes}}
}

// Bytes is roughly the memory that s takes.
func (s *SavedIDs) Bytes() int { return s.table.bytes() }

// FindSavedID adds a name to s. Any goroutine may call it.
func (r *Range) FindSavedID(name []byte, s *SavedIDs) error {
	hash := run.Hash(name)
	return r.trees[IDs].get(name, hash, true, func(value []byte) error {
		s.table.put(name, value, hash)
		return nil
	})
}

// Trust has Get take the names in s from there, and not from the runs, until the next Trust or save.
// They must all have been found since the last save. Compactions do not matter, since they change nothing that counts.
func (r *Range) Trust(s *SavedIDs) { r.trusted = s }
