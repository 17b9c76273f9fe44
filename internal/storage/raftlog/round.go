package raftlog

import (
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Next is the entry after a range's last. It is of the range's present Term, and is not a change of members.
type Next struct {
	Range *Range
	Data  []byte
}

// AppendRound adds an entry to each of many ranges, in one record. The caller must own them all, and no range
// may occur twice. They show the entries at once; w is told when those are durable. The data is copied.
//
//	kind stampedAt count {range index index-commit data}...
//
// The record leaves out most of a range's State. A range must still need nothing from an old segment but its
// entries, so one that has not recorded that State in the present segment does so first.
func (l *Log) AppendRound(round []Next, w Waiter) {
	b := l.lock()
	out, segment := b.data, b.start.segment()
	var stampedAt time.Duration
	for _, next := range round {
		r := next.Range
		stampedAt = max(stampedAt, r.StampedAt)
		if r.newest != segment || r.recorded != r.promises() {
			out = wire.Len(r.appendHeader(out, Extend, segment), 0)
			r.repin()
		}
	}
	out = wire.Len(wire.Int(append(out, byte(roundKind)), stampedAt.Milliseconds()), len(round))
	for _, next := range round {
		r, index := next.Range, next.Range.Last().Index+1
		if r.Commit >= index || r.Term < r.Last().Term {
			panic(fmt.Sprintf("r%d: term %d and commit %d cannot follow entry %+v", r.id, r.Term, r.Commit, r.Last()))
		}
		out = wire.Bytes(wire.Uint(wire.Uint(wire.Uint(out, r.id), index), index-r.Commit), next.Data)
		r.uncache(0, len(r.cached)) // the cache is a suffix of the log, and this entry is not in it
		r.push(r.Term, false, next.Data, b.start+position(len(out)))
		if invariants.Enabled {
			r.assertConsistent()
		}
	}
	l.backlog.Add(int64(len(out) - len(b.data)))
	b.data = out
	l.unlock(w)
}

// Prefetch asks the processor for the memory in which the range will index its next entry.
func (r *Range) Prefetch() {
	if n := len(r.slots); n < cap(r.slots) {
		prefetch.Write(&r.slots[:n+1][n])
	}
}

// replayRound reads the rest of a round's record from a batch that ends at end.
func (rec *recovery) replayRound(in *wire.Reader, end position) {
	stampedAt := time.Duration(in.Int()) * time.Millisecond
	for count := in.Len(); count > 0 && in.Err() == nil; count-- {
		r := rec.ranges[keyspace.RangeID(in.Uint())]
		index, uncommitted, data := in.Uint(), in.Uint(), in.Bytes()
		if r == nil || r.newest != end.segment() || index <= r.Last().Index {
			in.Fail()
			return
		}
		r.Commit, r.StampedAt = index-uncommitted, stampedAt
		r.resumeAt(index)
		r.push(r.Term, false, data, end-position(len(in.Rest())))
	}
}
