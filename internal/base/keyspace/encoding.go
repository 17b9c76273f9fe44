package keyspace

import (
	"strings"

	"github.com/larchkv/larch/internal/base/wire"
)

// Append encodes s.
func (s StoreID) Append(b []byte) []byte {
	return wire.Fixed(wire.Fixed(b, s.Disk), uint64(s.Incarnation))
}

// ReadStoreID decodes a store id.
func ReadStoreID(r *wire.Reader) StoreID {
	return StoreID{Disk: r.Fixed(), Incarnation: Incarnation(r.Fixed())}
}

// Append encodes f.
func (f Freeze) Append(b []byte) []byte { return wire.Uint(wire.Uint(b, f.Left), f.Epoch) }

// ReadFreeze decodes a Freeze.
func ReadFreeze(r *wire.Reader) Freeze { return Freeze{Left: RangeID(r.Uint()), Epoch: r.Uint()} }

// Append encodes d.
func (d *Descriptor) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(d.appendOptional(b), d.ID), d.Epoch)
	b = wire.Bytes(wire.Bytes(b, d.Start), d.End)
	b = wire.Len(wire.Uint(b, d.NextReplica), len(d.Members))
	for _, m := range d.Members {
		b = wire.Uint(wire.Uint(m.appendOptional(b), m.Replica), m.Node)
		b = wire.Bool(m.Store.Append(b), m.Learner)
	}
	return b
}

// ReadDescriptor decodes a descriptor, which shares no memory with the input.
func ReadDescriptor(r *wire.Reader) *Descriptor {
	d := new(Descriptor)
	d.readOptional(r)
	d.ID, d.Epoch = RangeID(r.Uint()), r.Uint()
	d.Start, d.End = strings.Clone(r.Text()), strings.Clone(r.Text())
	d.NextReplica = ReplicaID(r.Uint())
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		var m Member
		m.readOptional(r)
		m.Replica, m.Node, m.Store, m.Learner = ReplicaID(r.Uint()), NodeID(r.Uint()), ReadStoreID(r), r.Bool()
		d.Members = append(d.Members, m)
	}
	return d
}

// The tags of a Descriptor's optional fields. The numbers are part of the disk and wire formats.
const (
	automaticTag byte = iota + 1
	freezeTag
	mergedAtTag
	endSinceTag
)

// appendOptional encodes the optional fields, which package wire explains.
func (d *Descriptor) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	b = wire.OptionalFlag(b, automaticTag, d.Automatic)
	if d.IsFrozen() {
		b = d.Freeze.Append(append(b, freezeTag))
	}
	b = wire.OptionalUint(b, mergedAtTag, d.MergedAt)
	b = wire.OptionalUint(b, endSinceTag, d.EndSince)
	return wire.EndOptional(b, start)
}

func (d *Descriptor) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		case automaticTag:
			d.Automatic = true
		case freezeTag:
			d.Freeze = ReadFreeze(r)
		case mergedAtTag:
			d.MergedAt = r.Uint()
		case endSinceTag:
			d.EndSince = r.Uint()
		default:
			r.Fail()
		}
	}
}

// The tags of a Member's optional fields.
const (
	joiningTag byte = iota + 1
	leavingTag
)

// appendOptional encodes the optional fields, which package wire explains.
func (m Member) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	b = wire.OptionalFlag(b, joiningTag, m.Joining)
	b = wire.OptionalFlag(b, leavingTag, m.Leaving)
	return wire.EndOptional(b, start)
}

func (m *Member) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		case joiningTag:
			m.Joining = true
		case leavingTag:
			m.Leaving = true
		default:
			r.Fail()
		}
	}
}
