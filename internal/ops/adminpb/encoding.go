package adminpb

import (
	"errors"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/peer"
)

// ErrOtherFormat keeps out a node that could become a member, and then talk to no other.
var ErrOtherFormat = errors.New("the nodes speak different wire formats: run the same release of Larch on all")

// EncodeProfile leaves out the profile's addresses, which only Join sends.
func EncodeProfile(p directory.Profile) *Profile {
	m := &Profile{
		Addr: p.Addr, Zone: p.Zone, Disk: p.Store.Disk, Incarnation: uint64(p.Store.Incarnation),
		Cluster: p.Cluster, Node: uint32(p.Node), IdWindowNs: int64(p.IDWindow),
		Past: p.Past.Append(nil), Format: peer.Format, Region: p.Region,
	}
	// A bootstrap plan names all of the first nodes, and matters only until the node is a member.
	if p.Prepared != nil && p.Cluster == 0 {
		m.Prepared = p.Prepared.Append(nil)
	}
	return m
}

// DecodeProfile undoes EncodeProfile.
func DecodeProfile(m *Profile) (directory.Profile, error) {
	past, err := directory.DecodePast(m.GetPast())
	p := directory.Profile{
		Addr: m.GetAddr(), Zone: m.GetZone(), Store: keyspace.StoreID{Disk: m.GetDisk(), Incarnation: keyspace.Incarnation(m.GetIncarnation())},
		Cluster: m.GetCluster(), Node: keyspace.NodeID(m.GetNode()), IDWindow: time.Duration(m.GetIdWindowNs()),
		Past: past, Region: m.GetRegion(),
	}
	if err != nil || len(m.GetPrepared()) == 0 {
		return p, err
	}
	plan, err := DecodePlan(m.Prepared)
	p.Prepared = &plan
	return p, err
}

// DecodePlan reads a bootstrap plan in package directory's encoding.
func DecodePlan(b []byte) (directory.BootstrapPlan, error) {
	r := wire.Read(b)
	plan := directory.ReadBootstrapPlan(&r)
	return plan, r.Err()
}

// EncodeRecords puts each of the directory's records in package command's encoding.
func EncodeRecords(records []command.Record) (encoded [][]byte) {
	for _, rec := range records {
		encoded = append(encoded, rec.Append(nil))
	}
	return encoded
}

// DecodeRecords undoes EncodeRecords.
func DecodeRecords(encoded [][]byte) (records []command.Record, _ error) {
	for _, b := range encoded {
		r := wire.Read(b)
		records = append(records, command.ReadRecord(&r))
		if r.Err() != nil {
			return nil, r.Err()
		}
	}
	return records, nil
}

// EncodeRange converts a descriptor.
func EncodeRange(d *keyspace.Descriptor) *Range {
	r := &Range{Id: uint64(d.ID), Epoch: d.Epoch, Start: []byte(d.Start), End: []byte(d.End)}
	r.Automatic, r.Frozen = d.Automatic, d.IsFrozen()
	for _, m := range d.Members {
		r.Members = append(r.Members, &Member{
			Replica: uint64(m.Replica), Node: uint32(m.Node), Learner: m.Learner, Joining: m.Joining, Leaving: m.Leaving,
		})
	}
	return r
}

// DecodeMembers returns a descriptor that has only a range's members, without their stores.
func DecodeMembers(r *Range) *keyspace.Descriptor {
	d := new(keyspace.Descriptor)
	for _, m := range r.Members {
		d.Members = append(d.Members, keyspace.Member{
			Replica: keyspace.ReplicaID(m.Replica), Node: keyspace.NodeID(m.Node),
			Learner: m.Learner, Joining: m.Joining, Leaving: m.Leaving,
		})
	}
	return d
}

// DecodeBounds returns a range's descriptor, without its members, or nil if there is no range.
func DecodeBounds(r *Range) *keyspace.Descriptor {
	if r == nil {
		return nil
	}
	span := keyspace.Span{Start: string(r.GetStart()), End: string(r.GetEnd())}
	return &keyspace.Descriptor{ID: keyspace.RangeID(r.GetId()), Epoch: r.GetEpoch(), Span: span}
}

// EncodeCopysets returns copysets as a DirectoryReply has them.
func EncodeCopysets(sets [][]keyspace.NodeID) []*Copyset {
	encoded := make([]*Copyset, len(sets))
	for i, set := range sets {
		encoded[i] = &Copyset{}
		for _, id := range set {
			encoded[i].Nodes = append(encoded[i].Nodes, uint32(id))
		}
	}
	return encoded
}

// DecodeCopysets undoes EncodeCopysets.
func DecodeCopysets(encoded []*Copyset) [][]keyspace.NodeID {
	sets := make([][]keyspace.NodeID, len(encoded))
	for i, set := range encoded {
		for _, id := range set.Nodes {
			sets[i] = append(sets[i], keyspace.NodeID(id))
		}
	}
	return sets
}
