package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/ops/adminclient"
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
	c.verb("rule set b/ --home east,west").prints()
	c.verb("rule set b/1/ --survive zone").prints("west cannot take over")
	c.verb("rule set b/ --home east").prints()
	c.verb("rule set */1/q/ --home west").fails(`under "b/1/q/"`)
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
	c.verb(fmt.Sprint("node remove ", west[0].ID())).fails("no other node of the region west is up")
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

func TestStatusBlamesTheRegionThatIsCutOffThoughItHasMostOfTheNodes(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 5, Geography: geography.Geography{Regions: []string{"east", "central", "west"}}})
	c.Node(4).Kill()
	c.Node(4).Region = "east"
	must(t, c.Node(4).Start(t.Context()))
	c.verb("status --wait 2m").prints()
	east := []keyspace.NodeID{c.Node(0).ID(), c.Node(3).ID(), c.Node(4).ID()}
	slices.Sort(east)
	c.Links().Impair(links.Impairment{Affects: func(from, to keyspace.NodeID) bool {
		return from != 0 && slices.Contains(east, from) != slices.Contains(east, to)
	}})
	eventually(t, func() error {
		var s adminclient.Status
		larch(t, "", "status", "--json", "--addr", c.Node(0).Advertised()).decode(&s)
		isBlamed := func(problem string) bool {
			return strings.HasPrefix(problem, fmt.Sprintf("On n%d, n%d and n%d, too few", east[0], east[1], east[2]))
		}
		if s.Live() != 5 || s.Unavailable != 0 || !slices.ContainsFunc(s.Problems, isBlamed) {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

func TestTheLastNodeOfAZoneOrARegionLeavesOnlyIfThatIsMeant(t *testing.T) {
	t.Parallel()
	for domain, cfg := range map[string]devcluster.Config{
		"zone":   {Nodes: 4, Zones: 3},
		"region": {Nodes: 4, Geography: geography.Geography{Regions: []string{"east", "central", "west"}}},
	} {
		t.Run(domain, func(t *testing.T) {
			t.Parallel()
			c := start(t, cfg)
			remove := fmt.Sprint("node remove ", c.Node(2).ID())
			c.verb(remove).fails("one " + domain + " would have most")
			c.verb(remove + " --survive-less --timeout 2m").prints("is removed")
			c.verb(remove).prints("is removed")
			c.Node(2).Kill()
			says := map[string]string{"zone": "One zone has most", "region": "3 of 3 nodes"}
			c.verb("status --wait 2m").prints(says[domain])
		})
	}
}

func TestStatusNamesTheRangesThatOneZoneHasMostOf(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 4, Zones: 3, Flags: []string{"--replace-after", "2s"}})
	c.Node(2).Kill()
	c.awaitStatus("a crowded range", func(s adminclient.Status) bool {
		isCrowded := func(t adminclient.Trouble) bool { return strings.Contains(t.Why, `the zone "zone1"`) }
		return slices.ContainsFunc(s.Troubled, isCrowded)
	})
	c.Node(2).Zone = "" // it keeps the one that it had
	must(t, c.Node(2).Start(t.Context()))
	c.verb("status --wait 2m").prints("zone3")
}

func TestARuleThatMatchesNoKeySaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	c.verb("stock add store1/kettle 10 delivery").prints()
	eventually(t, func() error { // the search gives up on a busy machine
		var rules []struct {
			MatchesNoKey bool `json:"matches_no_key"`
		}
		c.verb("rule set store*/ --together").prints()
		c.verb("rule set store/*/ --together").prints()
		if c.verb("rule list --json").decode(&rules); rules[0].MatchesNoKey || !rules[1].MatchesNoKey {
			return fmt.Errorf("the rules are %+v", rules)
		}
		return nil
	})
}
