package raftlog

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// EntryID names an entry.
type EntryID struct{ Index, Term uint64 }

// Before reports whether a log that ends at e is less up to date than one that ends at o.
func (e EntryID) Before(o EntryID) bool {
	return e.Term < o.Term || e.Term == o.Term && e.Index < o.Index
}

// Recovery says whether a replica's log can be trusted to hold all that it ever acknowledged.
type Recovery uint8

const (
	// Normal is the ordinary state.
	Normal Recovery = iota
	// Unverified means that the node started without evidence that its disk is current.
	Unverified
	// Amnesiac means that the disk is known to have lost something.
	Amnesiac
)

// State is what a replica must remember besides its entries.
// Changes to it are saved with the range's next record.
type State struct {
	Replica            keyspace.ReplicaID
	Term, Vote, Commit uint64
	Recovery           Recovery

	// StampedAt is a time, by the machine's clock, by which all the entries had been made. It is zero if unknown.
	StampedAt time.Duration
}

// promises is the part of a State that a round's record leaves out.
type promises struct {
	replica    keyspace.ReplicaID
	term, vote uint64
	recovery   Recovery
}

func (s *State) promises() promises { return promises{s.Replica, s.Term, s.Vote, s.Recovery} }

// Range is one replica's part of the log: the entries after its base.
type Range struct {
	State
	log *Log
	id  keyspace.RangeID

	base     EntryID   // the last entry trimmed away
	slots    []slot    // one for each entry
	lastTerm uint64    // of the last slot, if there is any
	terms    []EntryID // where each term begins
	// cached is a suffix of the log. It has every entry since the last of a round that is uncommitted or unsynced.
	cached []*pb.Entry

	recorded     promises // in the latest record that has the whole State
	newest       uint32   // the segment with that record
	pin          atomic.Uint32
	slotBytes    atomic.Int64 // the memory of slots, in use or not
	recordedBase uint64       // used only in recovery
}

// slot locates an entry's data on disk.
type slot struct {
	at   position
	size uint32 // changeBit marks a change of members
	sum  uint32
}

const changeBit = 1 << 31

func (s slot) length() int    { return int(s.size &^ changeBit) }
func (s slot) isChange() bool { return s.size&changeBit != 0 }

func dataBytes(slots []slot) (bytes int) {
	for _, s := range slots {
		bytes += s.length()
	}
	return bytes
}

// termAt returns the term of an entry, given where each term begins.
func termAt(terms []EntryID, index uint64) uint64 {
	i := len(terms) - 1
	for terms[i].Index > index {
		i--
	}
	return terms[i].Term
}

// NewRange starts a range's log after base, superseding any that the id had.
func (l *Log) NewRange(id keyspace.RangeID, replica keyspace.ReplicaID, base EntryID, recovery Recovery) *Range {
	r := &Range{log: l, id: id, State: State{Replica: replica, Recovery: recovery}}
	r.Reset(base)
	return r
}

// ID returns the range's id.
func (r *Range) ID() keyspace.RangeID { return r.id }

// Base returns the entry just before the first that the log holds.
func (r *Range) Base() EntryID { return r.base }

// Last returns the newest entry, or the base if there is none.
func (r *Range) Last() EntryID {
	if len(r.slots) == 0 {
		return r.base
	}
	return EntryID{Index: r.base.Index + uint64(len(r.slots)), Term: r.lastTerm}
}

// TermAt returns the term of an entry from the base to the last.
func (r *Range) TermAt(index uint64) (term uint64, ok bool) {
	if index < r.base.Index || index > r.Last().Index {
		return 0, false
	}
	if index == r.base.Index {
		return r.base.Term, true
	}
	return termAt(r.terms, index), true
}

// BytesAfter returns the size of the data in the entries after an index.
func (r *Range) BytesAfter(index uint64) int {
	return dataBytes(r.slots[max(index, r.base.Index)-r.base.Index:])
}

// HasChange reports whether an entry after one index, and up to another, is a change of members.
func (r *Range) HasChange(after, upTo uint64) bool {
	return slices.ContainsFunc(r.slots[after-r.base.Index:upTo-r.base.Index], slot.isChange)
}

// Append records State and entries, which replace any that they overlap. The
// range shows them at once; w, if not nil, is told when they are durable.
func (r *Range) Append(entries []*pb.Entry, w Waiter) {
	if len(entries) > 0 {
		r.assertAppendable(entries)
		r.cut(entries[0].GetIndex())
		r.cache(entries)
	}
	r.write(Extend, entries, w)
}

// Barrier calls w once everything appended so far is durable.
func (r *Range) Barrier(w Waiter) { r.log.Barrier(w) }

// Trim discards the entries up to index, whose effects must be durable elsewhere.
func (r *Range) Trim(index uint64) {
	term, ok := r.TermAt(index)
	if !ok || index > r.Commit {
		panic(fmt.Sprintf("r%d: trim to %d of log (%d, %d], commit %d", r.id, index, r.base.Index, r.Last().Index, r.Commit))
	}
	r.forget(EntryID{Index: index, Term: term})
	r.write(Extend, nil, nil)
}

// Reset discards every entry, term and bound together, and goes on from base,
// which must be committed. It forgets a vote only by moving to a later term.
func (r *Range) Reset(base EntryID) {
	r.cut(r.base.Index + 1)
	r.base, r.Commit, r.StampedAt = base, base.Index, 0
	if r.Term < base.Term {
		r.Term, r.Vote = base.Term, 0
	}
	r.write(Replace, nil, nil)
}

// Drop ends the range's log.
func (r *Range) Drop() {
	r.cut(r.base.Index + 1)
	r.Commit = r.base.Index
	r.write(Drop, nil, nil)
}

// Pin is the oldest segment that the range needs. Any goroutine may ask.
func (r *Range) Pin() uint32 { return r.pin.Load() }

// SlotBytes is the memory in which the range indexes its entries. Any goroutine may ask.
func (r *Range) SlotBytes() int64 { return r.slotBytes.Load() }

// Shrink gives up the part of that memory which is kept for later entries, unless it is small.
func (r *Range) Shrink() {
	if cap(r.slots) > len(r.slots)*3/2 {
		r.setSlots(slices.Clone(r.slots))
	}
}

// setSlots is how the slots are moved to other memory.
func (r *Range) setSlots(slots []slot) {
	r.slots = slots
	r.slotBytes.Store(int64(cap(slots)) * int64(unsafe.Sizeof(slot{})))
}

// dropSlots is for a range that has no entries left.
func (r *Range) dropSlots() {
	r.setSlots(nil)
	r.terms = nil
}

// Carry writes the whole range again at the head of the log, so that a range
// which cannot be trimmed does not keep old segments alive. whole is what
// FetchAll loaded; if the range has changed since, Carry does nothing.
func (r *Range) Carry(whole []*pb.Entry) {
	if len(whole) != len(r.slots) {
		return
	}
	if n := len(whole); n > 0 && r.Last() != (EntryID{Index: whole[n-1].GetIndex(), Term: whole[n-1].GetTerm()}) {
		return
	}
	r.cut(r.base.Index + 1)
	r.cache(whole)
	r.write(Replace, whole, nil)
	r.Evict(r.Commit)
}

// Evict drops from memory the entries up to index, as far as they are committed and durable.
func (r *Range) Evict(index uint64) {
	synced := position(r.log.synced.Load())
	slots := r.slots[len(r.slots)-len(r.cached):]
	n := 0
	for n < len(slots) && r.cached[n].GetIndex() <= min(index, r.Commit) && slots[n].at+position(slots[n].length()) <= synced {
		n++
	}
	r.uncache(0, n)
}

// cut removes the entries from index on.
func (r *Range) cut(index uint64) {
	gone := int(r.Last().Index + 1 - index)
	if gone == 0 {
		return
	}
	r.uncache(max(0, len(r.cached)-gone), len(r.cached))
	r.slots = r.slots[:len(r.slots)-gone]
	r.terms = slices.DeleteFunc(r.terms, func(t EntryID) bool { return t.Index >= index })
	if len(r.slots) == 0 {
		r.dropSlots()
	} else {
		r.lastTerm = r.terms[len(r.terms)-1].Term
	}
}

// forget moves the base forward.
func (r *Range) forget(base EntryID) {
	gone := int(min(base.Index-r.base.Index, uint64(len(r.slots))))
	// What is left tells whether the range is still busy, and so will grow as long again.
	left := r.slots[gone:]
	room := r.slots[:0]
	if cap(room) > 32*len(left) {
		room = make([]slot, 0, min(len(r.slots), 4*len(left)))
	}
	r.base = base
	r.setSlots(append(room, left...))
	r.uncache(0, max(0, len(r.cached)-len(r.slots)))
	for len(r.terms) > 1 && r.terms[1].Index <= base.Index+1 {
		r.terms = r.terms[1:]
	}
	if len(r.slots) == 0 {
		r.dropSlots()
	} else {
		r.terms[0].Index = base.Index + 1
	}
}

// entryOverheadBytes is roughly what an entry takes in memory beyond its data.
const entryOverheadBytes = 128

// WeightOf is the memory that an entry with that data takes.
func WeightOf(data []byte) int64 { return int64(entryOverheadBytes + len(data)) }

// Weight is the memory that entries take.
func Weight(entries []*pb.Entry) (weight int64) {
	for _, e := range entries {
		weight += WeightOf(e.Data)
	}
	return weight
}

func (r *Range) cache(entries []*pb.Entry) {
	r.cached = append(r.cached, entries...)
	r.log.cached.Add(Weight(entries))
}

func (r *Range) uncache(from, to int) {
	if from == to {
		return
	}
	r.log.cached.Add(-Weight(r.cached[from:to]))
	if from == 0 && len(r.cached) > 16 {
		clear(r.cached[:to])
		r.cached = r.cached[to:] // a long queue is not worth shifting
	} else {
		r.cached = slices.Delete(r.cached, from, to)
	}
}

func (r *Range) repin() {
	pin := r.newest
	if len(r.slots) > 0 {
		pin = r.slots[0].at.segment()
	}
	if r.pin.Load() != pin {
		r.pin.Store(pin)
	}
}
