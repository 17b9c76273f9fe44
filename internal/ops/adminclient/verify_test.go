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

// Each range takes one core of each replica, for as long as it is large.
func TestVerifyHasALeaderCompareSeveralRangesAtOnceAndTheLargestFirst(t *testing.T) {
	const smallRanges, largeTimes, smallTime = 30, 10, time.Second
	list := &adminpb.ReplicaList{}
	for i := range uint64(smallRanges + 1) {
		r := bounded(2+i, fmt.Sprintf("%02d", i), fmt.Sprintf("%02d", i+1), 1)
		leader := replicaOf(r, 1, 1, 1)
		leader.Leading, leader.Bytes, list.Replicas = true, verifyBatchBytes, append(list.Replicas, leader)
	}
	list.Replicas[smallRanges].Bytes *= largeTimes
	replies := map[string]proto.Message{
		adminpb.Admin_Directory_FullMethodName: &adminpb.DirectoryReply{
			Cluster: 1, Nodes: []*adminpb.Node{{Id: 1, Addr: "n1"}},
		},
		adminpb.Admin_Summarize_FullMethodName:    &adminpb.Summary{},
		adminpb.Admin_ListReplicas_FullMethodName: list,
	}
	serve := func(
		_ context.Context, method string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption,
	) error {
		verdicts, isVerify := reply.(*adminpb.VerifyReply)
		if !isVerify {
			proto.Merge(reply.(proto.Message), replies[method])
			return nil
		}
		for _, id := range request.(*adminpb.VerifyRequest).Ranges {
			r := list.Replicas[id-2]
			time.Sleep(smallTime * time.Duration(r.Bytes/verifyBatchBytes))
			verdicts.Verdicts = append(verdicts.Verdicts, &adminpb.Verdict{Range: r.Range, Sums: map[uint32]uint64{1: 7}})
		}
		return nil
	}
	synctest.Test(t, func(t *testing.T) {
		client := New([]string{"n1"}, grpc.WithUnaryInterceptor(serve))
		defer client.Close()
		r, err := client.fetchRoster(t.Context(), rosterTimeout)
		if err != nil {
			t.Fatal(err)
		}
		began, all := time.Now(), findings{}
		all.round(t.Context(), r, nil)
		if outcome, _, _ := all.outcome(); outcome.Replicas != len(list.Replicas) {
			t.Errorf("%d of %d ranges were compared", outcome.Replicas, len(list.Replicas))
		}
		if took := time.Since(began); took > largeTimes*smallTime {
			t.Errorf("it took %v, and the largest range takes %v", took, largeTimes*smallTime)
		}
	})
}
