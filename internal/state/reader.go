package state

import (
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Reader looks up one range's keys as they were when it was made.
//
// Most of what a lone Get costs is opening a table at every level. A range's
// keys lie in few tables, and a Reader keeps them open. It also keeps them from
// being deleted, so it should be closed within seconds.
type Reader struct {
	store *Store
	it    *pebble.Iterator
}

// NewReader returns a Reader of the keys within b.
func (s *Store) NewReader(b Bounds) (*Reader, error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: b.Lower, UpperBound: b.Upper})
	if err != nil {
		return nil, err
	}
	r := &Reader{store: s, it: it}
	s.borrowed.add(r)
	return r, nil
}

// Get returns a key's value, or nil. It is valid until the next call.
func (r *Reader) Get(key []byte) ([]byte, error) {
	if !r.it.SeekPrefixGE(key) {
		return nil, r.it.Error()
	}
	return r.it.ValueAndErr()
}

// Close releases the Reader.
func (r *Reader) Close() {
	r.store.borrowed.remove(r)
	_ = r.it.Close() // it could only repeat an error that Get has returned
}

// borrowed tracks open views and readers, so that a store can close while work on them is abandoned.
type borrowed struct {
	mu   sync.Mutex
	open map[closer]struct{}
}

type closer interface{ Close() }

func (b *borrowed) add(c closer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil {
		b.open = map[closer]struct{}{}
	}
	b.open[c] = struct{}{}
}

func (b *borrowed) remove(c closer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.open, c)
}

func (b *borrowed) closeAll() {
	for _, c := range slices.Collect(maps.Keys(b.open)) {
		c.Close()
	}
}
