package state

import (
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/raftlog"
	"github.com/larchkv/larch/internal/wire"
)

// Birth is where every range's log begins. It is not zero, so that raft can
// tell a replica that has a range's first state from one that has nothing.
var Birth = raftlog.EntryID{Index: 10, Term: 5}

// Meta is a range's replicated state other than its rows.
// It is written in every batch that changes one of them.
type Meta struct {
	Range   *keyspace.Descriptor
	Applied raftlog.EntryID
	// Child is the right half of the range's last split, until the descriptor changes again. Otherwise it is zero.
	Child keyspace.RangeID

	// Clock is the range's own time, by which holds expire and receipts age. Each
	// entry advances it by no more than the real time since the entry before.
	Clock time.Duration
	// Now is cluster time as the log has told it. It advances at least as fast as Clock.
	Now time.Duration
	// Horizon is the cluster time before which requests count as stale. It never goes back.
	Horizon time.Duration

	Generations []Generation // oldest first

	Bytes     int64  // of rows and live holds
	Estimated bool   // a split has halved the sizes blindly
	Version   uint64 // in the directory: of the newest record
}

// Generation is the receipts written to one shelf between two readings of the range's clock.
type Generation struct {
	Shelf       uint8
	First, Last time.Duration
	Bytes       int64
}

// Size is what the range counts as for splitting and moving: its rows, holds and receipts.
func (m *Meta) Size() int64 {
	size := m.Bytes
	for _, g := range m.Generations {
		size += g.Bytes
	}
	return size
}

// Append encodes m.
func (m *Meta) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(m.Range.Append(b), m.Applied.Index), m.Applied.Term), m.Child)
	b = wire.Int(wire.Int(wire.Int(b, m.Clock), m.Now), m.Horizon)
	b = wire.Len(b, len(m.Generations))
	for _, g := range m.Generations {
		b = wire.Int(wire.Int(wire.Int(append(b, g.Shelf), g.First), g.Last), g.Bytes)
	}
	return wire.Uint(wire.Bool(wire.Int(b, m.Bytes), m.Estimated), m.Version)
}

// ReadMeta decodes a Meta, which shares no memory with the input.
func ReadMeta(r *wire.Reader) Meta {
	m := Meta{Range: keyspace.ReadDescriptor(r), Applied: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}, Child: keyspace.RangeID(r.Uint())}
	m.Clock, m.Now, m.Horizon = time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		g := Generation{Shelf: r.Byte(), First: time.Duration(r.Int()), Last: time.Duration(r.Int()), Bytes: r.Int()}
		if g.Shelf >= Shelves || len(m.Generations) == Shelves {
			r.Fail()
		}
		m.Generations = append(m.Generations, g)
	}
	m.Bytes, m.Estimated, m.Version = r.Int(), r.Bool(), r.Uint()
	return m
}
