package recovery

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// A Step is one thing that a node can be told to do. The numbers are part of the wire format.
type Step uint8

// Each step lists the fields of Order that it uses. All are durable once they have succeeded.
const (
	// Excuse has a running node's replicas do without some members: Excuses.
	Excuse Step = iota + 1
	// Freeze stops the node's replicas: Absent, Silence and Outlived, or else the Lineage that has gone on without it.
	Freeze
	// Prepare has a frozen node save a plan, in place of any other: Plan.
	Prepare
	// Commit has a node enter the lineage for which it is prepared: Lineage.
	Commit
	// Thaw lets a frozen node's replicas run again, as they were: Lineage, if it is prepared for one.
	Thaw
	// Fill gives a frozen node the next parcel of a range from a backup: Lineage, Nonce, Range and Parcel.
	// It alone is not durable until Prepare.
	Fill
)

// An Order tells one node to take a step.
type Order struct {
	Step    Step
	Excuses []keyspace.Excuse

	// The node refuses to freeze if it has heard any of the Absent within Silence.
	Absent  []keyspace.NodeID
	Silence time.Duration
	// Outlived, unless zero, is an incarnation that the node has had and its present folder has not.
	Outlived keyspace.Incarnation

	Plan    *Plan
	Lineage keyspace.Lineage

	Nonce  uint64 // of the freeze in which the node has reported
	Range  keyspace.RangeID
	Parcel []byte // see statedb.Intake

	// IsOfFormat11 says that the command which sent the order is of format 11 or earlier. Its plans trust a log's tail.
	IsOfFormat11 bool
}

// Append encodes o.
func (o Order) Append(b []byte) []byte {
	b = wire.List(wire.Uint(b, o.Step), o.Excuses, appendExcuse)
	b = wire.List(b, o.Absent, func(id keyspace.NodeID, b []byte) []byte { return wire.Uint(b, id) })
	b = wire.Uint(wire.Uint(wire.Int(b, o.Silence), o.Outlived), o.Lineage)
	if o.Step == Prepare {
		b = o.Plan.Append(b)
	}
	if o.Step == Fill {
		b = wire.Bytes(wire.Uint(wire.Fixed(b, o.Nonce), o.Range), o.Parcel)
	}
	if !o.IsOfFormat11 { // a node of that format reads no further
		b = wire.Uint(b, formats.Latest)
	}
	return b
}

// DecodeOrder undoes Append.
func DecodeOrder(b []byte) (Order, error) {
	in := wire.Read(b)
	o := Order{Step: Step(in.Uint()), Excuses: wire.ReadList(&in, readExcuse)}
	o.Absent = wire.ReadList(&in, func(in *wire.Reader) keyspace.NodeID { return keyspace.NodeID(in.Uint()) })
	o.Silence, o.Outlived = time.Duration(in.Int()), keyspace.Incarnation(in.Uint())
	o.Lineage = keyspace.Lineage(in.Uint())
	if o.Step == Prepare {
		o.Plan = ReadPlan(&in)
	}
	if o.Step == Fill {
		o.Nonce, o.Range, o.Parcel = in.Fixed(), keyspace.RangeID(in.Uint()), in.Bytes()
	}
	o.IsOfFormat11 = !in.More()
	if o.Step < Excuse || o.Step > Fill {
		in.Fail()
	}
	return o, in.Err()
}
