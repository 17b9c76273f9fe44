package apply

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rowcache"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Shared is the part of a machine that any goroutine may use: its rows in the
// node's cache, and those in its tree that have not changed since they were saved.
//
// A row that another goroutine has read from the tree is current if the machine
// is still in the same interval, and has not noted the key as changed. The machine notes
// a key before it writes to the cache, and that test is made under the cache's lock. So
// a look-up that finishes late, after a write, a save, a split or a snapshot, leaves no trace.
type Shared struct {
	env     *Env
	trees   *statedb.Range
	owner   rowcache.Owner
	clock   atomic.Int64             // the range's, which advances before an entry's writes are made
	current atomic.Pointer[interval] // nil once the machine is closed

	// origin is the local time at which the range's clock, run back from its last entry, would have read zero.
	origin atomic.Int64
}

// interval is the time from one save to the next, in which the saved rows stand still.
type interval struct {
	desc    *keyspace.Descriptor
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
func (m *Machine) Shared() *Shared { return m.shared }

// Clock returns the range's clock, as of an entry that is committed.
func (s *Shared) Clock() time.Duration { return time.Duration(s.clock.Load()) }

// IDBytes estimates the size of the range's holds and dedup records.
func (s *Shared) IDBytes() int64 { return s.trees.LogicalBytes(statedb.IDs) }

// CartBytes estimates the size of the range's unfinished carts and of the lines on its keys.
func (s *Shared) CartBytes() int64 { return s.trees.LogicalBytes(statedb.Carts) }

// HistoryBytes estimates the disk space of the range's history.
func (s *Shared) HistoryBytes() int64 {
	return s.trees.Packed(statedb.History, s.trees.LogicalBytes(statedb.History))
}

// HoldBytes estimates the part of IDBytes that so many live holds take.
func (s *Shared) HoldBytes(holds int64) int64 { return min(holds*s.trees.BytesPerID(), s.IDBytes()) }

// Packed estimates the disk space of the range without its history, if its rows have that size.
func (s *Shared) Packed(rowBytes int64) int64 {
	return s.trees.Packed(statedb.Rows, rowBytes) + s.trees.Packed(statedb.IDs, s.IDBytes()) +
		s.trees.Packed(statedb.Carts, s.CartBytes())
}

// OfOneRow reports whether all that a call needs of the rows is its key's.
func OfOneRow(call *command.Call) bool { return !call.Commands[0].Op.Alone() }

// Outcome says how far a look-up by another goroutine has got.
type Outcome uint8

// The outcomes.
const (
	Found        Outcome = iota
	NeedsDisk            // it was not to wait
	NeedsMachine         // the row is changing, or some of its holds have expired, or should have
)

// Read answers a call of reads OfOneRow from the applied state, if it can. wait says whether it may wait for the disk.
func (s *Shared) Read(call *command.Call, wait bool) (Outcome, error) {
	// The clock comes first. A row that is older than its reading may have had a hold extended since.
	clock := time.Duration(s.clock.Load())
	row, outcome, err := s.Fetch(call.Key, wait)
	if outcome != Found {
		return outcome, err
	}
	row, settled := holds.Settled(row, clock)
	if !settled || row.Expiring() > 0 && row.Due < s.overdue(s.env.Runtime.Now()) {
		return NeedsMachine, nil
	}
	call.Results = readRow(call.Results[:0], call.Commands, row)
	return Found, nil
}

// expiryGrace is for how long past its expiry a read may show a hold. The entry that expires it normally takes half as long.
const expiryGrace = 400 * time.Millisecond

// overdue returns the time, by the range's clock, before which a read that began at a local time must show no hold to expire.
func (s *Shared) overdue(began time.Duration) time.Duration {
	return began - expiryGrace - time.Duration(s.origin.Load())
}

// Fetch returns a key's applied row, as it was last settled, and leaves it in the cache.
func (s *Shared) Fetch(key string, wait bool) (row rules.Row, outcome Outcome, err error) {
	if row, cached := s.env.Cache.Get(s.owner, key); cached {
		return row, Found, nil
	}
	iv, tag := s.current.Load(), tag(key)
	if iv == nil || !iv.desc.Contains(key) || iv.mayHaveChanged(tag) {
		return row, NeedsMachine, nil
	}
	err = s.trees.SavedRow(wire.ViewBytes(key), wait, func(value []byte) (err error) {
		row, err = rules.DecodeRow(value)
		return err
	})
	switch {
	case err == nil:
	case errors.Is(err, statedb.ErrWouldWait):
		return row, NeedsDisk, nil
	default:
		return row, NeedsMachine, err
	}
	s.env.Lookups.Add(1)
	if wait {
		s.env.Observer.Event(observe.RowFetched, iv.desc.ID)
	}
	if !s.env.Cache.Fill(s.owner, key, row, func() bool { return !iv.mayHaveChanged(tag) && s.current.Load() == iv }) {
		return row, NeedsMachine, nil
	}
	return row, Found, nil
}

// Prefetch has the disk begin to read the row and the ids that a write will look up. It does not wait.
func (s *Shared) Prefetch(call *command.Call) {
	if OfOneRow(call) || call.Commands[0].Op == command.CartLine {
		_, _, _ = s.Fetch(call.Key, false) // whoever applies the write meets any error again
	}
	name := spareNames.Get().(*[]byte)
	defer spareNames.Put(name)
	for i := range call.Commands {
		switch c := &call.Commands[i]; {
		case c.Op.Stock():
			*name = statedb.Name((*name)[:0], call.Key, c.ID)
			s.trees.PrefetchID(*name)
		case c.Op.Cart() && c.Op.Grows(): // a new name is looked for among the finished carts
			*name = statedb.CartName((*name)[:0], call.Key)
			s.trees.PrefetchID(*name)
		}
	}
	if call.AnswerBinds() { // otherwise its token is seldom looked up, and lies beside its key's ids
		*name = statedb.TokenName((*name)[:0], call.Key, call.Token.Sender, call.Token.Serial)
		s.trees.PrefetchID(*name)
	}
}

var spareNames = sync.Pool{New: func() any { return new([]byte) }}

// Prefetch has the disk begin to read, all at once, the rows and ids that some entries will
// need. They would otherwise be read one after another. No answer depends on it.
func (m *Machine) Prefetch(entries []*pb.Entry) {
	defer m.forgetReplayed()
	for _, raw := range entries {
		e, _ := entry.Decode(raw) // Apply will say what is wrong
		for q := &m.replayed; e.Requests.More(); {
			q.Request.Read(&e.Requests)
			if e.Requests.Err() == nil {
				m.shared.Prefetch(q)
			}
		}
	}
}

func readRow(results []command.Result, reads []command.Command, row rules.Row) []command.Result {
	for i := range reads {
		results = append(results, rules.Read(&reads[i], row))
	}
	return results
}
