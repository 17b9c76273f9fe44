package apply

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// OfOneRow reports whether all that a call needs of the rows is its key's.
func OfOneRow(call *command.Call) bool { return !call.Commands[0].Op.Alone() }

// RowRead is a call of reads OfOneRow, and the range that has its key.
type RowRead struct {
	Rows    *Shared
	Call    *command.Call
	Outcome Outcome
}

// Outcome says how far a read by another goroutine than the machine's has got.
type Outcome uint8

// The outcomes.
const (
	Found     Outcome = iota
	NeedsDisk         // it was not to wait
	// NeedsMachine says that the range is changing, that the row is large and unsaved or an import's record,
	// or that some of its holds have expired, or should have.
	NeedsMachine
)

// Reader answers many reads together from the applied state, while the machines go on applying.
// One goroutine at a time may use it. The zero Reader is ready for use.
type Reader struct {
	finder statedb.RowFinder
	before []rangeReading // one for each read
}

// rangeReading is what a range showed before one of its rows was looked up.
type rangeReading struct {
	// The clock comes first. A row that is older than its reading may have had a hold extended since.
	clock time.Duration
	desc  *keyspace.Descriptor
}

// ReadAll sets each read's Outcome, and the results of those that are Found. It never waits for the disk.
// now is a local time after the reads arrived.
func (r *Reader) ReadAll(reads []RowRead, now time.Duration) {
	// together is few enough for what is prefetched to stay in the processor's nearest caches.
	const together = 64
	for some := range slices.Chunk(reads, together) {
		r.lookUp(some, false)
		for i := range some {
			// An error is met again by whoever looks next, and may wait for the disk to report it.
			some[i].Outcome, _ = r.answer(i, &some[i], now)
		}
		r.finder.Reset()
	}
}

var spareReaders = sync.Pool{New: func() any { return new(Reader) }}

// Read is ReadAll of one call. wait says whether it may wait for the disk.
func (s *Shared) Read(call *command.Call, wait bool) (Outcome, error) {
	r := spareReaders.Get().(*Reader)
	defer spareReaders.Put(r)
	defer r.finder.Reset()
	reads, now := []RowRead{{Rows: s, Call: call}}, s.env.Runtime.Now()
	r.lookUp(reads, wait)
	if desc := r.before[0].desc; wait && desc != nil {
		s.env.Observer.Event(observe.RowFetched, desc.ID)
	}
	return r.answer(0, &reads[0], now)
}

func (r *Reader) lookUp(reads []RowRead, wait bool) {
	for i := range reads {
		prefetch.Read(reads[i].Rows)
	}
	r.before = r.before[:0]
	for i := range reads {
		s := reads[i].Rows
		r.before = append(r.before, rangeReading{s.Clock(), s.current.Load()})
		r.finder.Add(s.trees, wire.ViewBytes(reads[i].Call.Key))
	}
	r.finder.Find(wait)
}

// answer gives the read that was looked up at that place its results, if its row can be shown.
func (r *Reader) answer(place int, read *RowRead, now time.Duration) (Outcome, error) {
	s, call, before := read.Rows, read.Call, r.before[place]
	if ownedKey := before.desc != nil && before.desc.Contains(call.Key); !ownedKey || s.current.Load() != before.desc {
		return NeedsMachine, nil
	}
	value, err := r.finder.Row(place)
	switch {
	case err == nil:
	case errors.Is(err, statedb.ErrWouldWait):
		return NeedsDisk, nil
	case errors.Is(err, statedb.ErrUnpublished):
		return NeedsMachine, nil
	default:
		return NeedsMachine, err
	}
	row, err := rules.DecodeRow(value)
	if err != nil {
		return NeedsMachine, err
	}
	if row.Held != 0 {
		var settled bool
		if row, settled = holds.Settled(row, before.clock); !settled || row.Expiring() > 0 && row.Due < s.overdue(now) {
			return NeedsMachine, nil
		}
	}
	call.Results = readRow(call.Results[:0], call.Commands, row)
	return Found, nil
}

func readRow(results []command.Result, reads []command.Command, row rules.Row) []command.Result {
	for i := range reads {
		results = append(results, rules.Read(&reads[i], row))
	}
	return results
}
