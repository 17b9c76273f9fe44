package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/ticks"
	larchpb "github.com/larchkv/larch/proto"
)

// stuckCutter tells of a cluster whose only node it is, and never ends a cut, unless that is its second and it recovers.
type stuckCutter struct {
	larchpb.UnimplementedLarchServer
	topology *larchpb.TopologyResponse
	asked    chan struct{}
	recovers bool
}

func (s *stuckCutter) Topology(context.Context, *larchpb.TopologyRequest) (*larchpb.TopologyResponse, error) {
	return s.topology, nil
}

func (s *stuckCutter) Cut(ctx context.Context, _ *larchpb.CutRequest) (*larchpb.CutResponse, error) {
	if s.asked <- struct{}{}; s.recovers && len(s.asked) == 2 {
		return &larchpb.CutResponse{Obstacle: "it is a test"}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func serveStuckCutter(t *testing.T, recovers bool) (_ *stuckCutter, addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	addr, server := listener.Addr().String(), grpc.NewServer()
	node := &stuckCutter{asked: make(chan struct{}, 16), recovers: recovers, topology: &larchpb.TopologyResponse{
		Cluster: 1, Nodes: []*larchpb.Node{{Id: 1, Address: addr}}, Ticks: ticks.Founding(time.Hour).Append(nil),
	}}
	larchpb.RegisterLarchServer(server, node)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return node, addr
}

func TestASnapshotAsksAgainWithinItsTimeoutBesideANodeThatIsStuck(t *testing.T) {
	t.Parallel()
	_, addr := serveStuckCutter(t, true)
	c, err := client.Dial(t.Context(), []string{addr}, client.WithTimeout(20*time.Second))
	check(t, err)
	defer c.Close()
	if _, err := c.Snapshot(t.Context(), "", ""); !errors.Is(err, client.ErrNoSnapshot) {
		t.Errorf("it ends with %v, and not with the second answer", err)
	}
}

func TestASnapshotEndsAtCloseAndAtTheTimeout(t *testing.T) {
	node, addr := serveStuckCutter(t, false)

	// An attempt that nothing cuts short lasts a minute.
	expectEnd := func(timeout time.Duration, meanwhile func(*client.Client), want error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		c, err := client.Dial(ctx, []string{addr}, client.WithTimeout(timeout))
		check(t, err)
		defer c.Close()
		go meanwhile(c)
		began := time.Now()
		if _, err := c.Snapshot(t.Context(), "", ""); !errors.Is(err, want) || time.Since(began) >= time.Minute {
			t.Errorf("after %v it ends with %v, not %v", time.Since(began), err, want)
		}
	}
	expectEnd(time.Hour, func(c *client.Client) {
		<-node.asked
		c.Close()
	}, client.ErrClosed)
	expectEnd(50*time.Millisecond, func(*client.Client) {}, client.ErrTryAgain)
}

func TestNoMadeUpIDLooksLikeAFlag(t *testing.T) {
	for range 10_000 {
		if id := client.NewID(); id[0] == '-' {
			t.Fatal(id)
		}
	}
}
