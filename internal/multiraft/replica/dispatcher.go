package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Work is committed entries for the apply worker, and what came of them.
type Work struct {
	Replica    *Replica
	First      uint64 // the index of the first entry
	Last       raftlog.EntryID
	OnlyWrites bool // it is known that no entry is an admin command
	Entries    []*pb.Entry
	Fetch      *raftlog.Fetch // if not nil, its entries replace Entries
	Proposals  []Proposal     // the entries that were proposed here, in order
	Weight     int64          // of Entries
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
}

// TermAt returns the term of one of the entries.
func (w *Work) TermAt(index uint64) uint64 { return w.Entries[index-w.First].GetTerm() }

// Load returns the entries, and may wait for the disk. It is called once at most.
func (w *Work) Load() ([]*pb.Entry, error) {
	if w.Fetch != nil {
		return w.Fetch.Load()
	}
	return w.Entries, nil
}

// dispatcher gives the apply worker each committed entry once, in order. The entries need
// not be on our own disk yet: a restart discards a log that ends before its state.
type dispatcher struct {
	r     *Replica
	last  uint64 // that has been dispatched
	bytes int64  // the weight of the entries that have yet to come back
}

// dispatchCommitted dispatches as many entries as the apply worker may have at once.
func (d *dispatcher) dispatchCommitted() {
	r := d.r
	if d.last == r.log.Commit || r.followerFast.holdsBack() || d.bytes >= r.ApplyBytes {
		return
	}
	w := d.next(r.log.Commit)
	w.Proposals = r.proposer.takeCommitted(d.last)
	if d.last == r.log.Commit {
		r.followerFast.endBatch()
	}
	r.host.Apply(w)
}

// dispatchAll dispatches the entries up to an index, however many. It is for a replica that has stopped.
func (d *dispatcher) dispatchAll(index uint64) {
	for d.last < index {
		d.r.host.Apply(d.next(index))
	}
}

// next makes a Work of some of the entries up to an index.
func (d *dispatcher) next(index uint64) *Work {
	r := d.r
	entries := r.log.Entries(d.last+1, index+1, uint64(r.ApplyBytes))
	w := &Work{Replica: r, Entries: entries, Leading: r.leadership != nil, Recovery: r.log.Recovery, Committed: r.now, Clock: r.handover}
	w.Term, w.First = r.log.Term, d.last+1
	w.Last = raftlog.EntryID{Index: entries[len(entries)-1].GetIndex(), Term: entries[len(entries)-1].GetTerm()}
	w.OnlyWrites = !raftlog.NeedFetch(entries) && !slices.ContainsFunc(entries, entry.IsAdmin)
	if raftlog.NeedFetch(entries) {
		w.Fetch = r.log.Fetch(entries)
		r.event(observe.LogFetched)
	}
	if w.Fetch != nil || slices.ContainsFunc(entries, entry.MayChangeDescriptor) {
		// Record the commit ahead of anything that a child logs. If a crash then
		// forgets the split, the parent replays it without needing a leader.
		r.log.Append(nil, nil)
	}
	w.Weight = raftlog.Weight(entries)
	d.bytes += w.Weight
	d.last = entries[len(entries)-1].GetIndex()
	w.RunsFrom = r.clock.dispatch(d.last)
	return w
}

func (d *dispatcher) finished(w *Work) { d.bytes -= w.Weight }
