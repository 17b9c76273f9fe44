package adminclient

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// preparer is a frozen node that takes half an hour over its order, and stands still from some time on.
type preparer struct {
	adminpb.UnimplementedAdminServer
	pausedAt time.Time
}

func (p preparer) Recover(ctx context.Context, _ *adminpb.RecoveryOrder) (*adminpb.Empty, error) {
	select {
	case <-time.After(30 * time.Minute):
	case <-ctx.Done():
	}
	return &adminpb.Empty{}, nil
}

func (p preparer) Directory(ctx context.Context, _ *adminpb.DirectoryRequest) (*adminpb.DirectoryReply, error) {
	if time.Now().After(p.pausedAt) {
		<-ctx.Done()
	}
	return nil, errors.New("this node is frozen")
}

func TestALongOrderIsAwaitedOnlyWhileItsNodeAnswers(t *testing.T) {
	for runsFor, want := range map[time.Duration]error{time.Hour: nil, time.Minute: errFellSilent} {
		synctest.Test(t, func(t *testing.T) {
			listener, server, began := bufconn.Listen(1<<16), grpc.NewServer(), time.Now()
			adminpb.RegisterAdminServer(server, preparer{pausedAt: began.Add(runsFor)})
			go server.Serve(listener)
			defer server.Stop()
			c := New(nil)
			defer c.Close()
			dial := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() })
			c.conns["node"], _ = grpc.NewClient("passthrough:///node", append(c.options, dial)...)

			err := c.sendOrder(t.Context(), &recovery.Report{AnsweredAt: "node"}, recovery.Prepare, nil)
			if !errors.Is(err, want) || time.Since(began) > runsFor+time.Minute {
				t.Errorf("with a node that runs for %v, the order ended after %v with %v", runsFor, time.Since(began), err)
			}
		})
	}
}

// lateContext says that it has ended only a while after its deadline, as any context can for a moment.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestAWaitThatRunsOutDoesNotCallItsNodeSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		adminpb.RegisterAdminServer(server, preparer{pausedAt: time.Now().Add(time.Hour)})
		go server.Serve(listener)
		defer server.Stop()
		c := New([]string{"node"})
		defer c.Close()
		dial := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() })
		c.conns["node"], _ = grpc.NewClient("passthrough:///node", append(c.options, dial)...)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := c.AwaitWhole(lateContext{ctx, time.Now().Add(30 * time.Second)})
		if err == nil || !strings.Contains(err.Error(), "this node is frozen") {
			t.Errorf("the wait ended with: %v", err)
		}
	})
}
