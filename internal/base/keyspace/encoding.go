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

// appendOptional encodes the optional fields, which package wire explains.
func (d *Descriptor) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	return wire.EndOptional(b, start)
}

func (d *Descriptor) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		default:
			r.Fail()
		}
	}
}

// appendOptional encodes the optional fields, which package wire explains.
func (m Member) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	return wire.EndOptional(b, start)
}

func (m *Member) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		default:
			r.Fail()
		}
	}
}
