package recovery

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/placement"
)

// layoutOfSurvivors returns the copysets that the nodes which have reported would have by themselves, under some rules.
func (c *census) layoutOfSurvivors(rules keyrules.Set) *placement.Layout {
	known := c.directory.Fleet()
	fleet := &directory.Fleet{Settings: known.Settings, Copysets: known.Copysets, Rules: rules}
	fleet.Replicas = max(fleet.Replicas, 1)
	for _, r := range c.reports {
		entry, _ := known.Node(r.ID)
		n := directory.Node{ID: r.ID, Region: entry.Region, Zone: cmp.Or(r.Zone, entry.Zone), State: entry.State}
		fleet.Nodes = append(fleet.Nodes, n)
	}
	isActive := func(n directory.Node) bool { return n.State == directory.Active }
	if slices.ContainsFunc(fleet.Nodes, isActive) {
		fleet.Nodes = slices.DeleteFunc(fleet.Nodes, func(n directory.Node) bool { return !isActive(n) })
	}
	for i := range fleet.Nodes {
		fleet.Nodes[i].State = directory.Active // if none is, any will do
	}
	slices.SortFunc(fleet.Nodes, func(a, b directory.Node) int { return cmp.Compare(a.ID, b.ID) })
	return placement.NewLayout(fleet)
}

// hosts chooses the members of the n-th range that no replica gives its keys to. They are a copyset that its rules
// allow, so the range survives what it must from its first moment on.
func (c *census) hosts(id keyspace.RangeID, span keyspace.Span, n int) (chosen []*Report) {
	if c.layout == nil {
		c.layout = c.layoutOfSurvivors(c.directory.Fleet().Rules)
	}
	sets := c.layout.Allowed(&keyspace.Descriptor{ID: id, Span: span})
	if len(sets) == 0 {
		sets = c.layout.Sets
	}
	set := sets[n%len(sets)]
	for i := range set {
		chosen = append(chosen, c.report(set[(n/len(sets)+i)%len(set)]))
	}
	return chosen
}
