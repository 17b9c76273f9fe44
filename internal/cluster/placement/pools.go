package placement

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// pools are the nodes of which a fleet's copysets are made.
type pools struct {
	// spread is for the ranges that are spread over the regions. Its nodes have no region, if regions do not count yet.
	spread []directory.Node
	// local has a pool for each region in which the rules keep all of a range's replicas.
	local map[string][]directory.Node
}

func poolsOf(f *directory.Fleet, regions directory.Regions) pools {
	var nodes []directory.Node
	for _, n := range f.Nodes {
		if regions == nil {
			n.Region = ""
		}
		if n.State != directory.Removed && !n.Dispensable && regions.Admit(n) {
			nodes = append(nodes, n)
		}
	}
	perRegion := f.Replicas
	if regions.CanSurviveRegion(f.Replicas) {
		perRegion = f.Replicas / 2
	}
	p := pools{spread: candidates(f, nodes, directory.Node.RegionName, perRegion), local: map[string][]directory.Node{}}
	for _, placement := range f.Rules.Placements() {
		region := placement.ConfinedTo()
		if p.local[region] == nil && regions.CanSurviveZone(region, f.Replicas) {
			p.local[region] = candidates(f, regions[region], directory.Node.FailureZone, f.Replicas/2)
		}
	}
	return p
}

// candidates returns those of some nodes that are in service. If they cannot fill one set, with at most so many in one
// region or zone, others stay on. A replica that is draining or away is better than none, and better than one that
// would give a region or a zone the majority.
func candidates(f *directory.Fleet, nodes []directory.Node, domainOf func(directory.Node) string, most int) []directory.Node {
	var serving, spare []directory.Node
	for _, n := range nodes {
		if n.InService() {
			serving = append(serving, n)
		} else {
			spare = append(spare, n)
		}
	}
	places := directory.Places(serving, domainOf, most)
	if places >= f.Replicas {
		return serving
	}
	reluctance := func(n directory.Node) (r int) {
		if n.Gone {
			r += 2
		}
		if !f.IsInACopyset(n.ID) {
			r++
		}
		return r
	}
	slices.SortStableFunc(spare, func(a, b directory.Node) int { return cmp.Compare(reluctance(a), reluctance(b)) })
	for _, n := range spare {
		if more := append(serving, n); places < f.Replicas && directory.Places(more, domainOf, most) > places {
			serving, places = more, places+1
		}
	}
	return serving
}

// Spares reports whether an operator wants a node empty, and the others can do without it.
func Spares(f *directory.Fleet, id keyspace.NodeID) bool {
	n, _ := f.Node(id)
	if n.State == directory.Active {
		return false
	}
	p, isIt := poolsOf(f, f.Regions()), func(other directory.Node) bool { return other.ID == id }
	return !slices.ContainsFunc(p.spread, isIt) && !slices.ContainsFunc(p.local[n.Region], isIt)
}

// WouldSpare reports whether a node would lose its replicas if it were drained. It takes the nodes that are away to
// come back.
func WouldSpare(f *directory.Fleet, id keyspace.NodeID) bool {
	drained := *f
	drained.Nodes = slices.Clone(f.Nodes)
	for i, n := range drained.Nodes {
		if drained.Nodes[i].Gone = false; n.ID == id {
			drained.Nodes[i].State = directory.Draining
		}
	}
	return Spares(&drained, id)
}
