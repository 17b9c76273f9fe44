package clientapi_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/larchkv/larch/internal/base/command"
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

func TestARefusedCallLeavesNoTimerAndEndsNoOtherCall(t *testing.T) {
	held, contexts := make(chan *command.Call, 8), make(chan context.Context, 2)
	guard := func(ctx context.Context, info *tap.Info) (context.Context, error) {
		if contexts <- ctx; info.FullMethodName == larchpb.Larch_Get_FullMethodName {
			return ctx, status.Error(codes.PermissionDenied, "refused at its headers")
		}
		return ctx, nil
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
	admitted, call := <-contexts, <-held
	if _, err := c.Get(ctx, largeKey); status.Code(err) != codes.PermissionDenied {
		t.Fatal(err)
	}
	if refused := <-contexts; refused.Err() == nil || admitted.Err() != nil {
		t.Errorf("the refused call's context has ended with %v, and the other's with %v", refused.Err(), admitted.Err())
	}
	answer(call, command.Result{})
	check(t, <-ended)
}
