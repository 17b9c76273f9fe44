package replica

import (
	"sync"
	"time"
	"unsafe"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Work is committed entries for the apply worker, and what came of them.
type Work struct {
	Replica    *Replica
	First      uint64 // the index of the first entry
	Last       raftlog.EntryID
	OnlyWrites bool       // it is known that no entry is an admin command
	Proposals  []Proposal // the entries that were proposed here, in order
	Weight     int64      // of the entries, once they are loaded
	Leading    bool
	Term       uint64           // the replica's
	Recovery   raftlog.Recovery // a split's child inherits it
	Committed  time.Duration
	Clock      Handover      // for the child of a split among the entries
	RunsFrom   time.Duration // see apply.Machine.Backdate

	// The apply worker fills in the rest.

	Ranges  []*keyspace.Descriptor // each new descriptor, in order
	Refused []uint64               // the indexes of refused admin commands
	Due     time.Duration          // see apply.Machine.Due

	// One of these has the entries.
	span     *raftlog.Span
	prepared *preparedWork
}

// TermAt returns the term of one of the entries.
func (w *Work) TermAt(index uint64) uint64 {
	if w.prepared != nil {
		return w.Last.Term
	}
	return w.span.TermAt(index)
}

// Load returns the entries, and may wait for the disk.
func (w *Work) Load() ([]*pb.Entry, error) {
	if w.prepared != nil {
		return w.prepared.entries[:], nil
	}
	return w.span.Load()
}

// Gather is for a Work that will wait for seconds before it is loaded. See raftlog.Span.Gather.
func (w *Work) Gather() {
	if w.span != nil {
		w.span.Gather()
	}
}

// Prepared reports whether w is one entry that a leader made in a round. Once that has been applied, the host calls
// Recycle in place of Replica.Applied, and tells the replica by AppliedUpTo in its next step.
func (w *Work) Prepared() bool { return w.prepared != nil }

// Prefetch asks for w without reading it, and for what lies beside it if it is Prepared.
func (w *Work) Prefetch() { prefetch.WriteFrom(w, unsafe.Sizeof(preparedWork{})) }

// PrefetchEntry follows Prefetch, and asks for the header and the list of calls of a Prepared entry.
func (w *Work) PrefetchEntry() {
	if p := w.prepared; p != nil {
		prefetch.Read(unsafe.SliceData(p.data))
		prefetch.Write(unsafe.SliceData(p.calls))
	}
}

// Recycle gives up a Prepared Work, with its entry's data and its list of calls.
func (w *Work) Recycle() {
	p := w.prepared
	clear(p.calls)
	p.Replica = nil
	sparePreparedWork.Put(p)
}

// preparedWork is a Work of one entry, with the memory for all that it points to.
type preparedWork struct {
	Work
	proposal [1]Proposal
	entries  [1]*pb.Entry
	entry    raftlog.HeldEntry
	data     []byte
	calls    []*command.Call

	// Most entries fit in the arrays. The slices are kept for those that do not.
	manyCalls  []*command.Call
	muchData   []byte
	fewCalls   [4]*command.Call
	littleData [768]byte
}

// fill encodes an entry, and keeps the list of its calls.
func (w *preparedWork) fill(header entry.Header, calls []*command.Call) {
	size := entry.MaxHeaderBytes
	for _, c := range calls[:min(len(calls), len(w.fewCalls))] {
		size += c.Size()
	}
	if len(calls) <= len(w.fewCalls) && size <= len(w.littleData) {
		w.data, w.calls = entry.AppendWrites(w.littleData[:0], header, calls), append(w.fewCalls[:0], calls...)
		return
	}
	w.muchData, w.manyCalls = entry.AppendWrites(w.muchData[:0], header, calls), append(w.manyCalls[:0], calls...)
	w.data, w.calls = w.muchData, w.manyCalls
}

// prefetch asks the processor for as much of w as most entries use. w may be nil.
func (w *preparedWork) prefetch() {
	const usualBytes = unsafe.Offsetof(w.littleData) + 256
	prefetch.Write((*[usualBytes]byte)(unsafe.Pointer(w)))
}

var sparePreparedWork = sync.Pool{New: func() any { return new(preparedWork) }}

// preparedWorks hands out spare ones. Each was last used by an apply worker, so it is prefetched a few turns ahead.
type preparedWorks struct {
	ahead [4]*preparedWork
	next  int
}

func (s *preparedWorks) take() (w *preparedWork) {
	for w == nil {
		s.next = (s.next + 1) % len(s.ahead)
		w, s.ahead[s.next] = s.ahead[s.next], sparePreparedWork.Get().(*preparedWork)
		s.ahead[s.next].prefetch()
	}
	return w
}
