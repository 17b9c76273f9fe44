package adminclient

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestAnOutageNamesItsCauseAndACommandThatEndsIt(t *testing.T) {
	dispute := []*adminpb.Problem{{Kind: "other-history"}}
	for _, c := range []struct {
		voters   int
		replicas []*adminpb.Replica
		problems []*adminpb.Problem
		want     string
	}{
		{3, []*adminpb.Replica{{Node: 1}, {Node: 2, Waiting: []uint32{3}}}, nil, adviceOnRecovery},
		{3, []*adminpb.Replica{{Node: 1}, {Node: 2, Waiting: []uint32{3}}}, dispute, adviceOnDispute},
		{1, []*adminpb.Replica{{Node: 1, Waiting: []uint32{1}}}, nil, adviceOnLoneVoter},
		{3, []*adminpb.Replica{{Node: 1}, {Node: 2, Damaged: true}}, nil, "no majority without n2 and n3"},
		{3, []*adminpb.Replica{{Node: 1}, {Node: 2, Damaged: true}}, nil, "has a damaged replica on n2"},
	} {
		r := &roster{present: map[uint32]*adminpb.Summary{}}
		for _, replica := range c.replicas {
			r.present[replica.Node] = &adminpb.Summary{Problems: c.problems}
		}
		d := bounded(2, "", "", 3)
		d.Members = d.Members[:c.voters]
		views := []*view{{Range: d, replicas: c.replicas}}
		if got := strings.Join(append(r.outages(views), damages(views)...), "\n"); !strings.Contains(got, c.want) {
			t.Errorf("%q lacks %q", got, c.want)
		}
	}
}
