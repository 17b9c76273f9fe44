package adminclient

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// freezer is a node that freezes if it is the first of its fleet to be asked for a sweep.
type freezer struct {
	adminpb.UnimplementedAdminServer
	id     uint32
	frozen *atomic.Uint32
}

func (f freezer) Sweep(ctx context.Context, _ *adminpb.SweepRequest) (*adminpb.SweepReply, error) {
	if f.frozen.CompareAndSwap(0, f.id); f.frozen.Load() == f.id {
		<-ctx.Done()
	}
	return &adminpb.SweepReply{}, ctx.Err()
}

func TestASweepGoesAroundAFrozenNode(t *testing.T) {
	c, dir, frozen := New(nil), &adminpb.DirectoryReply{}, new(atomic.Uint32)
	defer c.Close()
	ids := []uint32{1, 2, 3}
	for _, id := range ids {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		adminpb.RegisterAdminServer(server, freezer{id: id, frozen: frozen})
		go server.Serve(listener)
		defer server.Stop()
		dir.Nodes = append(dir.Nodes, &adminpb.Node{Id: id, Addr: listener.Addr().String()})
	}
	nodes := &Nodes{roster: c.newRoster(dir), sweepers: ids}
	if _, err := nodes.Sweep(t.Context(), command.Cursor{}); err != nil || nodes.sweepers[0] == frozen.Load() {
		t.Errorf("with n%d frozen a sweep got %v, and the next would ask %v", frozen.Load(), err, nodes.sweepers)
	}
}
