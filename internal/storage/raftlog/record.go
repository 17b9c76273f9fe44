package raftlog

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// RecordKind is the first byte of a record. Unless it is a round's, a record is one range's
// whole State and base, then any entries:
//
//	kind range replica term vote commit recovery stampedAt base.index base.term
//	count [first.index {term isChange data}...]
//
// Repeating the state costs a dozen bytes. In return a range needs nothing from
// an old segment but its live entries, and a commit index is always saved with
// the entries that it arrived with.
//
// Disk format 8 used the kinds up to 4.
type RecordKind uint8

// The kinds of record.
const (
	Extend    RecordKind = iota + 5 // its entries replace any suffix that they overlap
	Replace                         // earlier records of the range no longer count
	Drop                            // the range is gone
	roundKind                       // an entry for each of many ranges: see AppendRound
)

// Header is all of a record but its entries. Without a Kind, it is an older format's record that is passed over.
type Header struct {
	Kind  RecordKind
	Range keyspace.RangeID
	State
	Base EntryID
}

func (l *Log) readHeader(kind RecordKind, in *wire.Reader) Header {
	h := Header{Kind: kind}
	if h.Kind < Extend && l.cfg.ReadOlderHeader != nil {
		return l.cfg.ReadOlderHeader(byte(h.Kind), in)
	}
	if h.Kind < Extend || h.Kind > Drop {
		in.Fail()
	}
	h.Range, h.Replica = keyspace.RangeID(in.Uint()), keyspace.ReplicaID(in.Uint())
	h.Term, h.Vote, h.Commit = in.Uint(), in.Uint(), in.Uint()
	h.Recovery, h.StampedAt = Recovery(in.Byte()), time.Duration(in.Int())*time.Millisecond
	h.Base = EntryID{Index: in.Uint(), Term: in.Uint()}
	return h
}

// appendHeader begins a record in a segment.
func (r *Range) appendHeader(out []byte, kind RecordKind, segment uint32) []byte {
	r.newest, r.recorded = segment, r.promises()
	out = wire.Uint(wire.Uint(append(out, byte(kind)), r.id), r.Replica)
	out = wire.Uint(wire.Uint(wire.Uint(out, r.Term), r.Vote), r.Commit)
	out = wire.Int(append(out, byte(r.Recovery)), r.StampedAt.Milliseconds())
	return wire.Uint(wire.Uint(out, r.base.Index), r.base.Term)
}

// write appends a record, and notes where its entries lie.
func (r *Range) write(kind RecordKind, entries []*pb.Entry, w Waiter) {
	b := r.log.lock()
	out := wire.Len(r.appendHeader(b.data, kind, b.start.segment()), len(entries))
	if len(entries) > 0 {
		out = wire.Uint(out, entries[0].GetIndex())
	}
	for _, e := range entries {
		change := e.GetType() == pb.EntryConfChange
		out = wire.Bytes(wire.Bool(wire.Uint(out, e.GetTerm()), change), e.Data)
		r.push(e.GetTerm(), change, e.Data, b.start+position(len(out)))
	}
	grown := len(out) - len(b.data)
	b.data = out
	r.log.backlog.Add(int64(grown))
	r.log.unlock(w)
	r.repin()
	if invariants.Enabled {
		r.assertConsistent()
	}
}

// push indexes the entry after the last, whose data ends at end.
func (r *Range) push(term uint64, change bool, data []byte, end position) {
	if invariants.Enabled && len(data) > MaxEntryBytes {
		panic(fmt.Sprintf("r%d: an entry has %d bytes, which no follower would take", r.id, len(data)))
	}
	if len(r.terms) == 0 || r.lastTerm != term {
		r.terms, r.lastTerm = append(r.terms, EntryID{Index: r.Last().Index + 1, Term: term}), term
	}
	s := slot{at: end - position(len(data)), size: uint32(len(data)), sum: crc32.Checksum(data, castagnoli)}
	if change {
		s.size |= changeBit
	}
	if len(r.slots) == cap(r.slots) {
		r.setSlots(slices.Grow(r.slots, 1))
	}
	r.slots = append(r.slots, s)
}

// replay reads the rest of a record from a batch that ends at end.
//
// The segments that held the range's earlier entries may be gone. Then the
// entries found start beyond the base for a while, until a later record's base
// catches up with them.
func (r *Range) replay(h Header, in *wire.Reader, end position) {
	r.State = h.State
	base := h.Base
	r.newest = end.segment()
	if base.Index > r.base.Index {
		r.forget(base)
	}
	if count := in.Len(); count > 0 {
		r.replayEntries(in, count, end)
	}
	r.recordedBase = base.Index
	if base.Index == r.base.Index {
		r.base = base // the entries alone could not tell its term
	}
}

// resumeAt makes first the index of the next entry to be replayed.
func (r *Range) resumeAt(first uint64) {
	if first <= r.base.Index || first > r.Last().Index+1 {
		r.base = EntryID{Index: first - 1}
		r.dropSlots()
	}
	r.cut(first)
}

func (r *Range) replayEntries(in *wire.Reader, count int, end position) {
	r.resumeAt(in.Uint())
	for ; count > 0 && in.Err() == nil; count-- {
		term, change, data := in.Uint(), in.Bool(), in.Bytes()
		r.push(term, change, data, end-position(len(in.Rest())))
	}
}

// finishRecovery checks the replayed range, and reads in the entries that are
// not known to be committed, since some may have come by Append: see Range.cached.
func (r *Range) finishRecovery() error {
	last := r.Last().Index
	if r.base.Index != r.recordedBase || r.Commit < r.base.Index || r.Commit > last {
		return fmt.Errorf("%w: r%d has entries (%d, %d] for base %d and commit %d",
			ErrDamaged, r.id, r.base.Index, last, r.recordedBase, r.Commit)
	}
	r.repin()
	entries, err := r.fetch(r.Commit+1, last+1).Load()
	r.cache(entries)
	return err
}
