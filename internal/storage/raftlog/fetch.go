package raftlog

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"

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

// NewEntry builds an entry in one allocation.
func NewEntry(id EntryID, change bool, data []byte) *pb.Entry {
	e := &struct {
		pb.Entry
		id   EntryID
		kind pb.EntryType
	}{id: id}
	e.Index, e.Term, e.Data = &e.id.Index, &e.id.Term, data
	if change {
		e.kind = pb.EntryConfChange
		e.Type = &e.kind
	}
	return &e.Entry
}

// Entries returns the entries from lo up to hi, stopping early beyond maxBytes
// but returning at least one. Some may be stand-ins: see Fetch.
func (r *Range) Entries(lo, hi, maxBytes uint64) []*pb.Entry {
	// framingBytes is at least what raft counts for an entry beyond its data.
	const framingBytes = 32
	firstCached := r.Last().Index + 1 - uint64(len(r.cached))
	entries := make([]*pb.Entry, 0, min(hi-lo, 1024))
	for i, size := lo, uint64(0); i < hi; i++ {
		s := r.slot(i)
		size += uint64(s.length()) + framingBytes
		if size > maxBytes && i > lo {
			break
		}
		if i >= firstCached {
			entries = append(entries, r.cached[i-firstCached])
			continue
		}
		var data []byte
		if s.length() > 0 {
			data = blank[:s.length():s.length()]
		}
		term, _ := r.TermAt(i)
		entries = append(entries, NewEntry(EntryID{Index: i, Term: term}, s.size&changeBit != 0, data))
	}
	return entries
}

func (r *Range) slot(index uint64) slot { return r.slots[index-r.base.Index-1] }

// Fetch is entries of which some must still be read from disk. It keeps their
// segments from being recycled until it is loaded or abandoned, which any
// goroutine may do, once.
type Fetch struct {
	entries []*pb.Entry
	reads   []read
}

type read struct {
	slot
	from  *segment
	entry int
}

// NeedFetch reports whether any of the entries is a stand-in.
func NeedFetch(entries []*pb.Entry) bool { return slices.ContainsFunc(entries, standIn) }

// Fetch prepares to read the stand-ins among entries, which the range must still hold.
func (r *Range) Fetch(entries []*pb.Entry) *Fetch {
	f := &Fetch{entries: entries}
	for i, e := range entries {
		if standIn(e) {
			s := r.slot(e.GetIndex())
			from := r.log.segments.get(s.at.segment())
			from.readers.Add(1)
			f.reads = append(f.reads, read{slot: s, from: from, entry: i})
		}
	}
	return f
}

// Load reads from the disk, and returns the entries with all their data.
func (f *Fetch) Load() ([]*pb.Entry, error) {
	defer f.Abandon()
	entries := slices.Clone(f.entries)
	for _, rd := range f.reads {
		e, data := entries[rd.entry], make([]byte, rd.length())
		if _, err := rd.from.ReadAt(data, rd.at.offset()); err != nil {
			return nil, fmt.Errorf("reading entry %d from the log: %w", e.GetIndex(), err)
		}
		if crc32.Checksum(data, castagnoli) != rd.sum {
			return nil, fmt.Errorf("%w: entry %d in segment %d fails its checksum", ErrDamaged, e.GetIndex(), rd.at.segment())
		}
		entries[rd.entry] = NewEntry(EntryID{Index: e.GetIndex(), Term: e.GetTerm()}, rd.size&changeBit != 0, data)
	}
	return entries, nil
}

// Abandon gives up without reading.
func (f *Fetch) Abandon() {
	for _, rd := range f.reads {
		rd.from.readers.Add(-1)
	}
}

// FetchAll prepares to read every entry that the range holds.
func (r *Range) FetchAll() *Fetch { return r.fetchFrom(r.base.Index + 1) }

func (r *Range) fetchFrom(index uint64) *Fetch {
	return r.Fetch(r.Entries(index, r.Last().Index+1, math.MaxUint64))
}
