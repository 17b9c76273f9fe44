package keyspace

import "fmt"

// A Lineage names one history of a cluster. It is zero from larch init on, and each larch recover that goes on without
// a majority begins another. Nodes of different lineages never exchange data.
//
// The upper half is the lineage's Generation, so a later lineage is greater. The lower half is random, and tells apart
// two recoveries that knew nothing of each other.
type Lineage uint64

// NewLineage returns a lineage of the given generation.
func NewLineage(g Generation, random uint64) Lineage {
	return Lineage(g.First()) | Lineage(uint32(random))
}

// Generation returns the generation of the ranges that were founded as the lineage began.
func (l Lineage) Generation() Generation { return GenerationOf(l) }

// String shows the lineage in hexadecimal, as a cluster's id is shown.
func (l Lineage) String() string { return fmt.Sprintf("%x", uint64(l)) }

// First returns the lowest epoch, replica id or version of the directory that belongs to the generation.
func (g Generation) First() uint64 { return uint64(g) << generationShift }

// An Excuse is an operator's decision that a range shall go on without one of its members.
type Excuse struct {
	Range   RangeID
	Replica ReplicaID
	Node    NodeID // that holds the replica, or once did
}
