package replica

import (
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A backlog is cut into worksAtOnce, so that the look-ups of the later ones can be made while the first is executed.
const worksAtOnce = 8

// dispatcher gives the apply worker each committed entry once, in order. The entries need
// not be on our own disk yet: a restart discards a log that ends before its state.
type dispatcher struct {
	r     *Replica
	last  uint64 // that has been dispatched
	bytes int64  // the weight of the entries that have yet to come back, but for Prepared ones, which admission bounds
}

// dispatchCommitted dispatches as many entries as the apply worker may have at once.
func (d *dispatcher) dispatchCommitted() {
	r := d.r
	d.dispatchPrepared()
	for d.last < r.log.Commit && !r.followerFast.holdsBack() && d.bytes < r.ApplyBytes {
		w := d.next(r.log.Commit)
		w.Proposals = r.proposer.takeCommitted(d.last)
		if d.last == r.log.Commit {
			r.followerFast.endBatch()
		}
		r.host.Apply(w)
	}
}

// HasBacklog reports whether committed entries wait in the log, because the apply worker has all that it may have.
func (r *Replica) HasBacklog() bool {
	return r.dispatcher.bytes >= r.ApplyBytes && r.dispatcher.last < r.log.Commit
}

// dispatchPrepared dispatches the next committed entries, for as long as those are Prepared.
func (d *dispatcher) dispatchPrepared() {
	for r := d.r; d.last < r.log.Commit; {
		p := r.proposer.takePrepared(d.last + 1)
		if p == nil {
			return
		}
		id := p.proposal[0].EntryID
		p.entries[0] = p.entry.Set(id, false, p.data)
		p.Work = Work{prepared: p, OnlyWrites: true, Weight: raftlog.WeightOf(p.data)}
		if len(p.calls) > 0 {
			p.Proposals = p.proposal[:]
		}
		d.advance(&p.Work, id)
		r.host.Apply(&p.Work)
	}
}

// dispatchAll dispatches the entries up to an index, however many. It is for a replica that has stopped.
func (d *dispatcher) dispatchAll(index uint64) {
	for d.last < index {
		d.r.host.Apply(d.next(index))
	}
}

// next makes a Work of some of the entries up to an index. The log is not trimmed beyond them until it has come back.
func (d *dispatcher) next(index uint64) *Work {
	r := d.r
	span := r.log.NewSpan(d.last+1, index+1, uint64(max(r.ApplyBytes/worksAtOnce, 1)))
	w := &Work{span: span, OnlyWrites: d.last >= r.lastAdmin, Weight: span.Weight()}
	if span.NeedsDisk() {
		r.event(observe.LogFetched)
	}
	if d.last < r.lastDescriptorChange {
		// Record the commit ahead of anything that a child logs. If a crash then
		// forgets the split, the parent replays it without needing a leader.
		r.log.Append(nil, nil)
	}
	d.bytes += w.Weight
	d.advance(w, span.Last())
	return w
}

// advance notes that a Work has the entries up to last, and tells it how the replica stands.
func (d *dispatcher) advance(w *Work, last raftlog.EntryID) {
	r := d.r
	w.Replica, w.First, w.Last, d.last = r, d.last+1, last, last.Index
	w.Leading, w.Term, w.Recovery = r.leadership != nil, r.log.Term, r.log.Recovery
	w.Committed, w.Clock, w.RunsFrom = r.now, r.handover, r.clock.dispatch(last.Index)
}

func (d *dispatcher) finished(w *Work) {
	if d.bytes -= w.Weight; w.span != nil {
		w.span.Recycle()
		w.span = nil
	}
}
