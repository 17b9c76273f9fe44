package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// InitialApplied is where every range's log begins. It is not zero, so that raft can
// tell a replica that has a range's first state from one that has nothing.
var InitialApplied = raftlog.EntryID{Index: 10, Term: 5}

// Meta is a range's replicated state other than its trees.
// It is written in every batch that changes what they hold.
type Meta struct {
	Range   *keyspace.Descriptor
	Applied raftlog.EntryID
	// Child is the right half of the range's last split, until the descriptor changes again. Otherwise it is zero.
	Child keyspace.RangeID
	// Halted is the replica whose state this was before a reform, and whose log leads on from it. It is zero once members are added.
	Halted keyspace.ReplicaID

	// Clock is the range's own time, by which holds expire and dedup records age. Each
	// entry advances it by no more than the real time since the entry before.
	Clock time.Duration
	// Forgotten is the time of that clock before which no request can see anything in the IDs. It never goes back.
	Forgotten time.Duration
	// Revoked is later than the timestamp of any dedup record that has been revoked.
	Revoked time.Duration
	// Stalls are the latest in which holds may have been seen live after they were due. The slice is replaced, never changed.
	Stalls []Stall
	// Pending are the last entries, in order, of which no stamp has said that they took effect.
	Pending []Pending
	// Expiries has the times of that clock at which live holds expire.
	Expiries calendar.Calendar

	// Now is cluster time as the log has told it. It advances at least as fast as Clock.
	Now time.Duration
	// Horizon is the cluster time before which requests count as stale. It never goes back.
	Horizon time.Duration
	// Window is the longest id window that an entry has had. A leader that has lost the cluster's setting cannot shorten it.
	Window time.Duration

	// Logical is the logical time of the range's last write. It never goes back. Both halves of a split begin with it.
	Logical command.LogicalTime
	// Floor is the logical time before which a cart's write makes no new line, and so before which
	// an empty line may be forgotten. It never goes back. Both halves of a split begin with it.
	Floor command.LogicalTime

	Bytes     int64  // of the rows
	Estimated bool   // a split has halved that blindly
	Version   uint64 // in the directory: of the newest record
}

// Stall is a stretch of a range's clock. A dedup record that has its timestamp there counts as settled at the end.
type Stall struct{ From, To time.Duration }

// Pending is an entry that may yet turn out to have waited. Its times are by the range's clock.
type Pending struct {
	Index       uint64
	From, Clock time.Duration // before its stamp, and after
	Margin      time.Duration
	Late        time.Duration // the time that has been regained while it waited
	Partial     bool          // it stands for earlier entries too, whose holds are left out
	Holds       []Timing
}

// Timing is a reserve or an extension of a hold.
type Timing struct {
	Key, ID  string
	Deadline time.Duration // that it asked for
	Floor    time.Duration // the hold's expiry before it; zero for a reserve
}

func (p *Pending) append(b []byte) []byte {
	b = wire.Int(wire.Int(wire.Int(wire.Int(wire.Uint(b, p.Index), p.From), p.Clock), p.Margin), p.Late)
	b = wire.Len(wire.Bool(b, p.Partial), len(p.Holds))
	for _, t := range p.Holds {
		b = wire.Int(wire.Int(wire.Bytes(wire.Bytes(b, t.Key), t.ID), t.Deadline), t.Floor)
	}
	return b
}

func readPending(r *wire.Reader) Pending {
	p := Pending{Index: r.Uint(), From: time.Duration(r.Int()), Clock: time.Duration(r.Int())}
	p.Margin, p.Late, p.Partial = time.Duration(r.Int()), time.Duration(r.Int()), r.Bool()
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		p.Holds = append(p.Holds, Timing{string(r.Bytes()), string(r.Bytes()), time.Duration(r.Int()), time.Duration(r.Int())})
	}
	return p
}

// Append encodes m.
func (m *Meta) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(m.Range.Append(b), m.Applied.Index), m.Applied.Term), m.Child)
	b = m.Expiries.Append(wire.Int(wire.Int(wire.Int(b, m.Clock), m.Forgotten), m.Revoked))
	b = wire.Int(wire.Int(wire.Int(b, m.Now), m.Horizon), m.Window)
	b = wire.Len(b, len(m.Stalls))
	for _, s := range m.Stalls {
		b = wire.Int(wire.Int(b, s.From), s.To)
	}
	b = wire.Len(b, len(m.Pending))
	for i := range m.Pending {
		b = m.Pending[i].append(b)
	}
	b = wire.Int(wire.Int(b, m.Logical), m.Floor)
	return wire.Uint(wire.Uint(wire.Bool(wire.Int(b, m.Bytes), m.Estimated), m.Version), m.Halted)
}

// ReadMeta decodes a Meta, which shares no memory with the input.
func ReadMeta(r *wire.Reader) Meta {
	m := Meta{Range: keyspace.ReadDescriptor(r), Applied: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}, Child: keyspace.RangeID(r.Uint())}
	m.Clock, m.Forgotten, m.Revoked, m.Expiries = time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int()), calendar.Read(r)
	m.Now, m.Horizon, m.Window = time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		m.Stalls = append(m.Stalls, Stall{time.Duration(r.Int()), time.Duration(r.Int())})
	}
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		m.Pending = append(m.Pending, readPending(r))
	}
	m.Logical, m.Floor = command.LogicalTime(r.Int()), command.LogicalTime(r.Int())
	m.Bytes, m.Estimated, m.Version, m.Halted = r.Int(), r.Bool(), r.Uint(), keyspace.ReplicaID(r.Uint())
	return m
}
