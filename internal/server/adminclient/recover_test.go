package adminclient

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/server/admin/adminpb"
)

// A node that is asked for a piece's id waits five seconds for the directory, which may take longer to reform.
func TestRecoverReformsTheDirectoryFirstAndCarvesNext(t *testing.T) {
	directory, stale, parent := bounded(1, "", "", 4), bounded(2, "", "", 3), bounded(2, "", "m", 4)
	parent.Epoch = 5
	dir := &adminpb.DirectoryReply{Cluster: 1, Replicas: 3, Ranges: []*adminpb.Range{directory, parent}}
	for id := uint32(1); id <= 4; id++ {
		dir.Nodes = append(dir.Nodes, &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id)})
	}
	replicas := map[uint32][]*adminpb.Replica{1: {replicaOf(stale, 1, 1, 5)}, 4: {replicaOf(directory, 4, 1, 9), replicaOf(parent, 4, 1, 9)}}
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var steps []string
		note := func(step string) {
			mu.Lock()
			defer mu.Unlock()
			steps = append(steps, step)
		}
		answer := func(_ context.Context, _ string, request, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			var node uint32
			if fmt.Sscanf(conn.Target(), "passthrough:///n%d", &node); replicas[node] == nil {
				return context.DeadlineExceeded
			}
			switch reply := reply.(type) {
			case *adminpb.DirectoryReply:
				proto.Merge(reply, dir)
				reply.Node = node
			case *adminpb.ReplicaList:
				reply.Replicas = replicas[node]
			case *adminpb.RecoverReply:
				asked := request.(*adminpb.RecoverRequest)
				reply.Replica = replicas[node][slices.IndexFunc(replicas[node], func(r *adminpb.Replica) bool { return r.Range.Id == asked.Range.Id })]
				if asked.Step != adminpb.RecoverRequest_HALT {
					note(fmt.Sprintf("%v r%d", asked.Step, asked.Range.Id))
					time.Sleep(6 * time.Second)
					note("done")
				}
			}
			return nil
		}
		c := New([]string{"n1", "n4"}, grpc.WithUnaryInterceptor(answer))
		defer c.Close()
		plan, err := c.PlanRecovery(t.Context())
		if err == nil {
			err = c.Recover(t.Context(), plan)
		}
		if want := []string{"REFORM r1", "done", "CARVE r2", "done", "REFORM r2", "done"}; err != nil || !slices.Equal(steps, want) {
			t.Errorf("the steps were %q, and the error %v", steps, err)
		}
	})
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
