package raftlog

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"
)

// MaxEntryBytes bounds an entry's data.
const MaxEntryBytes = 8 << 20

// blank stands in for data that is only on disk. Raft needs an entry's index,
// term, type and size, but never looks inside, so it can be given such a
// stand-in at once, and the reading left to a worker that may wait.
// Nothing touches these bytes, so they take no memory.
var blank [MaxEntryBytes]byte

func standIn(e *pb.Entry) bool { return len(e.Data) > 0 && &e.Data[0] == &blank[0] }

// HeldEntry is raft's entry, with the memory for the numbers that it points to.
type HeldEntry struct {
	entry pb.Entry
	id    EntryID
}

var confChange = pb.EntryConfChange.Enum()

// Set fills in the entry, and returns it.
func (h *HeldEntry) Set(id EntryID, change bool, data []byte) *pb.Entry {
	e := &h.entry
	h.id, e.Index, e.Term, e.Type, e.Data = id, &h.id.Index, &h.id.Term, nil, data
	if change {
		e.Type = confChange
	}
	return e
}

// NewEntry builds an entry in one allocation.
func NewEntry(id EntryID, change bool, data []byte) *pb.Entry {
	return new(HeldEntry).Set(id, change, data)
}

// Entries returns the entries from lo up to hi, stopping early beyond maxBytes
// but returning at least one. Some may be stand-ins: see Fetch.
func (r *Range) Entries(lo, hi, maxBytes uint64) []*pb.Entry {
	span := r.Span(lo, hi, maxBytes)
	entries := make([]*pb.Entry, len(span.slots), len(span.slots)+len(span.cached))
	for i, s := range span.slots {
		data := blank[:s.length():s.length()]
		if r.log.inMemory(s) {
			if copied := make([]byte, s.length()); r.log.readMemory(copied, s.at) {
				data = copied
			}
		}
		entries[i] = NewEntry(span.id(lo+uint64(i)), s.isChange(), data)
	}
	return append(entries, span.cached...)
}

// CutAtDisk looks at the first entry with any data, from lo up to hi. If that would be a stand-in it returns the index
// after it, and otherwise hi.
func (r *Range) CutAtDisk(lo, hi uint64) uint64 {
	firstCached := r.Last().Index + 1 - uint64(len(r.cached))
	for index := lo; index < min(hi, firstCached); index++ {
		switch s := r.slots[index-r.base.Index-1]; {
		case s.length() == 0:
		case r.log.inMemory(s):
			return hi
		default:
			return index + 1
		}
	}
	return hi
}

// NeedFetch reports whether any of the entries is a stand-in.
func NeedFetch(entries []*pb.Entry) bool { return slices.ContainsFunc(entries, standIn) }

// Span is some consecutive entries of a range, by where they lie. Any goroutine may load it, for as long as the
// range has not been trimmed beyond its start. A Fetch has no such limit.
type Span struct {
	log    *Log
	first  uint64
	terms  []EntryID   // as in the Range
	slots  []slot      // of the first entries
	cached []*pb.Entry // the rest
	// gathered has the data of all the slots, which has yet to be checked, or is nil.
	gathered []byte
}

// Span is like Entries, but touches none of their data.
func (r *Range) Span(lo, hi, maxBytes uint64) (span Span) {
	r.fillSpan(&span, lo, hi, maxBytes)
	return span
}

// spareSpans are for followers, which make one for each range several times a second.
var spareSpans = sync.Pool{New: func() any { return new(Span) }}

// NewSpan is Span for a caller that will Recycle the result.
func (r *Range) NewSpan(lo, hi, maxBytes uint64) *Span {
	span := spareSpans.Get().(*Span)
	r.fillSpan(span, lo, hi, maxBytes)
	return span
}

// Recycle lets a later NewSpan have the memory of one that will not be used again. What it has loaded stays good.
func (s *Span) Recycle() {
	const maxKeptSlots = 256
	if *s = (Span{terms: s.terms[:0], slots: s.slots[:0]}); cap(s.slots) <= maxKeptSlots {
		spareSpans.Put(s)
	}
}

// fillSpan fills an empty span.
func (r *Range) fillSpan(span *Span, lo, hi, maxBytes uint64) {
	// framingBytes is at least what raft counts for an entry beyond its data.
	const framingBytes = 32
	slots := r.slots[lo-r.base.Index-1 : hi-r.base.Index-1]
	for i, size := 0, uint64(0); i < len(slots); i++ {
		if size += uint64(slots[i].length()) + framingBytes; size > maxBytes && i > 0 {
			slots, hi = slots[:i], lo+uint64(i)
		}
	}
	span.log, span.first, span.terms = r.log, lo, append(span.terms, r.terms...)
	if firstCached := r.Last().Index + 1 - uint64(len(r.cached)); hi > firstCached {
		span.cached = slices.Clone(r.cached[max(lo, firstCached)-firstCached : hi-firstCached])
	}
	span.slots = append(span.slots, slots[:len(slots)-len(span.cached)]...)
}

// Last returns the last entry of a span that is not empty.
func (s *Span) Last() EntryID { return s.id(s.first + uint64(len(s.slots)+len(s.cached)) - 1) }

func (s *Span) id(index uint64) EntryID { return EntryID{Index: index, Term: s.TermAt(index)} }

// TermAt returns the term of one of the entries.
func (s *Span) TermAt(index uint64) uint64 { return termAt(s.terms, index) }

// Weight is the memory that the entries take once they are loaded.
func (s *Span) Weight() int64 {
	return Weight(s.cached) + int64(len(s.slots)*entryOverheadBytes+dataBytes(s.slots))
}

// NeedsDisk reports whether Load would have to read from the disk, if it were called now.
func (s *Span) NeedsDisk() bool {
	return slices.ContainsFunc(s.slots, func(at slot) bool { return !s.log.inMemory(at) })
}

// Gather copies the entries' data out of the ring of recent bytes, if that has all of it. It is for a span that will
// be loaded only after the ring has moved on, when each entry would take a system call. Its Weight covers the copy.
func (s *Span) Gather() {
	if s.gathered == nil && len(s.slots) > 0 && s.log.inMemory(s.slots[0]) {
		if data := make([]byte, dataBytes(s.slots)); s.log.recent.readAll(data, s.slots) {
			s.gathered = data
		}
	}
}

// Load returns the entries with all their data. It may wait for the disk.
func (s *Span) Load() ([]*pb.Entry, error) {
	if len(s.slots) == 0 {
		return s.cached, nil
	}
	s.Gather()
	held, rest, fill := make([]HeldEntry, len(s.slots)), s.gathered, slot.check
	if rest == nil {
		rest, fill = make([]byte, dataBytes(s.slots)), s.log.read
	}
	entries := make([]*pb.Entry, len(s.slots), len(s.slots)+len(s.cached))
	for i, at := range s.slots {
		id, data := s.id(s.first+uint64(i)), rest[:at.length():at.length()]
		if err := fill(at, data); err != nil {
			return nil, fmt.Errorf("reading entry %d from the log: %w", id.Index, err)
		}
		entries[i], rest = held[i].Set(id, at.isChange(), data), rest[len(data):]
	}
	return append(entries, s.cached...), nil
}

// read fills data with an entry's.
func (l *Log) read(s slot, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if !l.inMemory(s) || !l.readMemory(data, s.at) {
		from := l.segments.get(s.at.segment())
		if from == nil {
			return fmt.Errorf("segment %d has been released", s.at.segment())
		}
		if _, err := from.ReadAt(data, s.at.offset()); err != nil {
			return err
		}
	}
	return s.check(data)
}

// check returns an error unless data is the entry's.
func (s slot) check(data []byte) error {
	if len(data) > 0 && crc32.Checksum(data, castagnoli) != s.sum {
		return fmt.Errorf("%w: it fails its checksum in segment %d", ErrDamaged, s.at.segment())
	}
	return nil
}

// Fetch is a Span that keeps its segments from being recycled until it is
// loaded or abandoned, which any goroutine may do, once.
type Fetch struct {
	span Span
	from uint32 // the segment that it holds, or zero
}

// Fetch prepares to read entries, of which some may be stand-ins. The range must still hold them.
func (r *Range) Fetch(entries []*pb.Entry) *Fetch {
	if !NeedFetch(entries) {
		return &Fetch{span: Span{cached: entries}}
	}
	return r.fetch(entries[0].GetIndex(), entries[0].GetIndex()+uint64(len(entries)))
}

// FetchAll prepares to read every entry that the range holds.
func (r *Range) FetchAll() *Fetch { return r.fetch(r.base.Index+1, r.Last().Index+1) }

func (r *Range) fetch(lo, hi uint64) *Fetch { return r.FetchSpan(r.Span(lo, hi, math.MaxUint64)) }

// FetchSpan prepares to read a Span that has just been made.
func (r *Range) FetchSpan(span Span) *Fetch {
	f := &Fetch{span: span}
	if len(f.span.slots) > 0 {
		// Segments are recycled oldest first, so the first keeps the rest.
		f.from = f.span.slots[0].at.segment()
		r.log.segments.hold(f.from, 1)
	}
	return f
}

// Load reads from the disk, and returns the entries with all their data.
func (f *Fetch) Load() ([]*pb.Entry, error) {
	defer f.Abandon()
	return f.span.Load()
}

// Abandon gives up without reading.
func (f *Fetch) Abandon() {
	if f.from != 0 {
		f.span.log.segments.hold(f.from, -1)
	}
}
