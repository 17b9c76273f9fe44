package clientapi_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/server/auth"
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
