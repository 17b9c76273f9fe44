package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

type ids = []keyspace.NodeID

// viewOf returns node 1's view of six nodes, with copysets of the test's choosing.
func viewOf(down ids, sets ...Copyset) *View {
	l := NewLayout(fleetOf(3, 6))
	l.index(sets)
	v := &View{Layout: l, Self: 1, Nodes: map[keyspace.NodeID]*Node{}}
	for _, n := range l.Fleet.Nodes {
		v.Nodes[n.ID] = &Node{Down: slices.Contains(down, n.ID)}
	}
	return v
}

// walk takes a range to a copyset, and tells the story: + adds a learner, - removes one, and
// [1 2 3] names the new voters, who decide alone from the ! on.
func walk(t *testing.T, v *View, r *Range, to Copyset) string {
	var story []string
	for {
		a := v.Next(r, to)
		switch a.Verb {
		case Arrived:
			return strings.Join(story, " ")
		case Stuck:
			return strings.Join(append(story, fmt.Sprint("stuck:", a.Node)), " ")
		case Wait:
			if r.isBroken(a.Node) {
				t.Fatalf("after %v, it waits for n%d, which will never catch up", story, a.Node)
			}
			story, r.Lagging = append(story, "wait"), nil
		case TransferLeader:
			story, v.Self = append(story, fmt.Sprint("lead:", a.Node)), a.Node
			to = v.Destination(r)
		case Change:
			before := len(v.working(r, r.StayingVoters()))
			next, err := r.With(a.Change)
			if err != nil {
				t.Fatalf("after %v: %v", story, err)
			}
			r.Descriptor, story = next, append(story, map[keyspace.Step]string{
				keyspace.AddLearner: fmt.Sprint("+", a.Node), keyspace.RemoveLearner: fmt.Sprint("-", a.Node),
				keyspace.EnterJoint: fmt.Sprint(a.Voters), keyspace.LeaveJoint: "!",
			}[a.Step])
			if a.Step == keyspace.AddLearner {
				r.Lagging, r.Broken = append(r.Lagging, a.Node), without(r.Broken, a.Node)
			}
			if len(v.working(r, r.StayingVoters())) < min(before, v.Fleet.Replicas) {
				t.Fatalf("%v leaves too few voters", story)
			}
		}
	}
}

func TestStepsOfAMove(t *testing.T) {
	sets := []Copyset{{1, 2, 3}, {1, 2, 4}, {2, 3, 4}, {4, 5, 6}}
	for _, c := range []struct {
		name                               string
		voters, learners, down, broken, to ids // without to, the range goes to its Destination
		want                               string
	}{
		{name: "settled", voters: ids{1, 2, 3}, want: ""},
		{name: "bootstrapped on one node", voters: ids{1}, want: "+2 +3 wait [1 2 3] !"},
		{name: "one replica", voters: ids{1, 2, 3}, to: ids{1, 2, 4}, want: "+4 wait [1 2 4] ! -3"},
		{name: "the leader's replica", voters: ids{1, 2, 3}, to: ids{2, 3, 4}, want: "+4 wait [2 3 4] lead:4 ! -1"},
		{name: "all three", voters: ids{1, 2, 3}, to: ids{4, 5, 6}, want: "+4 +5 +6 wait [4 5 6] lead:6 ! -1 -2 -3"},
		{name: "an emptied disk is refilled", voters: ids{1, 2, 3}, broken: ids{3}, want: "[1 2] ! -3 +3 wait [1 2 3] !"},
		{name: "but not without a majority", voters: ids{1, 2, 3}, broken: ids{3}, down: ids{2}, want: ""},
		{name: "an absent node is waited for", voters: ids{1, 2, 3}, down: ids{3}, want: ""},
		{name: "one in no copyset is replaced", voters: ids{1, 2, 5}, down: ids{3, 5}, want: "+4 wait [1 2 4] ! -5"},
		{name: "a move just begun is undone", voters: ids{1, 2, 3}, learners: ids{4, 5}, want: "-4 -5"},
		{name: "one nearly done is finished", voters: ids{1, 4, 5, 6}, want: "[4 5 6] lead:6 ! -1"},
		{name: "a working voter stays while another is down", voters: ids{1, 2, 3}, down: ids{2}, to: ids{1, 2, 4}, want: "+4 wait stuck:2"},
		{name: "nothing is sent to a node that is down", voters: ids{1, 2, 3}, down: ids{4}, to: ids{1, 2, 4}, want: "stuck:4"},
		{name: "a copyset that is too small", voters: ids{1, 2, 3}, to: ids{1, 2}, want: ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			v, r := viewOf(c.down, sets...), &Range{Descriptor: on(2, c.voters), Broken: c.broken}
			v.Nodes[1].Held[Count] = 10 // which is why its replica would move
			for _, id := range c.learners {
				r.Descriptor, _ = r.With(keyspace.Change{Step: keyspace.AddLearner, Node: id})
			}
			if c.to == nil {
				c.to = v.Destination(r)
			}
			if got := walk(t, v, r, c.to); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestNothingGoesToANodeThatCannotTakeIt(t *testing.T) {
	for name, spoil := range map[string]func(*Node){
		"fit":    func(*Node) {},
		"down":   func(n *Node) { n.Down = true },
		"closed": func(n *Node) { n.Closed = true },
	} {
		v := viewOf(nil, Copyset{1, 2, 3}, Copyset{1, 2, 4})
		for _, id := range (ids{1, 2, 3}) {
			v.Nodes[id].Held[Count] = 100
		}
		v.Nodes[1].Led[Count], v.Nodes[3].Led[Count] = 50, 50
		r := &Range{Descriptor: on(2, ids{1, 2, 3}), Weight: Weight{Count: 1}}
		spoil(v.Nodes[4])
		if to := NewBalancer(v).Move(r); (to != nil) != (name == "fit") {
			t.Errorf("n4 is %s, and the range moves to %v", name, to)
		}
		spoil(v.Nodes[2])
		if transferee := NewBalancer(v).Transfer(r); (transferee == 2) != (name == "fit") {
			t.Errorf("n2 is %s, and the range goes to n%d", name, transferee)
		}
	}
}

func TestOneNewNodeRelievesFullOnes(t *testing.T) {
	v := viewOf(nil, Copyset{1, 2, 3}, Copyset{1, 2, 4})
	for _, id := range (ids{1, 2, 3}) {
		v.Nodes[id].Held[Count], v.Nodes[id].Closed = 100, true
	}
	r := &Range{Descriptor: on(2, ids{1, 2, 3}), Weight: Weight{Count: 1}}
	if to := NewBalancer(v).Move(r); !slices.Equal(to, Copyset{1, 2, 4}) {
		t.Errorf("the range moves to %v", to)
	}
}

func TestAMovingRangeCanLoseAnyOneZone(t *testing.T) {
	for _, move := range []struct{ from, to ids }{
		{ids{1, 2, 3}, ids{1, 2, 6}}, {ids{1, 2, 3}, ids{1, 5, 6}}, {ids{1, 2, 3}, ids{4, 5, 6}},
		{ids{1, 2, 3}, ids{1, 2, 3, 4, 5}}, {ids{1, 2, 3, 4, 5}, ids{3, 4, 5}}, {ids{1, 2, 3, 4, 5}, ids{1, 2, 3, 4, 6}},
	} {
		v, r := viewOf(nil), &Range{Descriptor: on(2, move.from), Lagging: Newcomers(&Range{Descriptor: on(2, move.from)}, move.to)}
		v.Fleet = fleetOf(len(move.to), 2, 2, 2) // n3 and n6 share a zone
		for a := v.Next(r, move.to); a.Verb != Arrived; a = v.Next(r, move.to) {
			switch a.Verb {
			case Change:
				r.Descriptor, _ = r.With(a.Change)
			case TransferLeader:
				v.Self = a.Node
			case Wait:
				r.Lagging = without(r.Lagging, a.Node) // the learners catch up one by one
			default:
				t.Fatalf("%v is stuck on its way to %v", r.Descriptor, move.to)
			}
			for _, lost := range v.Fleet.Nodes {
				survives := func(m keyspace.Member) bool { n, _ := v.Fleet.Node(m.Node); return n.Zone != lost.Zone }
				if !r.HasQuorum(survives) {
					t.Errorf("%v has no quorum without zone %s", r.Descriptor, lost.Zone)
				}
			}
		}
		if !slices.Equal(r.StayingVoters(), move.to) || len(r.Members) != len(move.to) {
			t.Errorf("%v has not arrived at %v", r.Descriptor, move.to)
		}
	}
}

func TestNothingGoesToANodeThatIsPressed(t *testing.T) {
	for _, strain := range []Strain{AtEase, AtLimit, Pressed} {
		v := viewOf(nil, Copyset{1, 2, 3}, Copyset{2, 3, 4})
		for _, n := range v.Nodes {
			n.Ability = Ability{Capacity: 4, Strain: strain}
		}
		v.Nodes[1].Held, v.Nodes[1].Led = Weight{Count: 9, Rate: 9000}, Weight{Count: 9, Rate: 9000}
		r := &Range{Descriptor: on(2, Copyset{1, 2, 3}), Weight: Weight{Count: 1, Rate: 1000}}
		b := NewBalancer(v)
		if taker, to := b.Transfer(r), b.Move(r); (taker == 0) != (strain == Pressed) || (to == nil) != (strain == Pressed) {
			t.Errorf("with strain %d, the range would be led by n%d and move to %v", strain, taker, to)
		}
	}
}

func TestACopyForBalanceWaitsForRepairsAndForRatesToSettle(t *testing.T) {
	busier, fuller := Weight{Count: 20, Rate: 9000}, Weight{Count: 40, Rate: 9000}
	for _, c := range []struct {
		name            string
		held            Weight // by n2, which alone would lose the range; the others have 20 ranges, and a rate of 2000
		repairing       keyspace.NodeID
		doubts, scatter bool
		moves           bool
	}{
		{name: "for its rate", held: busier, moves: true},
		{name: "for a rate in doubt", held: busier, doubts: true},
		{name: "for its count, with rates in doubt", held: fuller, doubts: true, moves: true},
		{name: "for its count, against a rate in doubt", held: Weight{Count: 40}, doubts: true},
		{name: "while its sender repairs", held: busier, repairing: 1},
		{name: "while its giver repairs", held: busier, repairing: 2},
		{name: "while its taker repairs", held: busier, repairing: 4},
		{name: "while another repairs", held: busier, repairing: 5, moves: true},
		{name: "as a hot piece", held: busier, repairing: 2, doubts: true, scatter: true, moves: true},
	} {
		v := viewOf(nil, Copyset{1, 2, 3}, Copyset{1, 3, 4})
		for id, n := range v.Nodes {
			n.Held, n.IsRepairing = Weight{Count: 20, Rate: 2000}, id == c.repairing
			n.Load, _ = ParseLoad(string(n.Append(nil)))
		}
		v.Nodes[2].Held, v.Ranges, v.DoubtsRates = c.held, 40, c.doubts
		r := &Range{Descriptor: on(2, Copyset{1, 2, 3}), Weight: Weight{Count: 1, Rate: 1000}, IsScattering: c.scatter}
		if to := NewBalancer(v).Move(r); (to != nil) != c.moves {
			t.Errorf("%s: the range would move to %v", c.name, to)
		}
	}
}
