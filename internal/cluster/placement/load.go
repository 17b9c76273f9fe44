package placement

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// Weight is what some ranges ask of a node, in each of the measures that are evened out.
type Weight [measures]float64

// The measures.
const (
	Count = iota // of ranges
	Bytes
	Rate // commands a second
	measures
)

// Plus returns w with o added a number of times, which may be negative.
func (w Weight) Plus(times float64, o Weight) Weight {
	for i := range w {
		w[i] += times * o[i]
	}
	return w
}

// Leading returns the part of w that goes with a range's leadership.
func (w Weight) Leading() Weight {
	w[Bytes] = 0
	return w
}

// Append encodes w, in whole numbers.
func (w Weight) Append(b []byte) []byte {
	for _, x := range w {
		b = wire.Uint(b, uint64(max(x, 0)+0.5))
	}
	return b
}

// ReadWeight decodes a weight.
func ReadWeight(r *wire.Reader) (w Weight) {
	for i := range w {
		w[i] = float64(r.Uint())
	}
	return w
}

// Load is what a node carries. It travels in the node's heartbeats.
type Load struct {
	Held Weight // its replicas, and those that it has agreed to take
	Led  Weight // the ranges that it leads
	// Shares tell its followers how busy their replicas are, which only a leader can see.
	Shares []Share
	Ability
	// IsRepairing says that it is sending or receiving ranges that are in danger. A node of format 11 never says so.
	IsRepairing bool
}

// Ability is how much a node can lead. A node of format 10 says nothing of it, and so has the zero Ability.
type Ability struct {
	// Capacity is counted in the cores of a healthy machine. Neighbours lead in proportion to their capacities.
	Capacity float64
	Strain   Strain
}

// Strain says how near a node is to its limit. The numbers are part of the wire format.
type Strain uint8

// The degrees of strain.
const (
	AtEase  Strain = iota // it has found no limit, so it may have room for more
	AtLimit               // it copes, but only since it has lowered its capacity
	Pressed               // it is refusing commands, or answering late for its load
)

// IsPressed reports whether an encoded Load is that of a node that is Pressed.
func IsPressed(encoded string) bool {
	load, _ := ParseLoad(encoded)
	return load.Strain == Pressed
}

// Totals returns l without its Shares.
func (l Load) Totals() Load {
	l.Shares = nil
	return l
}

// capacityScale is the parts of a core in which a capacity is encoded.
const capacityScale = 1000

// Share is the rate of the ranges that one node leads and another follows.
type Share struct {
	Follower keyspace.NodeID
	Rate     float64
}

// Append encodes l.
func (l Load) Append(b []byte) []byte {
	b = wire.Len(l.Led.Append(l.Held.Append(b)), len(l.Shares))
	for _, s := range l.Shares {
		b = wire.Uint(wire.Uint(b, s.Follower), uint64(s.Rate+0.5))
	}
	// A load is the last thing in its message, and nodes of format 10 stop reading here.
	b = wire.Uint(wire.Uint(b, uint64(l.Capacity*capacityScale+0.5)), l.Strain)
	if l.IsRepairing { // those of format 11 stop here
		b = wire.Bool(b, true)
	}
	return b
}

// ParseLoad decodes the load of a heartbeat, and reports whether there is one.
func ParseLoad(encoded string) (Load, bool) {
	r := wire.ReadString(encoded)
	load := ReadLoad(&r)
	return load, r.Err() == nil
}

// ReadLoad decodes a load.
func ReadLoad(r *wire.Reader) Load {
	l := Load{Held: ReadWeight(r), Led: ReadWeight(r)}
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		l.Shares = append(l.Shares, Share{Follower: keyspace.NodeID(r.Uint()), Rate: float64(r.Uint())})
	}
	if r.More() {
		l.Capacity, l.Strain = float64(r.Uint())/capacityScale, Strain(r.Uint())
	}
	l.IsRepairing = r.More() && r.Bool()
	return l
}
