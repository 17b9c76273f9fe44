package adminclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// laggard is a node that knows of none beyond the next.
type laggard struct {
	adminpb.UnimplementedAdminServer
	id    uint32
	fleet []*adminpb.Node
}

func (n laggard) Report(context.Context, *adminpb.ReportRequest) (*adminpb.RecoveryReport, error) {
	var known []directory.Node
	for _, other := range n.fleet[:min(int(n.id)+1, len(n.fleet))] {
		known = append(known, directory.Node{ID: keyspace.NodeID(other.Id), Addr: other.Addr})
	}
	r := recovery.Report{Cluster: 1, Node: known[n.id-1]}
	r.Records, _ = directory.NewCache().Refound(known, 0, 0)
	return &adminpb.RecoveryReport{Report: r.Append(nil)}, nil
}

func (laggard) Identify(context.Context, *adminpb.Empty) (*adminpb.Identity, error) {
	return &adminpb.Identity{}, nil
}

func TestRecoverAsksEveryNodeThatAnyNodeKnowsOf(t *testing.T) {
	fleet, listeners := make([]*adminpb.Node, 4), make([]net.Listener, 4)
	for i := range fleet {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		fleet[i], listeners[i] = &adminpb.Node{Id: uint32(i + 1), Addr: l.Addr().String()}, l
	}
	for i, n := range fleet {
		server := grpc.NewServer()
		adminpb.RegisterAdminServer(server, laggard{id: n.Id, fleet: fleet})
		go server.Serve(listeners[i])
		defer server.Stop()
	}
	c := New([]string{fleet[0].Addr})
	defer c.Close()
	s, err := c.Everyone(t.Context(), false).Survey()
	if err != nil {
		t.Fatal(err)
	}
	if len(s.Reports) != len(fleet) {
		t.Errorf("%d of %d nodes were asked", len(s.Reports), len(fleet))
	}
}

func TestVerbsGoByTheMemberThatKnowsMost(t *testing.T) {
	type hears = map[uint32][]uint32
	for name, c := range map[string]struct {
		hears   hears
		firstAt string // where n2, which is ahead, says that n1 is
		present []uint32
	}{
		"the seed is behind":                    {hears{1: {2, 3}, 2: {1, 3}, 3: {1, 2}}, "n1", []uint32{1, 2, 4}},
		"the seed is cut off":                   {hears{2: {3, 4}, 3: {2, 4}}, "n1", []uint32{1, 2, 4}},
		"so it is, and n3 is dead":              {hears{2: {4}}, "n1", []uint32{1, 2, 4}},
		"n2 is a copy":                          {hears{1: {3}, 2: {1, 3}, 3: {1}}, "n1", []uint32{1, 3}},
		"n2 is a copy, and the seed is cut off": {hears{2: {4}}, "staging", []uint32{1, 3}},
	} {
		answer := func(_ context.Context, _ string, _, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			dir := &adminpb.DirectoryReply{Cluster: 1, Version: 1, Nodes: []*adminpb.Node{{Id: 1, Addr: "n1"}, {Id: 2, Addr: "n2"}, {Id: 3, Addr: "n3"}}}
			if fmt.Sscanf(conn.Target(), "passthrough:///n%d", &dir.Node); dir.Node == 2 {
				dir.Version, dir.Nodes[0].Addr, dir.Nodes[2] = 2, c.firstAt, &adminpb.Node{Id: 4, Addr: "n4"}
			}
			switch reply := reply.(type) {
			case *adminpb.DirectoryReply:
				dir.Ranges = []*adminpb.Range{{Epoch: dir.Version}}
				proto.Merge(reply, dir)
			case *adminpb.Summary:
				reply.Version, reply.InTouch = dir.Version, c.hears[dir.Node]
			}
			return nil
		}
		client := New([]string{"n1"}, grpc.WithUnaryInterceptor(answer))
		defer client.Close()
		r, err := client.fetchRoster(t.Context(), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		if present := slices.Sorted(maps.Keys(r.present)); !slices.Equal(present, c.present) || len(r.nodes) != 3 {
			t.Errorf("%s: of %v, those present are %v", name, r.nodes, present)
		}
		if ranges, err := r.published(t.Context(), nil); err != nil || (ranges[0].Epoch == 2) != slices.Contains(c.present, 2) {
			t.Errorf("%s: the ranges are %v (%v)", name, ranges, err)
		}
	}
}

func TestTheVerbsAskNoCopiesThatHearEachOther(t *testing.T) {
	r := &roster{absent: map[uint32]error{}, present: map[uint32]*adminpb.Summary{
		1: {Version: 1, InTouch: []uint32{2, 3}}, 2: {Version: 1, InTouch: []uint32{1, 3}}, 3: {Version: 1, InTouch: []uint32{1, 2}},
		4: {Version: 2, InTouch: []uint32{5}}, 5: {Version: 2, InTouch: []uint32{4}}, 6: {Version: 1},
	}, nodes: map[uint32]*adminpb.Node{4: {Addr: "n4"}, 5: {Addr: "n5"}, 6: {Addr: "n6"}}}
	r.present[3].Disputed = []uint32{6} // whose directory is no further
	r.dropStrays(&adminpb.DirectoryReply{Node: 1, Version: 1})
	if present := slices.Sorted(maps.Keys(r.present)); !slices.Equal(present, []uint32{1, 2, 3}) {
		t.Errorf("the replicas of %v would count", present)
	}
}

func TestOneSeedsWordOnATokenIsNotFinal(t *testing.T) {
	for knownTo, want := range map[string]error{"n3": nil, "nobody": errUnknownCaller} {
		answer := func(_ context.Context, _ string, _, _ any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			if !strings.HasSuffix(conn.Target(), knownTo) {
				return status.Error(codes.Unauthenticated, "NOAUTH")
			}
			return nil
		}
		c := New([]string{"n1", "n2", "n3"}, grpc.WithUnaryInterceptor(answer))
		defer c.Close()
		c.cluster.Store(1)
		if _, err := c.fetchRoster(t.Context(), time.Minute); !errors.Is(err, want) {
			t.Errorf("with a token that is known to %s: %v", knownTo, err)
		}
	}
}

// n1 to n3 are one region. It has most of the nodes, but the directory's voters are n1, n4 and n5.
func TestALargeRegionThatIsCutOffDoesNotTakeTheMajorityForStrays(t *testing.T) {
	for name, c := range map[string]struct {
		disputed []uint32 // by n1
		present  []uint32
	}{
		"a network partition":  {nil, []uint32{1, 2, 3, 4, 5}},
		"n4 and n5 are clones": {[]uint32{4, 5}, []uint32{1, 2, 3}},
	} {
		summaries := map[uint32]*adminpb.Summary{
			1: {Version: 1, InTouch: []uint32{2, 3}, Disputed: c.disputed},
			2: {Version: 1, InTouch: []uint32{1, 3}}, 3: {Version: 1, InTouch: []uint32{1, 2}},
			4: {Version: 2, InTouch: []uint32{5}, Led: []uint64{uint64(keyspace.DirectoryRange)}},
			5: {Version: 2, InTouch: []uint32{4}},
		}
		answer := func(_ context.Context, _ string, _, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			var node uint32
			fmt.Sscanf(conn.Target(), "passthrough:///n%d", &node)
			switch reply := reply.(type) {
			case *adminpb.DirectoryReply:
				reply.Cluster, reply.Node, reply.Version = 1, node, summaries[node].Version
				for id := range summaries {
					reply.Nodes = append(reply.Nodes, &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id)})
				}
			case *adminpb.Summary:
				proto.Merge(reply, summaries[node])
			}
			return nil
		}
		client := New([]string{"n1"}, grpc.WithUnaryInterceptor(answer))
		defer client.Close()
		r, err := client.fetchRoster(t.Context(), time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		if present := slices.Sorted(maps.Keys(r.present)); !slices.Equal(present, c.present) {
			t.Errorf("%s: those present are %v", name, present)
		}
	}
}
