package adminclient

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

// gossipless is five nodes that hear of a setting only when they are asked for it. n2 leads the one range.
type gossipless struct {
	mu       sync.Mutex
	replicas uint32
	heard    map[uint32]uint32 // the replicas that each node goes by
	stale    *adminpb.Range    // of which n5 has a replica with no leader, if not nil
	end      string            // of the one range
	// rearranging, if set, returns the ranges that the leader lists as such.
	rearranging func() []*adminpb.Range
}

func newGossipless() (*gossipless, *Client) {
	g := &gossipless{replicas: 3, heard: map[uint32]uint32{1: 3, 2: 3, 3: 3, 4: 3, 5: 3}}
	return g, New([]string{"n1"}, grpc.WithUnaryInterceptor(g.answer))
}

func (g *gossipless) answer(_ context.Context, method string, request, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	var node uint32
	fmt.Sscanf(conn.Target(), "passthrough:///n%d", &node)
	whole := bounded(2, "", g.end, 3)
	whole.Epoch = 5
	var answer proto.Message
	switch method {
	case adminpb.Admin_Directory_FullMethodName:
		dir := &adminpb.DirectoryReply{Cluster: 1, Node: node, Replicas: g.heard[node], HasGaps: g.end != ""}
		for id := range g.heard {
			dir.Nodes = append(dir.Nodes, &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id)})
		}
		if q := request.(*adminpb.DirectoryRequest); q.WithRanges && !slices.Contains(q.Except, whole.Id) {
			dir.Ranges = []*adminpb.Range{whole}
		}
		answer = dir
	case adminpb.Admin_Summarize_FullMethodName:
		summary := &adminpb.Summary{}
		if node == 2 {
			if summary.Led = []uint64{whole.Id}; g.heard[node] != 3 {
				summary.Troubled = []*adminpb.Range{whole}
			}
		} else if node == 5 && g.stale != nil {
			summary.Troubled = []*adminpb.Range{g.stale}
		}
		if node == 2 && g.rearranging != nil {
			summary.RearrangingRanges = g.rearranging()
			summary.HasRules, summary.Rearranging = true, uint32(len(summary.RearrangingRanges))
		}
		answer = summary
	case adminpb.Admin_ListReplicas_FullMethodName:
		list, asked := &adminpb.ReplicaList{}, request.(*adminpb.ReplicaFilter).Ranges
		if node <= 3 && slices.Contains(asked, whole.Id) {
			list.Replicas = []*adminpb.Replica{replicaOf(whole, node, 1, 9)}
			list.Replicas[0].Leading = node == 2
		}
		answer = list
	case adminpb.Admin_ListSettings_FullMethodName:
		g.heard[node] = g.replicas
		answer = &adminpb.SettingList{Settings: []*adminpb.Setting{{Value: fmt.Sprint(g.replicas)}}}
	case adminpb.Admin_ChangeSetting_FullMethodName:
		n, _ := strconv.Atoi(request.(*adminpb.SettingChange).Value)
		g.replicas, g.heard[node] = uint32(n), uint32(n)
		answer = &adminpb.Setting{}
	}
	proto.Merge(reply.(proto.Message), answer)
	return nil
}

func TestEveryNodeGoesByASettingOnceItHasBeenChanged(t *testing.T) {
	g, client := newGossipless()
	defer client.Close()
	if _, _, err := client.ChangeSetting(t.Context(), "replicas", "5"); err != nil {
		t.Fatal(err)
	}
	for node, replicas := range g.heard {
		if replicas != 5 {
			t.Errorf("n%d still goes by %d", node, replicas)
		}
	}
}

func TestAClusterIsNotWholeByASettingThatHasBeenReplaced(t *testing.T) {
	for replicas, whole := range map[uint32]bool{3: true, 5: false} {
		synctest.Test(t, func(t *testing.T) {
			g, client := newGossipless()
			defer client.Close()
			g.replicas = replicas
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if err := client.AwaitWhole(ctx); (err == nil) != whole {
				t.Errorf("with three of %d voters: %v", replicas, err)
			}
		})
	}
}

func TestARangeThatWasMergedAwayIsNotUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, client := newGossipless()
		defer client.Close()
		for epoch, unavailable := range map[uint64]int{4: 0, 6: 1} { // from before the merge, and from a split after it
			g.stale = bounded(3, "m", "", 3)
			g.stale.Epoch = epoch
			if s, err := client.Status(t.Context()); err != nil || s.Unavailable != unavailable || s.Ranges != 1+unavailable {
				t.Errorf("beside epoch %d: %+v, %v", epoch, s, err)
			}
		}
	})
}

func TestStatusNamesKeysThatNoRangeHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, c := newGossipless()
		defer c.Close()
		g.end = "m"
		s, err := c.Status(t.Context())
		if err != nil || s.Unavailable != 1 || len(s.Problems) != 1 || s.Troubled[0].Name() != `keys ["m", end)` {
			t.Errorf("the status is %+v: %v", s, err)
		}
	})
}

func TestAWaitEndsOnceEachKeyHasBeenSeenToFollowTheRules(t *testing.T) {
	for secondStart, isWhole := range map[string]bool{"m": true, "k": false} {
		synctest.Test(t, func(t *testing.T) {
			g, client := newGossipless()
			defer client.Close()
			g.rearranging = func() []*adminpb.Range { // at no moment do all ranges follow
				if time.Now().Unix()%2 == 0 {
					return []*adminpb.Range{bounded(3, "c", "m", 3), bounded(4, "a", "d", 3)}
				}
				return []*adminpb.Range{bounded(5, secondStart, "", 3)}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if err := client.AwaitWhole(ctx); (err == nil) != isWhole {
				t.Errorf("with a second span from %s: %v", secondStart, err)
			}
		})
	}
}
