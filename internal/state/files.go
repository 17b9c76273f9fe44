package state

import "math"

const (
	// ampleTables is more tables than a store of 50 GB has, so nothing can pin more than this.
	ampleTables = 4096
	// tablesPerReader is how many a Reader may pin: one in each layer and level.
	tablesPerReader = 12
)

// CachedTables returns the MaxOpenFiles with which a store keeps to that many descriptors for its tables.
// Those that Readers pin stay open whatever Pebble's cache does, so where descriptors are few they get half.
func CachedTables(descriptors int) int {
	if descriptors < ampleTables {
		return descriptors / 2
	}
	return min(descriptors, 2*ampleTables)
}

// readersByFiles returns how many Readers there are descriptors for.
func (s *Store) readersByFiles() int {
	if s.options.MaxOpenFiles < ampleTables {
		return s.options.MaxOpenFiles / tablesPerReader
	}
	return math.MaxInt
}
