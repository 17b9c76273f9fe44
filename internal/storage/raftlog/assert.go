package raftlog

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// assertAppendable checks that entries continue the log from one that it has, with no gap and no term that
// goes back. A record has only its first entry's index, so a restart would renumber those after a gap.
func (r *Range) assertAppendable(entries []*pb.Entry) {
	before := EntryID{Index: entries[0].GetIndex() - 1}
	term, ok := r.TermAt(before.Index)
	if !ok {
		panic(fmt.Sprintf("r%d: append at %d to log (%d, %d]", r.id, before.Index+1, r.base.Index, r.Last().Index))
	}
	before.Term = term
	for _, e := range entries {
		id := EntryID{Index: e.GetIndex(), Term: e.GetTerm()}
		if id.Index != before.Index+1 || id.Term < before.Term {
			panic(fmt.Sprintf("r%d: entry %+v follows %+v", r.id, id, before))
		}
		before = id
	}
}

// assertNext checks that a batch begins where the last one ended, or at the start of the next
// segment. Recovery reads each segment from its start, and takes a gap for damage.
func (l *Log) assertNext(b *batch) {
	if end := position(l.synced.Load()); b.start != end && b.start != at(end.segment()+1, 0) {
		panic(fmt.Sprintf("a batch at %#x follows a log that ends at %#x", b.start, end))
	}
}

// assertConsistent checks a range that has just written a record. It takes time in proportion to the range's length.
func (r *Range) assertConsistent() {
	last := r.Last().Index
	require := func(ok bool, what string) {
		if !ok {
			panic(fmt.Sprintf("r%d: %s: log (%d, %d], commit %d, terms %v, %d cached", r.id, what, r.base.Index, last, r.Commit, r.terms, len(r.cached)))
		}
	}
	// Any record may be the last that survives a crash, and finishRecovery requires this of it.
	require(r.base.Index <= r.Commit && r.Commit <= last, "the commit index is outside the log")

	for i, t := range r.terms {
		require(i > 0 || t.Index == r.base.Index+1, "the first term does not begin after the base")
		require(i == 0 || t.Index > r.terms[i-1].Index && t.Term > r.terms[i-1].Term, "the terms are out of order")
	}
	for i := 1; i < len(r.slots); i++ {
		require(r.slots[i-1].at < r.slots[i].at, "an entry lies before an earlier one, where the pin may not protect it")
	}
	require(len(r.cached) <= len(r.slots), "more entries are cached than the log has")
	firstCached := last + 1 - uint64(len(r.cached))
	for i, e := range r.cached {
		term, _ := r.TermAt(e.GetIndex())
		require(e.GetIndex() == firstCached+uint64(i) && e.GetTerm() == term, "the cache is not a suffix of the log")
	}
}
