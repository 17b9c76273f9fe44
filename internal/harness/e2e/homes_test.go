package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/geography"
)

// requirePlacement waits as an operator would, and then wants the range that begins at a key to be led from one region,
// and to have its replicas in just those that are listed.
func (c *cluster) requirePlacement(start, leader, replicas string) {
	c.t.Helper()
	c.verb("status --wait 2m").prints()
	var status struct {
		Nodes []struct {
			ID     int
			Region string
		}
	}
	c.verb("status --json").decode(&status)
	regionOf := map[int]string{}
	for _, n := range status.Nodes {
		regionOf[n.ID] = n.Region
	}
	var ranges []struct {
		Start    string
		Leader   int
		Replicas []struct{ Node int }
	}
	c.verb("ranges --json").decode(&ranges)
	for _, r := range ranges {
		var regions []string
		for _, replica := range r.Replicas {
			regions = append(regions, regionOf[replica.Node])
		}
		slices.Sort(regions)
		if r.Start == start && regionOf[r.Leader] == leader && strings.Join(regions, " ") == replicas {
			return
		}
	}
	c.t.Fatalf("no range from %q is led from the %s with replicas in %s: %+v, on %v", start, leader, replicas, ranges, regionOf)
}

func (c *cluster) requireProblem(words string) {
	c.t.Helper()
	eventually(c.t, func() error {
		var status struct{ Problems []string }
		if c.verb("status --json").decode(&status); !strings.Contains(strings.Join(status.Problems, " "), words) {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return nil
	})
}

// The east has three nodes in three zones, and the other regions have two nodes each. Nothing moves for balance, so
// whatever status --wait has waited for is still so afterwards.
func TestStoresLiveWhereTheirRulesSayAndStatusTellsWhenTheyCannot(t *testing.T) {
	t.Parallel()
	regions := geography.Geography{Regions: []string{"east", "central", "west"}}
	c := start(t, devcluster.Config{Nodes: 7, Zones: 3, Geography: regions, Flags: []string{"--tune", "still=true"}})
	for line, why := range map[string]string{
		"set a/ --home mars":                "no node is in the region",
		"set a/ --survive zone":             "needs a --home",
		"set a/ --home west --survive zone": "needs 3 nodes in the region",
	} {
		c.verb("rule " + line).fails(why)
	}
	c.verb("rule set a/ --home west,central --survive region").prints()
	c.verb("rule set b/ --home east").prints()
	c.verb("rule set b/1/ --survive zone").prints()
	c.verb("rule remove b/").fails("needs a --home")
	c.verb("config set replicas 5").fails("could then not be met")
	c.verb("node drain 1").fails("first add a node in its place")
	c.requirePlacement("a/", "west", "central east west")
	c.requirePlacement("b/1/", "east", "east east east")

	west := []*devcluster.Node{c.Node(2), c.Node(5)}
	for _, n := range west {
		n.Kill()
	}
	c.requireProblem("No node of the region west answers, so 0 ranges wait for it")
	for _, n := range west {
		must(t, n.Start(t.Context()))
	}
	c.requirePlacement("a/", "west", "central east west")

	c.Node(6).Kill()
	c.Node(6).Zone = c.Node(0).Zone
	must(t, c.Node(6).Start(t.Context()))
	c.requireProblem(`the rule for "b/1/" can no longer be met`)
	c.verb("rule remove b/1/").prints()
	c.requirePlacement("b/", "east", "central east west")
}
