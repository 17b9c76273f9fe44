package adminclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// survivors stands in for n1 and n4, which are all that is left. n4 has the directory, and r2 as it is after a split. n1 has r2 from
// before that, and r3. Once the directory is back, n1 hears that it was removed from both. Until then no node has an id to give.
type survivors struct {
	published *adminpb.DirectoryReply
	replicas  map[uint32][]*adminpb.Replica
	refused   uint64 // a range whose remedy fails

	mu    sync.Mutex
	steps []string
}

// newSurvivors takes whether the directory has applied n1's removal from r3, or only has that in its log.
func newSurvivors(applied bool) *survivors {
	directory, stale, parent, old := bounded(1, "", "", 4), bounded(2, "", "t", 3), bounded(2, "", "m", 4), bounded(3, "t", "", 3)
	parent.Epoch = 5
	moved := old
	if applied {
		moved = bounded(3, "t", "", 4)
		moved.Epoch, moved.Members, parent.Members = 5, moved.Members[1:], parent.Members[1:]
	}
	s := &survivors{
		published: &adminpb.DirectoryReply{Cluster: 1, Replicas: 3, Ranges: []*adminpb.Range{directory, parent, moved}},
		replicas: map[uint32][]*adminpb.Replica{
			1: {replicaOf(stale, 1, 1, 5), replicaOf(old, 1, 1, 5)},
			4: {replicaOf(directory, 4, 1, 9), replicaOf(parent, 4, 1, 9)},
		},
	}
	for id := uint32(1); id <= 4; id++ {
		s.published.Nodes = append(s.published.Nodes, &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id)})
	}
	return s
}

func (s *survivors) answer(_ context.Context, _ string, request, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	var node uint32
	if fmt.Sscanf(conn.Target(), "passthrough:///n%d", &node); s.replicas[node] == nil {
		return context.DeadlineExceeded
	}
	switch reply := reply.(type) {
	case *adminpb.DirectoryReply:
		proto.Merge(reply, s.published)
		reply.Node = node
	case *adminpb.ReplicaList:
		reply.Replicas = s.replicas[node]
	case *adminpb.RecoverReply:
		asked := request.(*adminpb.RecoverRequest)
		reply.Replica = s.replicas[node][slices.IndexFunc(s.replicas[node], func(r *adminpb.Replica) bool { return r.Range.Id == asked.Range.Id })]
		if asked.Step == adminpb.RecoverRequest_HALT {
			return nil
		}
		time.Sleep(time.Duration(asked.Range.Id) * time.Second) // so of those that begin together, the directory ends first
		if asked.Step == adminpb.RecoverRequest_CARVE {
			time.Sleep(2 * time.Second) // and a carving last
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		unnumbered := slices.ContainsFunc(asked.Pieces, func(p *adminpb.Range) bool { return p.Id == 0 })
		if back := slices.Contains(s.steps, "REFORM r1"); back && node == 1 || !back && unnumbered || asked.Range.Id == s.refused {
			return errors.New("no such replica, no id, or no room")
		}
		s.steps = append(s.steps, fmt.Sprintf("%v r%d", asked.Step, asked.Range.Id))
	}
	return nil
}

// recoverOnly carries out the plan for some ranges, and returns the steps that took effect.
func (s *survivors) recoverOnly(t *testing.T, ranges ...keyspace.RangeID) (steps string, err error) {
	synctest.Test(t, func(t *testing.T) {
		c := New([]string{"n1", "n4"}, grpc.WithUnaryInterceptor(s.answer))
		defer c.Close()
		var plan []Remedy
		if plan, err = c.PlanRecovery(t.Context()); err != nil {
			t.Fatal(err)
		}
		err = c.Recover(t.Context(), slices.DeleteFunc(plan, func(r Remedy) bool { return !slices.Contains(ranges, r.Range) }))
	})
	return strings.Join(s.steps, ", "), err
}

func TestRecoverCarvesFirstAndReformsTheDirectoryLast(t *testing.T) {
	for _, applied := range []bool{true, false} {
		if steps, err := newSurvivors(applied).recoverOnly(t, 1, 2, 3); err != nil || steps != "CARVE r2, REFORM r2, REFORM r3, REFORM r1" {
			t.Errorf("the steps were %q, and the error %v", steps, err)
		}
	}
}

func TestTheDirectoryWaitsForARemedyThatFailed(t *testing.T) {
	s := newSurvivors(true)
	s.refused = 3
	if steps, err := s.recoverOnly(t, 1, 2, 3); err == nil || steps != "CARVE r2, REFORM r2" {
		t.Errorf("the steps were %q, and the error %v", steps, err)
	}
}

func TestTheDirectoryIsNotRecoveredWithoutWhatItWouldHaveErased(t *testing.T) {
	if steps, err := newSurvivors(true).recoverOnly(t, 1); steps != "" || !strings.Contains(fmt.Sprint(err), "add 2,3 to") {
		t.Errorf("the steps were %q, and the error %v", steps, err)
	}
}

func TestTheDirectoryAloneErasesNothingByARemovalThatIsOnlyInItsLog(t *testing.T) {
	s := newSurvivors(false)
	var shown error
	if steps, _ := s.recoverOnly(t, 1); steps != "" {
		_, shown = s.recoverOnly(t, 3)
	}
	knownissue.Expect(t, "directory-alone-erases-replica", shown)
}

// The running node may have joined the range since its survivor last heard of it.
func TestNothingIsRecoveredWhileAnyNodeRunsOutOfReach(t *testing.T) {
	r := rosterOf(5, 2, 3, 4)
	r.present[5].InTouch = []uint32{4}
	plan := r.plan(assemble(nil, []*adminpb.Replica{replicaOf(bounded(2, "", "", 3), 1, 1, 5)}))
	if len(plan) != 1 || plan[0].Action != Nothing || !strings.Contains(plan[0].Risk, "n4 is running") {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestALaterRoundGivesUpNoNodeThatTheFirstHeard(t *testing.T) {
	d := bounded(2, "", "", 5)
	best, stale := replicaOf(d, 1, 1, 9), replicaOf(d, 2, 1, 5)
	round := func(r *roster, earlier []Remedy, replicas ...*adminpb.Replica) []Remedy {
		return r.following(earlier, r.plan(assemble(nil, replicas)))
	}
	first := round(rosterOf(5, 3, 4, 5), nil, best, stale)
	if next := round(rosterOf(5, 3, 4, 5), first, best, stale); next[0].Action != Reform {
		t.Errorf("with the same nodes, the plan is %+v", next)
	}
	if next := round(rosterOf(5, 1, 3, 4, 5), first, stale); next[0].Action != Nothing {
		t.Errorf("while the survivor restarts, the plan is %+v", next)
	}
}
