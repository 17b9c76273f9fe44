package adminclient

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/adminpb"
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
	for nodes, want := range map[int][]int{3: nil, 12: {72}, 120: {24, 192, 720}, 1000: {24, 192, 1536, 6000}} {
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
		{&adminpb.Verdict{Range: all, Sums: equal, Unbalanced: true}, "checksums differ", true},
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

func TestTheAdviceOnAWaitFitsWhetherTheAwaitedNodeRuns(t *testing.T) {
	v := &view{Range: bounded(2, "", "", 3)}
	for _, node := range []uint32{1, 2} {
		v.replicas = append(v.replicas, &adminpb.Replica{Node: node, Waiting: []uint32{3}})
	}
	for want, r := range map[string]*roster{"bring the awaited nodes back": rosterOf(3, 3), "--restored": rosterOf(3)} {
		for _, got := range []string{r.diagnose(v).Advice, r.problems([]*view{v})[0]} {
			if !strings.Contains(got, want) {
				t.Errorf("%q lacks %q", got, want)
			}
		}
	}
}
