package adminclient

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/cluster/directory"
)

// lostRegions says what is at risk for each region of which no node answers, unless the cluster has no other.
func (r *roster) lostRegions(views []*view) (sentences []string) {
	answers := map[string]bool{}
	for id, n := range r.nodes {
		if n.Region != "" {
			answers[n.Region] = answers[n.Region] || r.present[id] != nil
		}
	}
	for _, region := range slices.Sorted(maps.Keys(answers)) {
		if !answers[region] && len(answers) > 1 {
			sentences = append(sentences, r.describeLostRegion(region, views))
		}
	}
	return sentences
}

func (r *roster) describeLostRegion(region string, views []*view) string {
	isThere := func(node uint32) bool { return r.nodes[node].GetRegion() == region }
	stopped, exposed := 0, 0
	for _, v := range views {
		if isDirectory(v.Range) || !slices.ContainsFunc(v.voters(), isThere) {
			continue
		}
		needs := func(needed uint32) bool {
			return !v.hasQuorum(func(node uint32) bool { return node != needed && r.present[node] != nil })
		}
		if !v.hasQuorum(func(node uint32) bool { return r.present[node] != nil }) {
			stopped++
		} else if slices.ContainsFunc(v.voters(), needs) {
			exposed++
		}
	}
	return fmt.Sprintf("No node of the region %s answers, so %d ranges wait for it, and the loss of one more node could "+
		"stop any of %d others. Its replicas are not rebuilt by themselves: bring it back, or add nodes in its place "+
		"and then remove its own with `larch node remove`.", region, stopped, exposed)
}

// regionalShortage says why no other region can take over from a node whose own has none that could, if that is so.
// The node that takes the request cannot refuse it for that, since it expects the nodes that are down to come back.
func (r *roster) regionalShortage(leaver uint32) string {
	region, unable := r.nodes[leaver].Region, r.unable(leaver)
	all, able := directory.Regions{}, directory.Regions{}
	for id, n := range r.nodes {
		if n.Region == "" || n.State == directory.Removed.String() {
			continue
		}
		all[n.Region] = append(all[n.Region], directory.Node{})
		if id != leaver && n.State == directory.Active.String() && !slices.Contains(unable, id) {
			able[n.Region] = append(able[n.Region], directory.Node{})
		}
	}
	if region == "" || len(able[region]) > 0 || !all.CanSurviveRegion(r.wanted) || able.CanSurviveRegion(r.wanted) {
		return ""
	}
	return fmt.Sprintf("no other node of the region %s is up, active and has disk space, and another region would have "+
		"most of some ranges' replicas; first add a node in its place, in %[1]s or in a new region", region)
}
