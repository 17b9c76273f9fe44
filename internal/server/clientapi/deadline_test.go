package clientapi_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

func TestACallsDeadlineReachesItsLeader(t *testing.T) {
	deadlines := make(chan time.Duration, 2)
	c := serve(t, newNode(t, func(c *command.Call) {
		deadlines <- c.Deadline
		answer(c, command.Result{})
	}), nil)
	for _, timeout := range []time.Duration{10 * time.Minute, 30 * time.Minute} {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := c.Exists(ctx, largeKey)
		check(t, err)
	}
	if first, second := <-deadlines, <-deadlines; (second - first).Round(time.Minute) != 20*time.Minute {
		t.Errorf("calls with 10 and 30 minutes were due at %v and %v", first, second)
	}
}

func TestARefusedCallEndsNoOtherCall(t *testing.T) {
	held := make(chan *command.Call, 8)
	guard := func(method string, _ *rpc.Caller) (auth.Session, error) {
		if method == larchpb.Larch_Get_FullMethodName {
			return auth.Session{}, status.Error(codes.PermissionDenied, "refused at its headers")
		}
		return auth.Session{}, nil
	}
	address := setup{node: newNode(t, func(c *command.Call) { held <- c }), guard: guard}.listen(t)
	c := larchpb.NewLarchClient(dial(t, address))
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	ended := make(chan error)
	go func() {
		_, err := c.Exists(ctx, largeKey)
		ended <- err
	}()
	call := <-held
	if _, err := c.Get(ctx, largeKey); status.Code(err) != codes.PermissionDenied {
		t.Fatal(err)
	}
	answer(call, command.Result{})
	check(t, <-ended)
}

// Otherwise it would be applied when its range is back, perhaps over a write that its caller has made since.
func TestACancelledWriteIsNotSentAgain(t *testing.T) {
	var down, applied atomic.Bool
	var copies atomic.Int64
	down.Store(true)
	api := serve(t, newNode(t, func(c *command.Call) {
		if copies.Add(1); c.Writes() && down.Load() {
			c.Finish(command.Unavailable)
			return
		}
		applied.CompareAndSwap(false, c.Writes())
		answer(c, command.Result{})
	}), nil)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		_, err := api.Set(ctx, &larchpb.SetRequest{Key: []byte("k")})
		ended <- err
	}()
	eventually(t, "the write has been refused", func() bool { return copies.Load() > 0 })
	cancel()
	<-ended
	_, err := api.Exists(t.Context(), largeKey) // which is read after the cancellation
	check(t, err)
	const longestPause = 300 * time.Millisecond // between a router's copies, with room to spare
	time.Sleep(longestPause)                    // for one that was on its way
	down.Store(false)
	if time.Sleep(longestPause); applied.Load() {
		t.Error("the write was applied after it had been cancelled")
	}
}

// Each has memory, without which other clients' calls are refused.
func TestAnUnfinishedCallIsClosedHoweverSmall(t *testing.T) {
	node := newNode(t, func(c *command.Call) { answer(c, command.Result{}) })
	address := setup{node: node, stallTimeout: 300 * time.Millisecond}.listen(t)
	for _, bytes := range []int{0, 60_000} {
		call, err := dial(t, address).NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, larchpb.Larch_Set_FullMethodName, grpc.WaitForReady(true))
		check(t, err)
		if bytes > 0 {
			call.SendMsg(&larchpb.SetRequest{Key: []byte("k"), Value: make([]byte, bytes)})
		}
		var ended atomic.Bool
		go func() {
			call.RecvMsg(&larchpb.SetResponse{})
			ended.Store(true)
		}()
		eventually(t, "it is closed", ended.Load)
	}
}
