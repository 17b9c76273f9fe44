package adminclient

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/storage/statedb"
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
		dir.Nodes = append(dir.Nodes, serveAsNode(t, id, freezer{id: id, frozen: frozen}))
	}
	nodes := &Nodes{roster: c.newRoster(dir), sweepers: ids}
	if _, err := nodes.Sweep(t.Context(), command.Cursor{}); err != nil || nodes.sweepers[0] == frozen.Load() {
		t.Errorf("with n%d frozen a sweep got %v, and the next would ask %v", frozen.Load(), err, nodes.sweepers)
	}
}

func serveAsNode(t *testing.T, id uint32, service adminpb.AdminServer) *adminpb.Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	adminpb.RegisterAdminServer(server, service)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return &adminpb.Node{Id: id, Addr: listener.Addr().String()}
}

// lateFollower is a follower whose leader is at logical time 2. Each of its images is one later than the last.
type lateFollower struct {
	adminpb.UnimplementedAdminServer
	opened, closed atomic.Uint64
}

func (l *lateFollower) Sweep(context.Context, *adminpb.SweepRequest) (*adminpb.SweepReply, error) {
	return &adminpb.SweepReply{Cursor: command.Cursor{Sweep: command.Sweep{From: 1}}.String(), Newest: 2}, nil
}

func (l *lateFollower) OpenImage(context.Context, *adminpb.ImageRequest) (*adminpb.Image, error) {
	count := l.opened.Add(1)
	d := &keyspace.Descriptor{ID: 2, Epoch: 1, NextReplica: 2, Members: []keyspace.Member{{Replica: 1, Node: 1}}}
	outline, _ := (&statedb.Image{Meta: statedb.Meta{Range: d, Logical: command.LogicalTime(count)}}).Outline()
	return &adminpb.Image{Handle: count, Outline: outline}, nil
}

func (l *lateFollower) CloseImage(context.Context, *adminpb.ImagePartRequest) (*adminpb.Empty, error) {
	l.closed.Add(1)
	return &adminpb.Empty{}, nil
}

func TestAnImageNeedsNoLinkToTheLeaderAndYetHasItsWrites(t *testing.T) {
	c, follower := New(nil), &lateFollower{}
	defer c.Close()
	nodes := &Nodes{roster: c.newRoster(&adminpb.DirectoryReply{Nodes: []*adminpb.Node{serveAsNode(t, 1, follower)}})}
	nodes.roster.present[1] = &adminpb.Summary{}
	r := Range{ID: 2, Replicas: []Replica{{Node: 1, Live: true}, {Node: 2}}}
	image, err := nodes.OpenImage(t.Context(), r, keyspace.Span{}, 0)
	if err != nil && follower.opened.Load() == 1 { // a slow machine has outlasted the patience, so a backup asks again
		image, err = nodes.OpenImage(t.Context(), r, keyspace.Span{}, 1)
	}
	if err != nil || image.Handle != 2 || follower.closed.Load() != 1 {
		t.Errorf("got %v and %v, with %d stale images closed", image, err, follower.closed.Load())
	}
}
