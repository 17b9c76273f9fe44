package adminclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestASplitWaitsForARangeThatReadiesItsCartsButNotForOneThatIsStuck(t *testing.T) {
	const busyFor = time.Minute
	led := func(ranges ...*adminpb.Range) *adminpb.ReplicaList {
		list := &adminpb.ReplicaList{}
		for _, r := range ranges {
			leader := replicaOf(r, 1, 1, 1)
			leader.Leading, list.Replicas = true, append(list.Replicas, leader)
		}
		return list
	}
	for _, isPreparing := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			replies := map[string]proto.Message{
				adminpb.Admin_Directory_FullMethodName:    &adminpb.DirectoryReply{Cluster: 1, Nodes: []*adminpb.Node{{Id: 1, Addr: "n1"}}},
				adminpb.Admin_Summarize_FullMethodName:    &adminpb.Summary{},
				adminpb.Admin_ListReplicas_FullMethodName: led(bounded(2, "", "", 1)),
				adminpb.Admin_Split_FullMethodName:        &adminpb.SplitReply{Errors: []string{"busy"}, Preparing: isPreparing},
			}
			client := New([]string{"n1"}, append(Credentials(nil, ""), grpc.WithUnaryInterceptor(
				func(_ context.Context, method string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
					if time.Since(began) > busyFor {
						replies[adminpb.Admin_ListReplicas_FullMethodName] = led(bounded(2, "", "m", 1), bounded(3, "m", "", 1))
					}
					proto.Merge(reply.(proto.Message), replies[method])
					return nil
				}))...)
			defer client.Close()
			client.ProgressTimeout = busyFor / 4
			if err := client.Split(t.Context(), []string{"m"}); (err == nil) != isPreparing {
				t.Errorf("preparing: %v; the split ended after %v with %v", isPreparing, time.Since(began), err)
			}
		})
	}
}
