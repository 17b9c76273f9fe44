package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// The parts that a node can have in a range that needs repair. Those up to aBrokenVoter are a voter's.
const (
	aWorkingVoter = iota
	aDeadVoter
	aBrokenVoter
	aSpareNode
	aDeadNode
	parts
)

// Every node of some small fleets takes every part. Whenever most voters work, the range must come to rest with no
// broken member, and with all the voters that the nodes which are up can give it.
func TestRepairNeverWedges(t *testing.T) {
	for _, c := range []struct {
		places    string
		placement keyrules.Placement
	}{
		{places: "/a /a /a /a /a /a"}, {places: "/a /a /b /b /c /c"}, {places: "/a /a /a /b /c"},
		{places: "e/ e/ c/ w/ w/"}, {places: "e/ e/ c/ c/ w/ w/"}, {places: "e/a e/b e/c c/ w/"},
		{places: "e/ e/ c/ c/ w/ n/"}, {"e/ e/ c/ c/ w/ w/", homeIn("w", "c")}, {"e/a e/b e/c w/a w/b", homeIn("w")},
		{places: "/a /a /b /b /c /c-"}, {places: "e/ e/ c/ w/ w/ w/-"},
		{"e/a e/a e/b e/b e/c w/", keptIn("e")}, {"e/a e/b e/c e/c c/ w/", keptIn("e")},
	} {
		for _, replicas := range []int{3, 5} {
			f := &directory.Fleet{Settings: directory.Settings{Replicas: replicas}}
			states := 1
			for _, place := range strings.Fields(c.places) {
				region, zone, _ := strings.Cut(place, "/")
				zone, isDraining := strings.CutSuffix(zone, "-")
				if f = joined(f, zone); isDraining {
					f.Nodes[len(f.Nodes)-1].State, f.Nodes[len(f.Nodes)-1].Dispensable = directory.Draining, true
				}
				f.Nodes[len(f.Nodes)-1].Region, states = region, states*parts
			}
			if !c.placement.IsZero() {
				f = ruled(f, c.placement)
			}
			layout, failures := NewLayout(published(f)), 0
			for state := range states {
				if err := checkRepair(layout, state); err != nil {
					if failures++; failures <= 3 {
						t.Errorf("%d replicas on %s: %v", replicas, c.places, err)
					}
				}
			}
		}
	}
}

// checkRepair repairs a range whose nodes have the parts that the digits of state give them.
func checkRepair(l *Layout, state int) error {
	v := &View{Layout: l, Nodes: map[keyspace.NodeID]*Node{}}
	var voters, broken, up Copyset
	for _, n := range l.Fleet.Nodes {
		part := state % parts
		state /= parts
		if v.Nodes[n.ID] = (&Node{Down: part == aDeadVoter || part == aDeadNode}); !v.down(n.ID) {
			up = append(up, n.ID)
		}
		if part <= aBrokenVoter {
			voters = append(voters, n.ID)
		}
		if part == aBrokenVoter {
			broken = append(broken, n.ID)
		} else if part == aWorkingVoter {
			v.Self = n.ID
		}
	}
	if len(voters) == 0 || len(voters) > maxReplicas {
		return nil
	}
	r := under(0, voters)
	if r.Broken = broken; len(v.working(r, voters)) <= len(voters)/2 {
		return nil
	}
	story := fmt.Sprintf("with %v up and %v broken, %v", up, broken, voters)
	demand := l.survivability.DemandOf(r.Descriptor)
	if err := repair(v, r, demand.Binding(), &story); err != nil {
		return fmt.Errorf("%s %w", story, err)
	}
	voters = r.StayingVoters()
	if len(r.Broken) > 0 {
		return fmt.Errorf("%s keeps a broken member", story)
	}
	// No node that is up may be left over if it could fill an empty place. Three voters stay three unless two can.
	spare := slices.DeleteFunc(slices.Clone(up), func(id keyspace.NodeID) bool {
		return slices.Contains(voters, id) || Spares(l.Fleet, id)
	})
	for _, first := range spare {
		for _, leaver := range voters {
			replaced := with(without(voters, leaver), first)
			isGivenUp := v.down(leaver) && Spares(l.Fleet, leaver)
			if isGivenUp && len(voters) == l.Fleet.Replicas && demand.Binding().Check(replaced) == nil {
				return fmt.Errorf("%s could be %v", story, replaced)
			}
		}
		for _, second := range spare {
			more := slices.Compact(with(with(voters, first), second))
			if len(more) <= l.Fleet.Replicas && len(more) != 4 && demand.Check(more) == nil {
				return fmt.Errorf("%s could be %v", story, more)
			}
		}
	}
	if len(voters) == 1 && len(spare) > 0 {
		return fmt.Errorf("%s has one copy", story)
	}
	if len(up) == len(l.Fleet.Nodes) && (!v.Settled(r) || demand.Check(voters) != nil) {
		return fmt.Errorf("%s is not where it belongs", story)
	}
	return nil
}

// repair plans moves and takes their steps as the rebalancer does, until a plan has no step to take.
func repair(v *View, r *Range, binding directory.Demand, story *string) error {
	const maxSteps = 60
	var to Copyset
	for range maxSteps {
		isNew := to == nil
		if isNew {
			if to = v.Destination(r); v.DropBroken(r).Verb == Change {
				to = v.Unbroken(r)
			}
		}
		switch a := v.Next(r, to); a.Verb {
		case Arrived, Stuck:
			if to = nil; isNew {
				return nil
			}
		case Wait:
			if !slices.Contains(r.Lagging, a.Node) {
				return fmt.Errorf("waits for n%d, which will never catch up", a.Node)
			}
			r.Lagging = without(r.Lagging, a.Node)
		case TransferLeader:
			v.Self, to = a.Node, nil
		case Change:
			next, err := r.With(a.Change)
			if err != nil {
				return err
			}
			if a.Step == keyspace.EnterJoint {
				*story += fmt.Sprint(" to ", a.Voters)
			}
			if binding.Check(r.StayingVoters()) == nil && binding.Check(next.StayingVoters()) != nil {
				return binding.Check(next.StayingVoters())
			}
			if r.Descriptor = next; a.Step == keyspace.AddLearner {
				r.Lagging = append(r.Lagging, a.Node)
			} else if a.Step == keyspace.RemoveLearner {
				r.Lagging, r.Broken = without(r.Lagging, a.Node), without(r.Broken, a.Node)
			}
			if !r.HasQuorum(func(m keyspace.Member) bool { return v.works(r, m.Node) }) {
				return fmt.Errorf("loses its majority")
			}
		}
	}
	return fmt.Errorf("never comes to rest")
}
