package recovery

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/multiraft/dormant"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A Report is what one node says of itself.
type Report struct {
	Cluster        uint64
	directory.Node // its ID, Addr, Zone and Store
	directory.Past
	Provenance datadir.Provenance
	// LeftMachine is datadir.Store.LeftMachine.
	LeftMachine bool
	// CameFrom is datadir.Store.CameFrom.
	CameFrom string
	// AnsweredAt is where the survey found the node, and so where orders go. It is not encoded. Addr is only what the
	// node advertises, and a copy may advertise its original's.
	AnsweredAt string
	// Process is the one that answered, and no other takes an order that rests on this report. It is not encoded either.
	Process uint64
	// TicketLasts is for how much longer the node takes no excuse: see package loan. It travels beside the encoding.
	TicketLasts time.Duration

	// Running says that its replicas are. Otherwise the node is frozen, or is a copy that waits.
	Running bool
	Freeze  datadir.Freeze
	// Prepared is the head of the plan that a frozen node has saved. Its Lineage is zero if there is none.
	Prepared Head

	// Uptime is for how long the node has been running, or frozen. Heard has the neighbours that it has heard meanwhile.
	Uptime time.Duration
	Heard  []Hearing

	// Records are the directory's, as far as the node has them, but not those of ranges.
	// A running node gives only those about nodes.
	Records  []command.Record
	Holdings []Holding
	Excuses  []datadir.Excuse
	// Occupied says that some holding has a row, so that no backup may be restored over it.
	Occupied bool
}

// A Hearing says when a neighbour was last heard.
type Hearing struct {
	Node keyspace.NodeID
	Ago  time.Duration // zero if it is live
}

// A Holding is one of a node's replicas.
type Holding struct {
	dormant.Holding
	Leading bool // it leads, with a majority in reach
	Waiting bool // it may not vote until some member has answered it
}

// Frozen reports whether the node's replicas will stay stopped until an operator says otherwise.
func (r *Report) Frozen() bool { return r.Freeze.Nonce != 0 }

// Append encodes r.
func (r *Report) Append(b []byte) []byte {
	b = wire.Bytes(wire.Bytes(wire.Uint(wire.Fixed(b, r.Cluster), r.ID), r.Addr), r.Zone)
	b = wire.Bool(wire.Uint(r.Past.Append(r.Store.Append(b)), r.Provenance), r.Running)
	b = r.Prepared.append(wire.Uint(wire.Uint(b, r.Freeze.Nonce), r.Freeze.By))
	b = wire.List(wire.Int(r.appendMachine(b), r.Uptime), r.Heard, func(h Hearing, b []byte) []byte {
		return wire.Int(wire.Uint(b, h.Node), h.Ago)
	})
	b = wire.List(wire.List(b, r.Records, command.Record.Append), r.Holdings, Holding.append)
	b = wire.List(wire.Bool(b, r.Occupied), r.Excuses, func(e datadir.Excuse, b []byte) []byte {
		return wire.Uint(wire.Uint(appendExcuse(e.Excuse, b), e.GivenIn), e.GivenTo)
	})
	for _, h := range r.Holdings { // a command of format 11 reads no further
		b = h.Ticks.Append(wire.Uint(b, h.Committed))
	}
	return b
}

// DecodeReport undoes Append.
func DecodeReport(b []byte) (*Report, error) {
	in, r := wire.Read(b), &Report{}
	r.Cluster, r.ID, r.Addr, r.Zone = in.Fixed(), keyspace.NodeID(in.Uint()), in.Text(), in.Text()
	r.Store, r.Past = keyspace.ReadStoreID(&in), directory.ReadPast(&in)
	r.Provenance, r.Running = datadir.Provenance(in.Uint()), in.Bool()
	readFlag(&in) // a node of format 10 may say here that it is an outdated copy, which every copy is now taken to be
	r.Freeze.Nonce, r.Freeze.By, r.Prepared = in.Uint(), keyspace.Lineage(in.Uint()), readHead(&in)
	r.readMachine(&in)
	r.Uptime = time.Duration(in.Int())
	r.Heard = wire.ReadList(&in, func(in *wire.Reader) Hearing {
		return Hearing{keyspace.NodeID(in.Uint()), time.Duration(in.Int())}
	})
	r.Records, r.Holdings = wire.ReadList(&in, command.ReadRecord), wire.ReadList(&in, readHolding)
	r.Occupied = in.Bool()
	r.Excuses = wire.ReadList(&in, func(in *wire.Reader) datadir.Excuse {
		return datadir.Excuse{
			Excuse: readExcuse(in), GivenIn: keyspace.Incarnation(in.Uint()), GivenTo: keyspace.ReplicaID(in.Uint()),
		}
	})
	for i := 0; i < len(r.Holdings) && in.More(); i++ {
		r.Holdings[i].Committed, r.Holdings[i].Ticks = in.Uint(), ticks.ReadReading(&in)
	}
	return r, in.Err()
}

// These are the fields of a report's optional groups. A command that does not know one refuses the report.
const (
	flagTag     byte = 1
	cameFromTag byte = 2 // only a folder of formats.V11 or later has that
)

func (r *Report) appendMachine(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	b = wire.OptionalBytes(wire.OptionalFlag(b, flagTag, r.LeftMachine), cameFromTag, r.CameFrom)
	return wire.EndOptional(b, start)
}

func (r *Report) readMachine(in *wire.Reader) {
	for tag := in.FirstOptional(); tag != wire.EndTag; tag = in.Byte() {
		switch tag {
		case flagTag:
			r.LeftMachine = true
		case cameFromTag:
			r.CameFrom = in.Text()
		default:
			in.Fail()
		}
	}
}

func appendFlag(b []byte, isSet bool) []byte {
	b, start := wire.BeginOptional(b)
	return wire.EndOptional(wire.OptionalFlag(b, flagTag, isSet), start)
}

func readFlag(in *wire.Reader) (isSet bool) {
	for tag := in.FirstOptional(); tag != wire.EndTag; tag = in.Byte() {
		if isSet = true; tag != flagTag {
			in.Fail()
		}
	}
	return isSet
}

func (h Holding) append(b []byte) []byte {
	b = wire.Uint(appendFlag(h.Latest.Append(h.Range.Append(b)), h.Damaged), h.Replica)
	b = wire.Uint(wire.Uint(wire.Uint(b, h.End.Index), h.End.Term), h.Recovery)
	return wire.Bool(wire.Bool(b, h.Leading), h.Waiting)
}

func readHolding(in *wire.Reader) (h Holding) {
	h.Range, h.Latest = keyspace.ReadDescriptor(in), keyspace.ReadDescriptor(in)
	h.Damaged, h.Replica = readFlag(in), keyspace.ReplicaID(in.Uint())
	h.End.Index, h.End.Term, h.Recovery = in.Uint(), in.Uint(), raftlog.Recovery(in.Uint())
	h.Leading, h.Waiting = in.Bool(), in.Bool()
	return h
}

func appendExcuse(e keyspace.Excuse, b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(b, e.Range), e.Replica), e.Node)
}

func readExcuse(in *wire.Reader) keyspace.Excuse {
	return keyspace.Excuse{
		Range: keyspace.RangeID(in.Uint()), Replica: keyspace.ReplicaID(in.Uint()), Node: keyspace.NodeID(in.Uint()),
	}
}
