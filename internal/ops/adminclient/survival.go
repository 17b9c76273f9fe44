package adminclient

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// fleet returns the whole fleet, for package directory to judge. It differs from the nodes' own in one way: it counts a
// node as gone as soon as that is down or full.
func (r *roster) fleet() *directory.Fleet {
	f, unable := &directory.Fleet{Settings: directory.Settings{Replicas: r.wanted}}, r.unable(0)
	f.Copysets = adminpb.DecodeCopysets(r.copysets)
	f.Rules, f.RulesErr = keyrules.Decode(string(r.encodedRules))
	for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
		entry := r.nodes[id]
		n := directory.Node{
			ID: keyspace.NodeID(id), Region: entry.Region, Zone: entry.Zone, Dispensable: entry.Dispensable,
		}
		if n.Gone = slices.Contains(unable, id); entry.State != directory.Active.String() {
			n.State = directory.Draining
		}
		f.Nodes = append(f.Nodes, n)
	}
	return f
}

// zoneWarnings has a sentence if the nodes are in several zones, and yet cannot survive the loss of each.
func (r *roster) zoneWarnings() []string {
	f, zones := r.fleet(), map[string]bool{}
	s := f.Survivability()
	for _, n := range f.Nodes {
		if n.Zone != "" && n.State == directory.Active && s.Regions().Admit(n) {
			zones[n.FailureZone()] = true
		}
	}
	if len(zones) < 2 || f.Replicas < 3 || s.SurvivesZone() {
		return nil
	}
	return []string{"One zone has most of some ranges' replicas, so its loss would stop them: " +
		"add nodes to the smaller zones, or to a new one."}
}
