package apply

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/rowcache"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
)

// Shared is the part of a machine that any goroutine may use: its rows in the
// node's cache, and those in the store that have not changed since they were saved.
//
// A row that another goroutine has read from the store is current if the machine
// is still in the same interval, and has not noted the key as changed. The machine notes
// a key before it writes to the cache, and that test is made under the cache's lock. So
// a look-up that finishes late, after a write, a save, a split or a snapshot, leaves no trace.
type Shared struct {
	env     *Env
	owner   rowcache.Owner
	current *atomic.Pointer[interval] // nil once the machine is closed
}

// interval is the time from one save to the next, in which the store's copy of the range stands still.
type interval struct {
	desc    *keyspace.Descriptor
	reader  *state.Reader
	changed atomic.Pointer[keySet] // nil while there is no change
}

// keySet is a Bloom filter. It errs for about one key in a hundred when a save is due.
type keySet [256]atomic.Uint64

func (s *keySet) probe(tag uint32) (*atomic.Uint64, uint64) {
	return &s[tag>>24], 1<<(tag&63) | 1<<(tag>>6&63) | 1<<(tag>>12&63)
}

func tag(key string) uint32 { return uint32(xxh3.HashString(key)) }

func (iv *interval) noteChange(tag uint32) {
	set := iv.changed.Load()
	if set == nil {
		set = new(keySet)
		iv.changed.Store(set)
	}
	word, mask := set.probe(tag)
	word.Or(mask)
}

func (iv *interval) mayHaveChanged(tag uint32) bool {
	set := iv.changed.Load()
	if set == nil {
		return false
	}
	word, mask := set.probe(tag)
	return word.Load()&mask == mask
}

// Shared returns what other goroutines may use of the machine.
func (m *Machine) Shared() Shared { return m.rows.Shared }

// OfOneRow reports whether all that a call needs of the rows is its key's.
func OfOneRow(call *command.Call) bool {
	op := call.Commands[0].Op
	return op != command.Scan && op != command.Holds && op != command.StockLoad && !op.System()
}

// Cached reports whether a key's row is in memory.
func (s Shared) Cached(key string) bool { return s.env.Cache.Has(s.owner, key) }

// ReadCached answers a call of reads OfOneRow from the applied state, if the cache has that row.
func (s Shared) ReadCached(call *command.Call) bool {
	row, ok := s.env.Cache.Get(s.owner, call.Key)
	if ok {
		call.Results = readRow(call.Results[:0], call.Commands, row)
	}
	return ok
}

// ReadStored is like ReadCached, but waits for the store. If it reports false, only the machine can answer.
func (s Shared) ReadStored(call *command.Call) (bool, error) {
	if s.ReadCached(call) {
		return true, nil // an earlier read of the same row has brought it in
	}
	row, ok, err := s.Fetch(call.Key)
	if ok {
		call.Results = readRow(call.Results[:0], call.Commands, row)
	}
	return ok, err
}

// Fetch reads a row from the store, and reports whether it is the applied one. If so, it also caches it.
func (s Shared) Fetch(key string) (row rules.Row, ok bool, err error) {
	iv, tag := s.current.Load(), tag(key)
	if iv == nil || !iv.desc.Contains(key) || iv.mayHaveChanged(tag) {
		return row, false, nil
	}
	var buffer [64]byte
	err = iv.reader.Get(state.RowKey(buffer[:0], iv.desc, key), func(value []byte) (err error) {
		row, err = rules.DecodeRow(value)
		return err
	})
	if err != nil {
		return row, false, err
	}
	s.env.Observer.Event(observe.RowFetched, iv.desc.ID)
	return row, s.env.Cache.Fill(s.owner, key, row, func() bool { return !iv.mayHaveChanged(tag) && s.current.Load() == iv }), nil
}

func readRow(results []command.Result, reads []command.Command, row rules.Row) []command.Result {
	for i := range reads {
		results = append(results, rules.Read(&reads[i], row))
	}
	return results
}
