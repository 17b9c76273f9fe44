package placement

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

var regionNames = []string{"east", "central", "west", "north", "south"}

// regionalFleet has so many nodes in each region, in three zones. The nodes take the regions in turn.
func regionalFleet(replicas int, sizes ...int) *directory.Fleet {
	f := &directory.Fleet{Settings: directory.Settings{Replicas: replicas}}
	for i := range slices.Max(sizes) {
		for region, size := range sizes {
			if i < size {
				f = joinedIn(f, regionNames[region], i)
			}
		}
	}
	return f
}

func joinedIn(f *directory.Fleet, region string, zone int) *directory.Fleet {
	f = joined(f, fmt.Sprint("z", zone%3))
	f.Nodes[len(f.Nodes)-1].Region = region
	return f
}

func ruled(f *directory.Fleet, placements ...keyrules.Placement) *directory.Fleet {
	var rules []keyrules.Rule
	for i, p := range placements {
		rules = append(rules, keyrules.Rule{Prefix: fmt.Sprint(i, "/"), Placement: p})
	}
	next := *f
	next.Rules = keyrules.NewSet(rules...)
	return &next
}

func homeIn(regions ...string) keyrules.Placement { return keyrules.Placement{Home: regions} }

func keptIn(region string) keyrules.Placement {
	return keyrules.Placement{Home: []string{region}, Survive: keyrules.SurviveZone}
}

// under returns a range on a copyset, under one of the rules that ruled has made.
func under(rule int, set Copyset) *Range {
	d := on(2, set)
	d.Start, d.End = fmt.Sprint(rule, "/"), fmt.Sprint(rule, "0")
	return &Range{Descriptor: d, Weight: Weight{Count: 1}}
}

func wholeView(f *directory.Fleet, self keyspace.NodeID) *View {
	v := &View{Layout: NewLayout(f), Self: self, Nodes: map[keyspace.NodeID]*Node{}}
	for _, n := range f.Nodes {
		v.Nodes[n.ID] = &Node{}
	}
	return v
}

func tally(f *directory.Fleet, set Copyset, domainOf func(directory.Node) string) map[string]int {
	counts := map[string]int{}
	for _, id := range set {
		n, _ := f.Node(id)
		counts[domainOf(n)]++
	}
	return counts
}

func most(counts map[string]int) int { return slices.Max(slices.Collect(maps.Values(counts))) }

// checkDestinations sends a range of each rule on its way from each copyset, and checks where it would go.
func checkDestinations(t *testing.T, f *directory.Fleet, from []Copyset) {
	t.Helper()
	v, minority := wholeView(f, 1), f.Replicas/2
	if !v.Published() || len(v.valid) != len(v.Sets) {
		t.Fatalf("mending the copysets a second time changed them, or one appears twice: %v, %v", f.Copysets, v.Sets)
	}
	for i, rule := range f.Rules.Rules() {
		for _, set := range from {
			r := under(i, set)
			to := v.Destination(r)
			regions, home := tally(f, to, directory.Node.RegionName), rule.Home[0]
			serving := slices.DeleteFunc(slices.Clone(f.Regions()[home]), func(n directory.Node) bool { return !n.InService() })
			isSound := most(regions) <= minority && regions[home] >= min(minority, len(serving))
			if rule.Survive == keyrules.SurviveZone {
				isSound = regions[home] == f.Replicas && most(tally(f, to, directory.Node.FailureZone)) <= minority
			}
			if !isSound || len(to) != f.Replicas || !v.Settled(under(i, to)) {
				t.Fatalf("with %+v, a range on %v would go to %v, which has %v", rule.Placement, set, to, regions)
			}
		}
	}
}

func TestCopysetsGiveEveryRuleWhatItAsksWhileNodesComeAndGo(t *testing.T) {
	for seed := range uint64(60) {
		dice := rand.New(rand.NewPCG(seed, 1))
		sizes := []int{5 + dice.IntN(6), 2 + dice.IntN(8), 2 + dice.IntN(8), 1 + dice.IntN(4), 1 + dice.IntN(4)}[:3+dice.IntN(3)]
		f := published(regionalFleet(3+2*dice.IntN(2), sizes...))
		old := f.Copysets
		f = published(ruled(f, homeIn("east"), homeIn("west", "central"), homeIn("central", "east", "west"), keptIn("east")))
		checkDestinations(t, f, old)
		for range 8 {
			id := keyspace.NodeID(1 + dice.IntN(len(f.Nodes)))
			next := []*directory.Fleet{
				joinedIn(f, regionNames[dice.IntN(len(sizes))], dice.IntN(3)),
				altered(f, id, func(n *directory.Node) { n.Gone = !n.Gone }),
				altered(f, id, func(n *directory.Node) { n.State = directory.Draining }),
			}[dice.IntN(3)]
			old, f = f.Copysets, published(next)
			checkDestinations(t, f, old)
		}
	}
}

func TestTheLastNodeOfARegionIsNotSparedUntilAnotherCanTakeItsPlace(t *testing.T) {
	f := published(regionalFleet(3, 3, 3, 1))
	if f.CheckLeaving(3) == nil || f.CheckLeaving(2) != nil {
		t.Error("the west's one node is not the only one that is needed")
	}
	f = published(altered(f, 3, func(n *directory.Node) { n.State = directory.Draining }))
	if Spares(f, 3) || len(NewLayout(f).Of(3)) != len(f.Copysets) {
		t.Errorf("the copysets do without the west: %v", f.Copysets)
	}
	if f = published(joinedIn(f, "north", 0)); !Spares(f, 3) || len(NewLayout(f).Of(3)) > 0 {
		t.Errorf("the copysets keep the west: %v", f.Copysets)
	}
}

func TestRegionsCountOnlyOnceEveryNodeHasOne(t *testing.T) {
	f := published(fleetOf(3, 3, 3, 3))
	before := f.Copysets
	for i, n := range f.Nodes {
		if !slices.EqualFunc(f.Copysets, before, slices.Equal) {
			t.Fatalf("the copysets changed when %d nodes had regions", i)
		}
		f = published(altered(f, n.ID, func(n *directory.Node) { n.Region = regionNames[i/3] }))
	}
	f = published(joined(f, "z0"))
	for _, set := range f.Copysets {
		if regions := tally(f, set, directory.Node.RegionName); len(regions) != 3 || regions[""] > 0 {
			t.Errorf("%v has %v", set, regions)
		}
	}
}

func TestNoStepGivesARegionTheMajority(t *testing.T) {
	for _, c := range []struct {
		name               string
		replicas           int
		voters, broken, to ids
		want               string
	}{
		{
			name: "a pair's emptied disks are refilled in turn", replicas: 5,
			voters: ids{1, 2, 3, 4, 5}, broken: ids{2, 5}, to: ids{1, 2, 3, 4, 5},
			want: "[1 3 4 5] ! -2 +2 wait [1 2 3 4 5] ! [1 2 3 4] ! -5 +5 wait [1 2 3 4 5] !",
		},
		{
			name: "the second of a pair's emptied disks is noticed while the first is being dropped", replicas: 5,
			voters: ids{1, 3, 4, 5}, broken: ids{5}, to: ids{1, 3, 4, 5}, want: "stuck:5",
		},
		{
			name: "a range that is short of voters takes no second one from a region", replicas: 3,
			voters: ids{1, 2}, to: ids{1, 2, 4}, want: "+4 wait stuck:1",
		},
	} {
		v := wholeView(published(regionalFleet(c.replicas, 2, 2, 2)), 1)
		r := under(0, c.voters)
		r.Broken = c.broken
		if got := walk(t, v, r, c.to); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestARangeThatLeavesItsRegionWaitsForACopysetToGrow(t *testing.T) {
	v := wholeView(published(regionalFleet(5, 3, 1, 2)), 1)
	v.Nodes[2].Closed = true // the only node of its region
	if inEast := (Copyset{1, 4, 6}); !slices.Equal(v.Destination(under(0, inEast)), inEast) {
		t.Errorf("the range would go to %v", v.Destination(under(0, inEast)))
	}
}

func TestADrainThatMeetsAnOutageGivesUpAZoneOnlyIfThatIsMeant(t *testing.T) {
	for isMeant, want := range map[bool]Copyset{false: {2, 3, 4}, true: {2, 3, 5}} {
		drain := func(n *directory.Node) { n.State, n.Dispensable = directory.Draining, isMeant }
		v := wholeView(published(altered(fleetOf(3, 2, 2, 1), 4, drain)), 2)
		v.Nodes[1].Down, v.Nodes[4].Down = true, true // their whole zone
		if to := v.Destination(under(0, Copyset{2, 3, 4})); !slices.Equal(to, want) {
			t.Errorf("the range would go to %v, want %v", to, want)
		}
	}
}

// With one replica in each region, only moves can even out what the nodes of a home lead.
func TestTheNodesOfEachHomeLeadAlike(t *testing.T) {
	f := ruled(regionalFleet(3, 4, 4, 4), homeIn("east"), homeIn("central"), homeIn("west"))
	m := newModel(f, 600, stocked)
	for i, r := range m.ranges {
		r.Start = fmt.Sprint(i%3, "/")
	}
	m.settle(t)
	led := map[string][]float64{}
	for _, r := range m.ranges {
		if rank := f.HomeRank(r.Descriptor, r.leader); rank != 0 {
			t.Fatalf("%v is led by n%d", r.Descriptor, r.leader)
		}
	}
	for _, n := range f.Nodes {
		led[n.Region] = append(led[n.Region], m.loads[n.ID].Led[Rate])
	}
	for region, rates := range led {
		mean := 0.0
		for _, rate := range rates {
			mean += rate / float64(len(rates))
		}
		if t.Logf("%s leads %.0f", region, rates); slices.Max(rates) > 1.15*mean || slices.Min(rates) < 0.85*mean {
			t.Error("a node is more than 15% off its region's mean")
		}
	}
}

// The only node of a region keeps its replicas while it is draining, but is given no leadership.
func TestARangeDoesNotWaitForAHomeThatIsDraining(t *testing.T) {
	for state, want := range map[directory.State]error{directory.Active: errAwayFromHome, directory.Draining: nil} {
		f := ruled(regionalFleet(3, 1, 1, 1), homeIn("west", "central"))
		f.Nodes[2].State = state
		if got := wholeView(f, 2).Misplacement(under(0, Copyset{1, 2, 3})); !errors.Is(got, want) {
			t.Errorf("with its first home %v, a range that is led from its second has the obstacle %v", state, got)
		}
	}
}

// A range that may not go home must either count as following its rule, or have an obstacle that says why.
func TestARangeThatWaitsForAHomeThatIsPressedNamesTheNode(t *testing.T) {
	homeward := func(strain Strain) (keyspace.NodeID, error) {
		v, r := wholeView(ruled(regionalFleet(3, 1, 1, 1), homeIn("west", "central")), 2), under(0, Copyset{1, 2, 3})
		v.Nodes[3].Strain = strain
		return NewBalancer(v).Homeward(r, func(keyspace.NodeID) bool { return true }), v.Misplacement(r)
	}
	if to, _ := homeward(AtEase); to != 3 {
		t.Fatalf("with its home at ease, the range would be led by n%d", to)
	}
	if to, obstacle := homeward(Pressed); to != 0 || !strings.Contains(fmt.Sprint(obstacle), "n3 has more work") {
		t.Errorf("with its home pressed, the range would be led by n%d, and says that %v", to, obstacle)
	}
}

func TestADrainingNodeThatCannotBeSparedGivesUpItsLeaderships(t *testing.T) {
	f := ruled(regionalFleet(3, 1, 1, 1), homeIn("west", "central"))
	f.Nodes[2].State = directory.Draining
	v, r := wholeView(f, 3), under(0, Copyset{1, 2, 3})
	to := NewBalancer(v).Homeward(r, func(keyspace.NodeID) bool { return true })
	if to != 2 || v.Misplacement(r) == nil {
		t.Errorf("the range would be led by n%d, and has the obstacle %v", to, v.Misplacement(r))
	}
}
