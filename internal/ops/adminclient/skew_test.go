package adminclient

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestOnlyClocksThatSurelyDifferHaveASkew(t *testing.T) {
	for want, offsets := range map[time.Duration][]offset{
		0: {{500, 1}, {501, 1}, {530, 70}}, // our own clock is wrong, and one node is far
		9: {{0, 1}, {-4, 1}, {5, 2}},
	} {
		if got := skewOf(offsets); got != want {
			t.Errorf("%v have a skew of %v, not %v", offsets, got, want)
		}
	}
}

// timekeeper is a node with a wall clock of its own.
type timekeeper struct {
	adminpb.UnimplementedAdminServer
	dir    *adminpb.DirectoryReply
	wallNs func() int64
}

func (k timekeeper) Directory(context.Context, *adminpb.DirectoryRequest) (*adminpb.DirectoryReply, error) {
	return k.dir, nil
}

func (k timekeeper) Identify(context.Context, *adminpb.Empty) (*adminpb.Identity, error) {
	return &adminpb.Identity{WallNs: k.wallNs()}, nil
}

func skewAmong(t *testing.T, clocks ...func() int64) (time.Duration, error) {
	dir := &adminpb.DirectoryReply{}
	var listeners []net.Listener
	for i := range clocks {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, listener)
		dir.Nodes = append(dir.Nodes, &adminpb.Node{Id: uint32(i + 1), Addr: listener.Addr().String()})
	}
	for i, listener := range listeners {
		server := grpc.NewServer()
		adminpb.RegisterAdminServer(server, timekeeper{dir: dir, wallNs: clocks[i]})
		go server.Serve(listener)
		defer server.Stop()
	}
	c := New([]string{dir.Nodes[0].Addr})
	defer c.Close()
	return c.ClockSkew(t.Context())
}

func TestTheSkewIsReadFromEveryNode(t *testing.T) {
	right := func() int64 { return time.Now().UnixNano() }
	fast := func() int64 { return time.Now().Add(time.Hour).UnixNano() }
	if skew, err := skewAmong(t, right, right, fast); skew.Round(time.Minute) != time.Hour || err != nil {
		t.Errorf("with a clock an hour fast: %v, %v", skew, err)
	}
}
