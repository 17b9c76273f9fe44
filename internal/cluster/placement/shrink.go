package placement

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// divide makes sets from those that are too large, because ranges are now to have fewer replicas. It returns the others.
// Each node of a large set gets a place in a part of it. So few ranges need a copy, and all nodes shed about alike.
func (d *draft) divide(old []Copyset, replicas int) (others []Copyset) {
	for _, large := range old {
		if len(large) <= replicas {
			others = append(others, large)
			continue
		}
		nodes := slices.DeleteFunc(slices.Clone(large), func(id keyspace.NodeID) bool { return int(id) >= len(d.zone) })
		slices.SortStableFunc(nodes, func(a, b keyspace.NodeID) int { return cmp.Compare(len(d.of[a]), len(d.of[b])) })
		first := d.insertPart(nodes)
		isPlaced := func(id keyspace.NodeID) bool { return slices.Contains(first, id) }
		unplaced := slices.DeleteFunc(slices.Clone(nodes), isPlaced)
		d.insertPart(append(unplaced, nodes...))
	}
	return others
}

// insertPart adds a set of the first of some nodes that fit together, with others if those are too few.
func (d *draft) insertPart(nodes []keyspace.NodeID) (part Copyset) {
	for _, id := range nodes {
		if len(part) < d.size && d.fits(part, id) {
			part = with(part, id)
		}
	}
	d.complete(part, nil)
	return part
}
