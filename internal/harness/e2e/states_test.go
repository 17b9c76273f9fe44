package e2e

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestALateCopyOfADrainDoesNotUndoAnActivation(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 4})
	var copies []func() error
	keep := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == adminpb.Admin_SetNodeState_FullMethodName {
			copies = append(copies, func() error { return invoke(bounded(t), method, request, reply, conn, options...) })
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	operator := adminclient.New(c.Addrs()[:1], grpc.WithUnaryInterceptor(keep))
	defer operator.Close()
	must(t, operator.SetNodeState(bounded(t), 4, directory.Draining))
	c.verb("node activate n4").prints("is active")
	for _, late := range copies {
		must(t, late())
	}
	if s, err := operator.Status(bounded(t)); err != nil || s.Nodes[3].State != directory.Active.String() {
		t.Errorf("the nodes are %+v, and the error %v", s.Nodes, err)
	}
}

func TestDrainsThatBeginTogetherLeaveEnoughNodes(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 5})
	outcomes := make([]error, 3)
	var all sync.WaitGroup
	for i, n := range c.Nodes()[:len(outcomes)] {
		all.Go(func() { // each has found four others active
			operator := adminclient.New([]string{n.Addr})
			defer operator.Close()
			outcomes[i] = operator.SetNodeState(bounded(t), n.ID(), directory.Draining)
		})
	}
	all.Wait()
	if failed := slices.DeleteFunc(outcomes, func(err error) bool { return err == nil }); len(failed) != 1 || !errors.Is(failed[0], adminclient.ErrRefused) {
		t.Errorf("one should be refused, but the failures are %v", failed)
	}
}
