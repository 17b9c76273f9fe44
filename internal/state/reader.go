package state

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// bytesPerReader of the store's memory allow one more Reader to keep its tables
// open. That takes an iterator and two blocks at each level: about a quarter of this.
const bytesPerReader = 256 << 10

// Reader looks up one range's keys. It must be closed when any of them changes.
//
// Most of what a lone Get costs is opening a table at every level. A range's
// keys lie in few tables, and a Reader keeps them open, unless too many others
// do already. That also keeps them from being deleted, so it should be closed
// within seconds.
type Reader struct {
	store  *Store
	bounds Bounds

	mu sync.Mutex       // against recall
	it *pebble.Iterator // nil while no tables are open
}

// NewReader returns a Reader of the keys within b.
func (s *Store) NewReader(b Bounds) *Reader { return &Reader{store: s, bounds: b} }

// Get passes a key's value, if it has one, to use, which must not keep it.
func (r *Reader) Get(key []byte, use func(value []byte) error) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.it == nil {
		if !r.store.readers.add(r, min(int(r.store.cfg.MemoryBytes/bytesPerReader), r.store.readersByFiles())) {
			return r.store.Get(key, use)
		}
		if r.it, err = r.store.db.NewIter(&pebble.IterOptions{LowerBound: r.bounds.Lower, UpperBound: r.bounds.Upper}); err != nil {
			return err
		}
	}
	if !r.it.SeekPrefixGE(key) {
		return r.it.Error()
	}
	value, err := r.it.ValueAndErr()
	if err != nil {
		return err
	}
	return use(value)
}

// Close releases the Reader.
func (r *Reader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.release()
}

func (r *Reader) release() {
	r.store.readers.remove(r)
	if r.it != nil {
		_ = r.it.Close() // it could only repeat an error that Get has returned
		r.it = nil
	}
}

// recall has the Readers let go of the memtables that have been flushed since
// it last ran. Pebble takes every memtable that is still held out of the block
// cache, and a few seconds' worth can leave no cache at all.
func (s *Store) recall() {
	if !s.flushed.Load() || !s.flushed.Swap(false) {
		return
	}
	for _, r := range s.readers.all() {
		if r.mu.TryLock() { // one that is waiting for the disk is left until the next flush
			r.release()
			r.mu.Unlock()
		}
	}
}

// unlimited is for a borrower that cannot do without.
const unlimited = math.MaxInt

// borrowed tracks open views or readers, so that a store can close while work on them is abandoned.
type borrowed[T closer] struct {
	mu   sync.Mutex
	open map[T]struct{}
}

type closer interface {
	comparable
	Close()
}

// add reports whether there were fewer than limit, and takes c only then.
func (b *borrowed[T]) add(c T, limit int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) >= limit {
		return false
	}
	if b.open == nil {
		b.open = map[T]struct{}{}
	}
	b.open[c] = struct{}{}
	return true
}

func (b *borrowed[T]) remove(c T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.open, c)
}

func (b *borrowed[T]) all() []T {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Collect(maps.Keys(b.open))
}

func (b *borrowed[T]) closeAll() {
	for _, c := range b.all() {
		c.Close()
	}
}
