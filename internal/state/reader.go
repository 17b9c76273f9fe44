package state

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/keyspace"
)

// bytesPerReader of the store's memory allow one more Reader to keep its tables
// open. That takes an iterator and two blocks at each level: about a quarter of this.
const bytesPerReader = 256 << 10

// Reader is a Source for one range. It must be closed when any of the range's keys changes.
// Any goroutine may use it, even after that, when it shows the store as it then is.
//
// Most of what a lone Get costs is opening a table at every level. A range's
// rows lie in few tables, and a Reader keeps them open, unless too many others
// do already. That also keeps them from being deleted, so the store recalls them.
type Reader struct {
	store  *Store
	bounds Bounds

	mu     sync.Mutex
	rows   *rows        // nil while no tables are open
	filter *looseFilter // as it was when they were opened
	closed atomic.Bool
}

// NewReader returns a Reader for a range.
func (s *Store) NewReader(d *keyspace.Descriptor) *Reader {
	return &Reader{store: s, bounds: RowBounds(d, d.Span)}
}

// Get implements Source.
func (r *Reader) Get(key []byte, use func(value []byte) error) (err error) {
	r.store.lookups.Add(1)
	if !isRow(key) || !r.mu.TryLock() {
		return r.store.Get(key, use)
	}
	defer r.unlock()
	if r.rows == nil {
		if r.closed.Load() || !r.store.readers.add(r, min(int(r.store.cfg.MemoryBytes/bytesPerReader), r.store.readersByFiles())) {
			return r.store.Get(key, use)
		}
		r.filter = r.store.loose.Load().current
		if r.rows, err = openRows(r.store.db, r.bounds, pageBounds(r.bounds)); err != nil {
			return err
		}
	}
	large := false
	err = r.rows.get(key, r.filter.mayHold(key), func(value []byte) error {
		large = len(value) > bytesPerReader/16
		return use(value)
	})
	if large {
		r.release() // its block is larger than a Reader may keep
	}
	return err
}

func (r *Reader) unlock() {
	if r.closed.Load() {
		r.release()
	}
	r.mu.Unlock()
}

// Close lets go of the tables. It does not wait for a look-up that is under way, which then does so.
func (r *Reader) Close() {
	r.closed.Store(true)
	r.tryRelease()
}

func (r *Reader) tryRelease() {
	if r.mu.TryLock() {
		r.release()
		r.mu.Unlock()
	}
}

func (r *Reader) release() {
	r.store.readers.remove(r)
	if r.rows != nil {
		_ = r.rows.close() // it could only repeat an error that Get has returned
		r.rows, r.filter = nil, nil
	}
}

// recall has the Readers let go of the memtables and tables that flushes and compactions
// have replaced since it last ran. Pebble takes every memtable that is still held out of
// the block cache, and a few seconds' worth can leave no cache at all.
func (s *Store) recall() {
	if !s.replaced.Load() || !s.replaced.Swap(false) {
		return
	}
	for _, r := range s.readers.all() {
		r.tryRelease() // one that is waiting for the disk is left until the next time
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
