// Package format8 opens what was stored in disk format 8. Nothing else knows that format, and nothing writes it.
//
// A folder is converted by one atomic write, that of its label, after which the older build refuses it. Everything else
// is read where it lies, until it is replaced in the ordinary way:
//
//   - Rows, dedup records and files of runs are the same in both formats.
//   - A Meta, a record of the log and an entry each show their format in their first byte.
//
// So a crash at any moment leaves a folder that this build opens, and the conversion needs no time and no room.
//
// Replicas had applied their logs to different points, and callers have had the answers. An old entry is therefore
// applied by the old rules (Replay), and this invariant holds:
//
//	converting a state and then applying an old entry gives the same bytes
//	as applying that entry with the older build and then converting the state
//
// What only those rules need is kept in Meta.Format8, and so goes along in snapshots and checksums. A leader appends
// after the whole of its log, and the two builds do not talk to each other. So no old entry follows a new one, and the
// first new entry clears Meta.Format8 at the same index on every replica.
//
// From then on no hold ends early, because the range's clock goes on from where the old entries left it, and does not
// count the time for which the nodes were down. No id is forgotten early, because the first peg is made after them.
package format8

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Folder is what package datadir needs to open a folder that is, or once was, of format 8.
func Folder() datadir.Predecessor {
	return datadir.Predecessor{
		Format: 8, IDWindow: IDWindow, ReadMeta: ReadMeta, ReadLogHeader: readLogHeader, Heirs: heirs,
	}
}

// heirs finds the logs that larch recover was handing over when the node stopped. It had made a new replica its range's
// only member, and that member had yet to take over the rest of the log, which may have acknowledged writes.
func heirs(metas []statedb.Meta, logs []*raftlog.Range) datadir.Heirs {
	found := datadir.Heirs{}
	for _, meta := range metas {
		i, logged := slices.BinarySearchFunc(logs, meta.Range.ID, func(log *raftlog.Range, id keyspace.RangeID) int {
			return cmp.Compare(log.ID(), id)
		})
		if !logged || len(meta.Range.Members) != 1 {
			continue
		}
		log, heir := logs[i], meta.Range.Members[0].Replica
		replaced := keyspace.GenerationOf(log.Replica) < keyspace.GenerationOf(heir)
		if replaced && log.Last().Index > meta.Applied.Index {
			found[meta.Range.ID] = heir
		}
	}
	return found
}

// IDWindow returns the window of a cluster that was founded with one. The old default becomes the new default.
func IDWindow(founded time.Duration) time.Duration {
	const oldDefault = 10 * time.Minute
	if founded == oldDefault {
		return ticks.DefaultWindow
	}
	return founded
}

// ReadMeta decodes a Meta of format 8, which shares no memory with the input.
func ReadMeta(r *wire.Reader) statedb.Meta {
	m := statedb.Meta{Range: keyspace.ReadDescriptor(r), Applied: readEntryID(r), Child: keyspace.RangeID(r.Uint())}
	m.Clock, m.Forgotten = readDuration(r), readDuration(r)
	s := state{revoked: readDuration(r)}
	m.Expiries = calendar.Read(r)
	s.readTimes(r)
	m.Bytes, m.Estimated, m.Version = r.Int(), r.Bool(), r.Uint()
	r.Uint() // the replica whose log a recovery took over; see heirs
	s.storeIn(&m)
	return m
}

// readLogHeader decodes the beginning of a record of the log, after its kind.
//
// It leaves out when the last entry was stamped. That included time which a later stamp was to regain while it
// postponed some holds, and counting it without postponing them would end them early.
func readLogHeader(kind byte, r *wire.Reader) (h raftlog.Header) {
	switch kind {
	case 1:
		h.Kind = raftlog.Extend
	case 2:
		h.Kind = raftlog.Replace
	case 3:
		h.Kind = raftlog.Drop
	case 4: // two readings of clocks, by which nothing goes any more
		r.Int()
		r.Int()
		return h
	default:
		r.Fail()
	}
	h.Range, h.Replica = keyspace.RangeID(r.Uint()), keyspace.ReplicaID(r.Uint())
	h.Term, h.Vote, h.Commit, h.Recovery = r.Uint(), r.Uint(), r.Uint(), raftlog.Recovery(r.Byte())
	r.Int()  // when the last entry was stamped
	r.Uint() // which entries had taken effect by then
	h.Base = readEntryID(r)
	return h
}

// Kinds is how many kinds of entry format 8 has. They are numbered from 1, in the order of package entry's.
const Kinds = 5

// Stamp is the header of an entry. What follows it is encoded as in the next format.
type Stamp struct {
	elapsed time.Duration // by which the range's clock advances
	margin  time.Duration // by which the entry's holds and ids outlast what they asked for, in case it took effect late
	now     time.Duration // cluster time, by which requests were dated
	window  time.Duration
	full    bool // no majority of the range had free disk space
	unseen  bool // reads may have missed expiries since the stamp before

	// The entries up to effective had taken effect, at least ago before this stamp.
	effective uint64
	ago       time.Duration
	// regained is the part of elapsed for which the clock had stood still, while the entries after settled waited.
	regained time.Duration
	settled  uint64
}

// ReadStamp decodes a Stamp.
func ReadStamp(r *wire.Reader) Stamp {
	s := Stamp{elapsed: readDuration(r), margin: readMillis(r), now: readDuration(r), window: readMillis(r)}
	s.full, s.unseen, s.effective, s.ago, s.regained = r.Bool(), r.Bool(), r.Uint(), readMillis(r), readMillis(r)
	if s.regained != 0 {
		s.settled = r.Uint()
	}
	return s
}

func readEntryID(r *wire.Reader) raftlog.EntryID {
	return raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}
}

func readDuration(r *wire.Reader) time.Duration { return time.Duration(r.Int()) }

func readMillis(r *wire.Reader) time.Duration { return time.Duration(r.Int()) * time.Millisecond }
