package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Refuge returns a copyset on which a settled range could take writes, if full disks keep it from that where it is.
// Otherwise it returns nil. Balancing would not find one, since that evens out what nodes hold, and not their room.
func (v *View) Refuge(r *Range) (best Copyset) {
	if r.HasQuorum(func(m keyspace.Member) bool { return !v.isFull(m.Node) }) {
		return nil
	}
	var bestRank [3]float64
	demand := v.demandOf(r.Descriptor)
	for _, set := range v.Sets {
		rank, viable := v.nearness(r, set)
		if viable && demand.allows(set) && v.hasRoomFor(r, set) && (best == nil || slices.Compare(rank[:], bestRank[:]) > 0) {
			best, bestRank = set, rank
		}
	}
	return best
}

// hasRoomFor reports whether most of a copyset's nodes are known to have disk space, and no member of r among them would
// hold up a move there.
func (v *View) hasRoomFor(r *Range, set Copyset) bool {
	withRoom := 0
	for _, id := range set {
		if n := v.Nodes[id]; n == nil || !v.works(r, id) {
			return false
		} else if !n.Full {
			withRoom++
		}
	}
	return withRoom > len(set)/2
}
