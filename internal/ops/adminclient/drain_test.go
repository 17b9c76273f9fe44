package adminclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestADrainThatMovesNothingEndsAtItsTimeout(t *testing.T) {
	dir := &adminpb.DirectoryReply{Cluster: 1, Replicas: 3, Ranges: []*adminpb.Range{bounded(2, "", "", 3)}}
	for id := uint32(1); id <= 4; id++ {
		dir.Nodes = append(dir.Nodes, &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id), State: "active"})
	}
	for name, hung := range map[string]string{"for no reason that shows": "", "while a node hangs": adminpb.Admin_ListReplicas_FullMethodName} {
		synctest.Test(t, func(t *testing.T) {
			client := New([]string{"n1"}, grpc.WithUnaryInterceptor(func(ctx context.Context, method string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				switch method {
				case hung:
					<-ctx.Done()
				case adminpb.Admin_Directory_FullMethodName:
					proto.Merge(reply.(proto.Message), dir)
				}
				return ctx.Err()
			}))
			defer client.Close()
			client.ProgressTimeout = 10 * time.Second
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			began := time.Now()
			err := client.Drain(ctx, 3, func(DrainProgress) {})
			if took := time.Since(began); !strings.Contains(fmt.Sprint(err), "draining") || took < client.ProgressTimeout || took > client.ProgressTimeout+seedTimeout {
				t.Errorf("%s, it ended after %v with %v", name, took, err)
			}
		})
	}
}

func TestADrainEndsThoughTheNodeCannotEraseWhatHasLeftIt(t *testing.T) {
	before, after := bounded(2, "", "", 4), bounded(2, "", "", 3)
	after.Epoch++
	dir := &adminpb.DirectoryReply{Cluster: 1, Replicas: 3, Ranges: []*adminpb.Range{after}}
	for id := uint32(1); id <= 4; id++ {
		dir.Nodes = append(dir.Nodes, &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id), State: "active"})
	}
	synctest.Test(t, func(t *testing.T) {
		client := New([]string{"n1"}, grpc.WithUnaryInterceptor(func(_ context.Context, method string, _, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			switch method {
			case adminpb.Admin_ListReplicas_FullMethodName:
				proto.Merge(reply.(proto.Message), &adminpb.ReplicaList{Replicas: []*adminpb.Replica{replicaOf(before, 4, 1, 1)}})
			case adminpb.Admin_Directory_FullMethodName:
				proto.Merge(reply.(proto.Message), dir)
			}
			return nil
		}))
		defer client.Close()
		if err := client.Drain(t.Context(), 4, func(DrainProgress) {}); err != nil {
			t.Error(err)
		}
	})
}

func TestANodeOfALostRegionIsNotDrainedUntilAnotherCanTakeItsPlace(t *testing.T) {
	for successor, isRefused := range map[string]bool{"east": true, "west": false, "north": false} {
		r := rosterOf(7, 3, 6)
		r.wanted = 3
		for i, region := range []string{"east", "central", "west", "east", "central", "west", successor} {
			r.nodes[uint32(i+1)].Region, r.nodes[uint32(i+1)].State = region, "active"
		}
		why := fmt.Sprint(r.fleet().CheckLeaving(3))
		if strings.Contains(why, "no other node of the region west is up") != isRefused {
			t.Errorf("with a new node in the %s: %q", successor, why)
		}
		if why := r.fleet().CheckLeaving(1); why != nil {
			t.Errorf("a node of the east cannot be drained: %s", why)
		}
	}
}

func TestADrainIsJudgedByTheWholeFleetAndByWhoIsUp(t *testing.T) {
	rules := keyrules.NewSet(keyrules.Rule{Prefix: "store/", Placement: keyrules.Placement{Home: []string{"e"}}})
	for _, c := range []struct{ places, down, why string }{
		{places: "e/b e/a c/a w/a /c"},
		{places: "e/a e/b e/c w/a w/b w/c"},
		{places: "e/a e/b e/c w/a w/b w/c", down: "n2", why: "could no longer have most"},
	} {
		dir := &adminpb.DirectoryReply{Cluster: 1, Replicas: 3}
		for i, place := range strings.Fields(c.places) {
			n := &adminpb.Node{Id: uint32(i + 1), Addr: fmt.Sprint("n", i+1), State: "active"}
			n.Region, n.Zone, _ = strings.Cut(place, "/")
			dir.Nodes = append(dir.Nodes, n)
		}
		rest := &adminpb.DirectoryReply{
			Rules: []byte(rules.Encode()), Copysets: adminpb.EncodeCopysets([][]keyspace.NodeID{{1, 3, 4}, {2, 3, 4}}),
		}
		answer := func(_ context.Context, method string, request, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker,
			_ ...grpc.CallOption,
		) error {
			if c.down != "" && strings.HasSuffix(conn.Target(), c.down) {
				return errors.New("down")
			}
			if method == adminpb.Admin_Directory_FullMethodName {
				if proto.Merge(reply.(proto.Message), dir); request.(*adminpb.DirectoryRequest).WithRules {
					proto.Merge(reply.(proto.Message), rest)
				}
			}
			return nil
		}
		synctest.Test(t, func(t *testing.T) {
			client := New([]string{"n1"}, grpc.WithUnaryInterceptor(answer))
			defer client.Close()
			err := client.Drain(t.Context(), 1, func(DrainProgress) {})
			if (err == nil) != (c.why == "") || !strings.Contains(fmt.Sprint(err), c.why) {
				t.Errorf("the first of %s, with %q down: got %v, want %q", c.places, c.down, err, c.why)
			}
		})
	}
}
