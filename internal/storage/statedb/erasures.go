package statedb

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/wire"
)

// Erasures counts the tombstones that have ever been flushed. A store that has gone back to an
// earlier state can replay all else that it lost, but a replica's log is dropped behind its tombstone.
func (s *Store) Erasures() uint64 { return s.erasures.flushed.Load() }

type erasures struct {
	mu        sync.Mutex // orders the batches that write the count
	committed atomic.Uint64
	flushed   atomic.Uint64
}

func (e *erasures) load(s *Store) error {
	return s.each(erasuresPrefix, func(_, value []byte) error {
		r := wire.Read(value)
		e.committed.Store(r.Uint())
		e.flushed.Store(e.committed.Load())
		return r.Err()
	})
}

// commit counts a batch that leaves a tombstone.
func (e *erasures) commit(b *batch) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	b.set([]byte{erasuresPrefix}, wire.Uint(nil, e.committed.Load()+1))
	err := b.commit()
	if err == nil {
		e.committed.Add(1)
	}
	return err
}

// noteFlushed takes the count that was committed when a flush began. Flushes may end in any order.
func (e *erasures) noteFlushed(n uint64) {
	for old := e.flushed.Load(); old < n && !e.flushed.CompareAndSwap(old, n); {
		old = e.flushed.Load()
	}
}
