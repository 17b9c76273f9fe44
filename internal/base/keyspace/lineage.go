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

// A Generation orders the lineages of a cluster. It is also the upper half of the epochs and replica ids of the ranges
// that a lineage founds, and of its directory's versions. So wherever the later epoch wins, as in a client's map of
// ranges, a founded range wins over whatever the nodes that were given up may have made of its keys.
type Generation uint32

const generationShift = 32

// GenerationOf returns the generation of a lineage, an epoch, a replica id or a version of the directory.
func GenerationOf[N ~uint64](n N) Generation { return Generation(n >> generationShift) }

// First returns the lowest epoch, replica id or version of the directory that belongs to the generation.
func (g Generation) First() uint64 { return uint64(g) << generationShift }

// An Excuse is an operator's decision that a range shall go on without one of its members.
type Excuse struct {
	Range   RangeID
	Replica ReplicaID
	Node    NodeID // that holds the replica, or once did
}
