package state

import (
	"bytes"
	"math/bits"
	"runtime"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/hugepages"
)

// looseFilter is a Bloom filter of the keys of all the store's loose rows. Those lie in
// many layers and pages in few, so a look-up that it spares the former costs a third.
// Any goroutine may use it.
type looseFilter struct {
	words []atomic.Uint64
	fresh atomic.Int64 // the keys that have set a bit
}

func newLooseFilter(bytes int64) *looseFilter {
	f := new(looseFilter)
	f.words = hugepages.Slice[atomic.Uint64](f, int(bytes/8)+1)
	return f
}

func (f *looseFilter) probe(hash uint64) (*atomic.Uint64, uint64) {
	i, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[i], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f *looseFilter) add(hashes []uint64) {
	if f == nil {
		return
	}
	fresh := 0
	for _, hash := range hashes {
		if word, mask := f.probe(hash); word.Load()&mask != mask {
			word.Or(mask)
			fresh++
		}
	}
	f.fresh.Add(int64(fresh)) // which also keeps f, and so its memory, alive until here
}

// mayHold is true of every key if there is no filter yet.
func (f *looseFilter) mayHold(key []byte) bool {
	if f == nil {
		return true
	}
	defer runtime.KeepAlive(f)
	word, mask := f.probe(xxh3.Hash(key))
	return word.Load()&mask == mask
}

// looseFilters is the filter in use, and the one that is being made to replace it. Either may be nil.
type looseFilters struct{ current, next *looseFilter }

// noteLoose must follow the writing of loose rows, and come before anybody needs to read them. A
// new filter then gets each from here, or else was begun after they were written, and finds them itself.
func (s *Store) noteLoose(hashes []uint64) {
	filters := s.loose.Load()
	filters.current.add(hashes)
	filters.next.add(hashes)
}

// filterShare of the store's memory is the size of a looseFilter.
const filterShare = 16

// Refilter does a little of making a new looseFilter, if the store has none, or if rows that have since
// been packed have filled it. It reports whether there is more to do. One goroutine at a time may call it.
func (s *Store) Refilter() (more bool, err error) {
	const keysPerWord, keysPerTurn = 8, 2048
	filters, r := s.loose.Load(), &s.refiltering
	if f := filters.current; filters.next == nil {
		if f != nil && f.fresh.Load() < max(keysPerWord*int64(len(f.words)), 2*r.found) {
			return false, nil
		}
		filters = &looseFilters{f, newLooseFilter(s.cfg.MemoryBytes / filterShare)}
		s.loose.Store(filters)
		r.unread = whole(valuePrefix)
	}
	hashes, read := make([]uint64, 0, keysPerTurn), 0
	err = scanPairs(s.db, r.unread, func(key, value []byte) bool {
		if more = len(hashes) == keysPerTurn || read > 1<<20; more {
			r.unread.Lower = bytes.Clone(key)
		} else {
			hashes, read = append(hashes, xxh3.Hash(key)), read+len(value)
		}
		return !more
	})
	if filters.next.add(hashes); !more && err == nil {
		r.found = filters.next.fresh.Load()
		s.loose.Store(&looseFilters{current: filters.next})
	}
	return more, err
}

// refiltering is how far Refilter has got.
type refiltering struct {
	unread Bounds
	found  int64 // by the last that was finished
}
