package adminclient

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestWhyARangeNeedsANode(t *testing.T) {
	for _, c := range []struct {
		voters uint32
		harm   func(*roster, *view)
		want   string // of the reason for which n1 cannot stop; empty if it can
	}{
		{3, func(*roster, *view) {}, ""},
		{5, func(r *roster, v *view) {
			v.Members[1].Leaving, v.Members[2].Leaving, v.Members[3].Joining, v.Members[4].Joining = true, true, true, true
			delete(r.present, 4)
		}, "n4 is down; it would have 3 of the 4"},
		{1, func(*roster, *view) {}, "0 of the 1 voters"},
		{3, func(r *roster, _ *view) { delete(r.present, 2) }, "n2 is down"},
		{4, func(r *roster, _ *view) { delete(r.present, 2) }, "2 of the 3 voters"},
		{5, func(r *roster, _ *view) { delete(r.present, 2) }, ""},
		{3, func(r *roster, _ *view) { r.present[2].Leaving = true }, "n2 is shutting down"},
		{3, func(r *roster, _ *view) { r.present[2].Stalled = true }, "n2 has a stalled disk"},
		{3, func(r *roster, _ *view) { r.present[2].Full = true }, "n2 has a nearly full disk"},
		{3, func(r *roster, _ *view) { r.present[1].Full = true }, ""},
		{3, func(r *roster, _ *view) { r.present[2].InTouch = []uint32{1} }, "n2, n3 do not hear each other"},
		{3, func(r *roster, _ *view) { r.present[2].DeadLink, r.present[3].DeadLink = true, true }, "dead link"},
		{5, func(r *roster, _ *view) { r.present[2].DeadLink, r.present[3].DeadLink = true, true }, ""},
		{3, func(_ *roster, v *view) { v.leader.Lagging = []uint32{3} }, "n3 is behind"},
		{3, func(_ *roster, v *view) { v.leader.Truncated, v.on(3).Last = 8, 7 }, "n3 needs a snapshot"},
		{3, func(_ *roster, v *view) { v.on(3).Recovering = true }, "n3 is catching up"},
		{3, func(_ *roster, v *view) { v.Members[2].Learner = true }, "1 of the 2 voters"},
		{4, func(r *roster, v *view) { v.Members[0].Learner = true; delete(r.present, 2) }, "n2 is down"},
		{3, func(_ *roster, v *view) { v.leader = nil }, "no leader"},
		{3, func(_ *roster, v *view) { v.Members, v.leader = v.Members[1:], nil }, ""},
	} {
		r, v := rosterOf(int(c.voters)), &view{Range: bounded(2, "", "", c.voters)}
		for node := uint32(1); node <= c.voters; node++ {
			r.present[node].InTouch = []uint32{1, 2, 3, 4, 5}
			v.replicas = append(v.replicas, &adminpb.Replica{Node: node, Last: 10})
		}
		v.leader = v.replicas[0]
		c.harm(r, v)
		if got := r.whyNeeded(v, []uint32{1}); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("among %d: got %q, want %q", c.voters, got, c.want)
		}
	}
}

func TestTwoLearnersMayBeMostOfTheVotersByTheTimeThatTheyStop(t *testing.T) {
	r, v := rosterOf(5), &view{Range: bounded(2, "", "", 5)}
	for node := uint32(1); node <= 5; node++ {
		r.present[node].InTouch = []uint32{1, 2, 3, 4, 5}
		v.replicas = append(v.replicas, &adminpb.Replica{Node: node, Last: 10})
	}
	r.wanted, v.leader, v.Members[3].Learner, v.Members[4].Learner = 3, v.replicas[0], true, true
	if one, both := r.whyNeeded(v, []uint32{4}), r.whyNeeded(v, []uint32{4, 5}); one != "" || both == "" {
		t.Errorf("one learner is needed since %q, and both since %q", one, both)
	}
}
