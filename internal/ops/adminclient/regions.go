package adminclient

import (
	"fmt"
	"maps"
	"slices"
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
		if isDirectory(v.Range) {
			continue
		}
		needs := func(needed uint32) bool {
			return !v.hasQuorum(func(node uint32) bool { return node != needed && r.present[node] != nil })
		}
		if !v.hasQuorum(func(node uint32) bool { return r.present[node] != nil }) {
			stopped += count(slices.ContainsFunc(v.voters(), isThere))
		} else if slices.ContainsFunc(v.voters(), needs) {
			exposed++
		}
	}
	return fmt.Sprintf("No node of the region %s answers, so %d ranges wait for it, and the loss of one more node could "+
		"stop any of %d others. Its replicas are not rebuilt by themselves: bring it back, or add nodes in its place "+
		"and then remove its own with `larch node remove`.", region, stopped, exposed)
}
