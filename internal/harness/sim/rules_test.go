package sim

import (
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

func TestOnlyTheFirstHomeWithAnActiveNodeMayLead(t *testing.T) {
	// The nodes are n1, n2 and so on, in these regions.
	regions := []string{"east", "central", "west", "east", "north"}
	for _, c := range []struct {
		name     string
		nodes    int
		draining keyspace.NodeID
		homes    []string
		mayLead  []bool // by node
	}{
		{"no home", 4, 0, nil, []bool{true, true, true, true}},
		{"every node is active", 4, 0, []string{"west", "east"}, []bool{false, false, true, false}},
		{"the first home's only node is draining", 4, 3, []string{"west", "east"}, []bool{true, false, false, true}},
		{"the second home's only node is draining", 4, 3, []string{"east", "west"}, []bool{true, false, false, true}},
		{"the draining node's region is no home", 4, 3, []string{"central"}, []bool{false, true, false, false}},
		{"a fourth region can take its replicas", 5, 3, []string{"west", "east"}, []bool{true, false, false, true, false}},
	} {
		fleet := &directory.Fleet{Settings: directory.Settings{Replicas: 3}}
		for i, region := range regions[:c.nodes] {
			n := directory.Node{ID: keyspace.NodeID(i + 1), Region: region, State: directory.Active}
			if n.ID == c.draining {
				n.State = directory.Draining
			}
			fleet.Nodes = append(fleet.Nodes, n)
		}
		for i, n := range fleet.Nodes {
			if got := mayLead(fleet, n.Region, c.homes); got != c.mayLead[i] {
				t.Errorf("%s: mayLead(n%d) = %v", c.name, n.ID, got)
			}
		}
	}
}
