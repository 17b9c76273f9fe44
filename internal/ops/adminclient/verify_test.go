package adminclient

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestVerifyWaitsForASlowChecksumButNotForANodeThatHasStopped(t *testing.T) {
	const checksumTime, timeout = 4 * time.Minute, 5 * time.Second
	r := bounded(2, "", "", 1)
	leader := replicaOf(r, 1, 1, 1)
	leader.Leading = true
	replies := map[string]proto.Message{
		adminpb.Admin_Directory_FullMethodName:    &adminpb.DirectoryReply{Cluster: 1, Nodes: []*adminpb.Node{{Id: 1, Addr: "n1"}}},
		adminpb.Admin_Summarize_FullMethodName:    &adminpb.Summary{},
		adminpb.Admin_ListReplicas_FullMethodName: &adminpb.ReplicaList{Replicas: []*adminpb.Replica{leader}},
		adminpb.Admin_Verify_FullMethodName:       &adminpb.VerifyReply{Verdicts: []*adminpb.Verdict{{Range: r, Sums: map[uint32]uint64{1: 7}}}},
	}
	for _, stopsAfter := range []time.Duration{time.Hour, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			client := New([]string{"n1"}, grpc.WithUnaryInterceptor(func(ctx context.Context, method string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				if method == adminpb.Admin_Verify_FullMethodName {
					select {
					case <-time.After(checksumTime):
					case <-ctx.Done():
					}
				}
				if time.Since(began) > stopsAfter {
					<-ctx.Done()
				}
				proto.Merge(reply.(proto.Message), replies[method])
				return ctx.Err()
			}))
			defer client.Close()
			client.ProgressTimeout = timeout
			v, err := client.Verify(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			took, gaveUp := time.Since(began), strings.Contains(fmt.Sprint(v.Problems), "no answer from n1")
			if stops := stopsAfter < checksumTime; gaveUp != stops || stops && took > 2*timeout || !stops && v.Replicas != 1 {
				t.Errorf("with a node that stops after %v, it ended after %v with %+v", stopsAfter, took, v)
			}
		})
	}
}
