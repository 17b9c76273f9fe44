package adminclient

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// bounded describes a range with a voter on each of nodes 1 to n.
func bounded(id uint64, start, end string, n uint32) *adminpb.Range {
	r := &adminpb.Range{Id: id, Epoch: 1, Start: []byte(start), End: []byte(end)}
	for node := uint32(1); node <= n; node++ {
		r.Members = append(r.Members, &adminpb.Member{Replica: uint64(node), Node: node})
	}
	return r
}

func replicaOf(r *adminpb.Range, node uint32, lastTerm, last uint64) *adminpb.Replica {
	return &adminpb.Replica{Range: r, Id: uint64(node), Node: node, LastTerm: lastTerm, Last: last}
}

func rosterOf(nodes int, absent ...uint32) *roster {
	r := &roster{wanted: nodes, nodes: map[uint32]*adminpb.Node{}, present: map[uint32]*adminpb.Summary{}, absent: map[uint32]error{}}
	for id := uint32(1); id <= uint32(nodes); id++ {
		r.nodes[id] = &adminpb.Node{Id: id}
		if slices.Contains(absent, id) {
			r.absent[id] = errors.New("gone")
		} else {
			r.present[id] = &adminpb.Summary{}
		}
	}
	return r
}

func TestTiling(t *testing.T) {
	for spans, want := range map[string]string{
		"-":             "[]",
		"-a a-b b-":     "[]",
		"":              `[keys ["", end)]`,
		"a-":            `[keys ["", "a")]`,
		"-a b-c":        `[keys ["a", "b") keys ["c", end)]`,
		"-c a-b b-c c-": `[r3 ["a", "b") r4 ["b", "c")]`,
		"- a-":          `[r3 ["a", end)]`,
	} {
		ranges := []*adminpb.Range{bounded(1, "", "", 3)}
		for i, span := range strings.Fields(spans) {
			start, end, _ := strings.Cut(span, "-")
			ranges = append(ranges, bounded(uint64(i+2), start, end, 3))
		}
		var got []string
		for _, problem := range checkTiling(ranges) {
			got = append(got, problem.Name())
		}
		if fmt.Sprint(got) != want {
			t.Errorf("%q: got %v, want %v", spans, got, want)
		}
	}
}

func TestBisectingTakesLogarithmicRounds(t *testing.T) {
	var keys []string
	for i := range 1000 {
		keys = append(keys, fmt.Sprintf("%04d", i))
	}
	starts := []string{""}
	for rounds := 0; len(keys) > 0; rounds++ {
		if rounds > 10 {
			t.Fatalf("%d keys are left after %d rounds", len(keys), rounds)
		}
		var led []*view
		for i, end := range append(slices.Clone(starts[1:]), "") {
			led = append(led, &view{Range: bounded(uint64(i+2), starts[i], end, 1), leader: &adminpb.Replica{Node: 1}})
		}
		var round map[uint32][][]byte
		keys, round = bisect(led, keys)
		for _, key := range round[1] {
			starts = append(starts, string(key))
		}
		slices.Sort(starts)
	}
	if len(starts) != 1001 {
		t.Errorf("1000 keys made %d ranges", len(starts))
	}
}

func TestNoNodeStartsWithThousandsOfRanges(t *testing.T) {
	for nodes, want := range map[int][]int{3: nil, 12: {72}, 120: {720}, 1000: {512, 6000}} {
		if got := stopsFor(nodes, 3); !slices.Equal(got, want) {
			t.Errorf("%d nodes: stops at %v, want %v", nodes, got, want)
		}
	}
}

func TestVerificationCanFail(t *testing.T) {
	all, dir := bounded(2, "", "", 3), bounded(1, "", "", 3)
	equal := map[uint32]uint64{1: 7, 2: 7, 3: 7}
	for _, c := range []struct {
		verdict *adminpb.Verdict
		problem string
		final   bool
	}{
		{&adminpb.Verdict{Range: all, Sums: equal}, "", true},
		{&adminpb.Verdict{Range: all, Sums: map[uint32]uint64{1: 7, 2: 7, 3: 8}}, "checksums differ", true},
		{&adminpb.Verdict{Range: all, Sums: map[uint32]uint64{1: 7, 2: 7}}, "no checksum from n3", false},
		{&adminpb.Verdict{Range: bounded(2, "", "m", 3), Sums: equal}, "no range", false},
		{&adminpb.Verdict{Error: "deposed"}, "deposed", false},
	} {
		a := findings{}
		a.record(dir, &adminpb.Verdict{Range: dir, Sums: equal})
		a.record(all, c.verdict)
		v, _, final := a.outcome()
		if v.OK != (c.problem == "") || final != c.final || !strings.Contains(fmt.Sprint(v.Err()), c.problem) {
			t.Errorf("%v: got %v, final %v", c.verdict, v.Err(), final)
		}
	}
}

func TestAReplicaThatWasRemovedIsNoTrouble(t *testing.T) {
	old, now := bounded(2, "", "", 4), bounded(2, "", "", 3)
	now.Epoch++
	leader := replicaOf(now, 1, 1, 9)
	leader.Leading = true
	views := assemble(nil, []*adminpb.Replica{replicaOf(old, 4, 1, 5), leader, replicaOf(now, 2, 1, 9), replicaOf(now, 3, 1, 9)})
	if s := rosterOf(3).status(map[uint64]uint32{2: 1}, views); s.Ranges != 1 || len(s.Troubled) > 0 {
		t.Errorf("the status is %+v", s)
	}
}

func TestRecoveryPlans(t *testing.T) {
	five, three := bounded(2, "", "", 5), bounded(2, "", "", 3)
	parent, child := bounded(2, "", "m", 3), bounded(3, "m", "", 3)
	parent.Epoch++
	child.Epoch++
	reformed := replicaOf(bounded(2, "", "", 1), 1, 1, 5)
	reformed.Range.Epoch, reformed.Leading = 1<<32, true
	inTouch := rosterOf(3, 1, 2)
	inTouch.present[3].InTouch = []uint32{1}
	movedChild, nearChild := bounded(3, "m", "", 4), rosterOf(4, 2, 3, 4)
	movedChild.Epoch, movedChild.Members, nearChild.present[1].InTouch = child.Epoch+1, movedChild.Members[1:], []uint32{4}
	emptied := func(r *roster, nodes ...uint32) *roster { r.emptied = setOf(nodes); return r }
	recovering := replicaOf(three, 2, 1, 5)
	recovering.Waiting = []uint32{3}
	learning := bounded(2, "", "", 3)
	learning.Members[2].Learner = true
	stranded := func(node uint32) *adminpb.Replica {
		r := replicaOf(learning, node, 1, 5)
		r.Waiting = []uint32{3}
		return r
	}
	leading := func(lagging ...uint32) *adminpb.Replica {
		r := replicaOf(three, 1, 1, 5)
		r.Leading, r.Lagging = true, lagging
		return r
	}
	for name, c := range map[string]struct {
		roster   *roster
		known    []*adminpb.Range
		replicas []*adminpb.Replica
		want     Action
		on       []keyspace.NodeID
		end      string
	}{
		"an election needs no help": {
			roster: rosterOf(3, 3), replicas: []*adminpb.Replica{replicaOf(three, 1, 1, 5), replicaOf(three, 2, 1, 5)},
		},
		"a later term beats a longer log": {
			roster: rosterOf(5, 3, 4, 5), replicas: []*adminpb.Replica{replicaOf(five, 1, 1, 90), replicaOf(five, 2, 2, 80)},
			want: Reform, on: []keyspace.NodeID{2},
		},
		"a range that waits goes on from its best log too": {
			roster: rosterOf(3, 3), replicas: []*adminpb.Replica{replicaOf(three, 1, 1, 5), recovering},
			want: Reform, on: []keyspace.NodeID{1},
		},
		"a leader whose majority needs one who waits is about to step down": {
			roster: rosterOf(3, 3), replicas: []*adminpb.Replica{leading(3), recovering},
			want: Reform, on: []keyspace.NodeID{1},
		},
		"a leader that reaches a node which we cannot needs no help": {
			roster: rosterOf(3, 3), replicas: []*adminpb.Replica{leading(2), recovering},
		},
		"voters that hold out for a learner's log go on from that": {
			roster: rosterOf(3), replicas: []*adminpb.Replica{stranded(1), stranded(2), replicaOf(learning, 3, 1, 6)},
			want: Reform, on: []keyspace.NodeID{3},
		},
		"nobody is left": {
			roster: rosterOf(3, 1, 2, 3), known: []*adminpb.Range{three}, want: Nothing,
		},
		"nobody is left, but one node may only be out of reach": {
			roster: emptied(rosterOf(4, 1, 2, 3), 1, 2), known: []*adminpb.Range{three}, want: Nothing,
		},
		"an empty folder answers for every member": {
			roster: emptied(rosterOf(4, 1, 2, 3), 1, 2, 3), known: []*adminpb.Range{three}, want: Recreate, on: []keyspace.NodeID{4},
		},
		"a node is in touch with one that does not answer us": {
			roster: inTouch, replicas: []*adminpb.Replica{replicaOf(three, 3, 1, 5)}, want: Nothing,
		},
		"the survivor missed a split whose child lives, and leaves it its keys": {
			roster: rosterOf(3, 3), known: []*adminpb.Range{parent},
			replicas: []*adminpb.Replica{replicaOf(three, 1, 1, 5), replicaOf(child, 2, 1, 5)}, want: Reform, on: []keyspace.NodeID{1}, end: "m",
		},
		"the survivor missed a split whose child is lost, and takes back its keys": {
			roster: rosterOf(3, 2, 3), known: []*adminpb.Range{parent, child},
			replicas: []*adminpb.Replica{replicaOf(three, 1, 1, 5)}, want: Reform, on: []keyspace.NodeID{1},
		},
		"the survivor missed a split whose child is on a node that only we cannot reach": {
			roster: nearChild, known: []*adminpb.Range{parent, movedChild},
			replicas: []*adminpb.Replica{replicaOf(three, 1, 1, 5)}, want: Nothing, end: "m",
		},
		"a child that has been reclaimed is not brought back": {
			roster: rosterOf(3, 2), replicas: []*adminpb.Replica{reformed, replicaOf(child, 3, 1, 5)},
		},
	} {
		var got Remedy
		if plan := c.roster.plan(assemble(c.known, c.replicas)); len(plan) > 0 {
			got = plan[0]
		}
		if got.Action != c.want || !slices.Equal(got.On, c.on) || got.End != c.end {
			t.Errorf("%s: the remedy is %+v", name, got)
		}
	}
}

func TestASurvivorThatMissedSplitsKeepsTheKeysBeyondAChildThatLives(t *testing.T) {
	var known []*adminpb.Range
	replicas := []*adminpb.Replica{replicaOf(bounded(2, "", "", 3), 1, 1, 5)}
	for i, bounds := range []string{"-c", "c-e", "e-g", "g-i", "i-k", "k-m", "m-o", "q-"} { // the directory has missed o-q
		start, end, _ := strings.Cut(bounds, "-")
		d := bounded(uint64(2+i), start, end, 3)
		d.Epoch++
		if known = append(known, d); start == "c" || start == "i" || start == "m" {
			replicas = append(replicas, replicaOf(d, 2, 1, 5))
		}
	}
	plan := rosterOf(3, 3).plan(assemble(known, replicas))
	want := []Label{{4, "e", "i"}, {7, "k", "m"}, {0, "o", ""}}
	if got := plan[0]; got.End != "c" || !slices.Equal(got.Pieces, want) || len(plan) != 4 {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestAReplicaThatWouldBeDiscardedIsBetterThanNone(t *testing.T) {
	stale, parent, child := bounded(2, "", "", 3), bounded(2, "", "m", 4), bounded(3, "m", "", 3)
	parent.Epoch, child.Epoch = 5, 2
	r, known := rosterOf(4, 2, 3), []*adminpb.Range{parent, child}
	for _, members := range [][]*adminpb.Member{parent.Members, parent.Members[1:]} { // n1 is behind, and then removed
		parent.Members = members
		plan := r.plan(assemble(known, []*adminpb.Replica{replicaOf(stale, 1, 1, 5), replicaOf(parent, 4, 1, 9)}))
		if len(plan) != 2 || plan[0].On[0] != 4 || plan[0].view.on(1) != nil || plan[1].Action != Carve || !slices.Equal(plan[1].Pieces, []Label{{3, "m", ""}}) {
			t.Errorf("with %d members, the plan is %+v", len(members), plan)
		}
	}
	plan := r.plan(assemble(known, []*adminpb.Replica{replicaOf(stale, 1, 1, 5)}))
	if len(plan) != 1 || plan[0].Action != Reform || plan[0].End != "" {
		t.Errorf("with nothing else left, the plan is %+v", plan)
	}
}

func TestWhatNeedsAnIDWaitsForTheDirectoryAndHoldsUpNothingElse(t *testing.T) {
	directory, stale, parent, other := bounded(1, "", "", 3), bounded(2, "", "t", 4), bounded(2, "", "m", 4), bounded(3, "t", "", 4)
	directory.Members, parent.Epoch = directory.Members[1:], 5
	replicas := []*adminpb.Replica{replicaOf(stale, 1, 1, 5), replicaOf(parent, 4, 1, 9), replicaOf(other, 4, 1, 9)}
	r := rosterOf(4, 2, 3)
	for _, want := range []string{"1 nothing 2 nothing 2 nothing 3 reform ", "1 recreate 2 reform 2 carve 3 reform "} {
		var got string
		for _, remedy := range r.plan(assemble([]*adminpb.Range{directory, parent, other}, replicas)) {
			got += fmt.Sprintf("%d %s ", remedy.Range, remedy.Action)
		}
		if got != want {
			t.Errorf("the plan is %q, and not %q", got, want)
		}
		r.emptied = setOf([]uint32{2, 3})
	}
}

func TestLostKeysThatTwoStaleReplicasHaveGoToTheLaterAlone(t *testing.T) {
	parent, child, lost := bounded(2, "", "m", 4), bounded(3, "m", "t", 4), bounded(4, "t", "", 4)
	parent.Epoch, child.Epoch, lost.Epoch = 5, 6, 6
	replicas := []*adminpb.Replica{replicaOf(bounded(2, "", "", 4), 1, 1, 5), replicaOf(bounded(3, "m", "", 4), 2, 1, 5), replicaOf(child, 4, 1, 9)}
	for name, replicas := range map[string][]*adminpb.Replica{"reformed": replicas, "carved": append(replicas, replicaOf(parent, 4, 1, 9))} {
		var takers []keyspace.NodeID
		for _, remedy := range rosterOf(4, 3).plan(assemble([]*adminpb.Range{parent, child, lost}, replicas)) {
			if slices.ContainsFunc(append(remedy.Pieces, remedy.Label), func(l Label) bool { return l.span().Contains("t") }) {
				takers = append(takers, remedy.On...)
			}
		}
		if !slices.Equal(takers, []keyspace.NodeID{2}) {
			t.Errorf("if the stale parent is %s, the lost keys go to %v", name, takers)
		}
	}
}

func TestALostRangeLeavesItsKeysToChildrenThatTheDirectoryHasMissed(t *testing.T) {
	led := func(d *adminpb.Range) *adminpb.Replica {
		r := replicaOf(d, 1, 1, 5)
		r.Leading = true
		return r
	}
	lost, child, cut := bounded(2, "", "", 2), bounded(3, "m", "t", 1), bounded(2, "", "m", 1)
	lost.Members, child.Epoch, cut.Epoch = lost.Members[1:], lost.Epoch+2, 1<<32
	r, running := rosterOf(2, 2), []*adminpb.Replica{led(bounded(1, "", "", 1)), led(child)}
	r.emptied = setOf([]uint32{2})
	for _, want := range []Label{{Range: 2, End: "m"}, {Start: "t"}} {
		plan := r.plan(assemble([]*adminpb.Range{lost}, running))
		if len(plan) != 1 || plan[0].Action != Recreate || plan[0].Label != want {
			t.Errorf("the plan is %+v, and not to create %+v", plan, want)
		}
		running = append(running, led(cut))
	}
}

func TestProblemsSayWhereAndWhyOnce(t *testing.T) {
	if got := rosterOf(3).status(nil, nil).Problems; got == nil || len(got) > 0 {
		t.Errorf("a healthy cluster has the problems %#v", got)
	}
	r := rosterOf(4, 3, 4)
	for _, summary := range r.present {
		summary.Problems = []*adminpb.Problem{{Why: "it rains", Advice: "wait"}}
	}
	lost, waits := bounded(2, "", "m", 4), bounded(3, "m", "", 3)
	recovering := replicaOf(waits, 2, 1, 5)
	recovering.Waiting = []uint32{3}
	views := assemble(nil, []*adminpb.Replica{replicaOf(lost, 1, 1, 5), replicaOf(lost, 2, 1, 5), replicaOf(waits, 1, 1, 5), recovering})
	got := r.problems(views)
	for i, want := range []string{`r2 ["", "m") is unavailable, since it has no majority without n3 and n4:`, "waits for n3 to answer its recovery request", "On n1 and n2, it rains: wait."} {
		if len(got) != 3 || !strings.Contains(got[i], want) {
			t.Errorf("problem %d should say %q: %q", i, want, got)
		}
	}
}

func TestARangeWhoseMajorityNeedsAFullFollowerThatIsBehindIsUnavailable(t *testing.T) {
	d := bounded(2, "", "", 3)
	leader := replicaOf(d, 1, 1, 90)
	leader.Leading, leader.Lagging = true, []uint32{2, 3}
	views := assemble(nil, []*adminpb.Replica{leader, replicaOf(d, 2, 1, 5)})
	for _, c := range []struct {
		roster *roster
		full   bool
		want   int
	}{{rosterOf(3, 3), true, 1}, {rosterOf(3, 3), false, 0}, {rosterOf(3), true, 0}} {
		c.roster.present[2].Full = c.full
		s := c.roster.status(map[uint64]uint32{2: 1}, views)
		if s.Unavailable != c.want || len(s.Problems) != c.want || c.want > 0 && !strings.Contains(s.Problems[0], "n2, which has no disk space") {
			t.Errorf("with %d nodes live, n2 full (%v): %d ranges are unavailable, and the problems are %q", s.Live(), c.full, s.Unavailable, s.Problems)
		}
	}
}
