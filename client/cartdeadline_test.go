package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// The grant takes longer than two of the client's own timeouts.
func TestANamedCartHasAllOfALongDeadline(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := newFakeWithWindow(t, time.Hour, func(_ keyspace.NodeID, call *command.Call) {
		time.AfterFunc(timeout*5/2, func() { answer(call, command.Result{}) })
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, f.addrs[:1], client.WithToken(fakeToken), client.WithTimeout(timeout))
	check(t, err)
	defer c.Close()
	_, err = c.ReserveCart(ctx, "order", time.Minute, client.Line{Key: "a", Quantity: 1})
	check(t, err)
}

// An earlier call may have made the cart, and its shopper may be paying.
func TestANamedCartThatIsTurnedAwayIsNotReleased(t *testing.T) {
	var released atomic.Bool
	c := newFake(t, func(_ keyspace.NodeID, call *command.Call) {
		if call.Commands[0].Op == command.CartReserve {
			call.Finish(command.DiskFull)
			return
		}
		released.CompareAndSwap(false, call.Commands[0].Op == command.CartRelease)
		answer(call, command.Result{})
	}).dial(t)
	_, err := c.ReserveCart(t.Context(), "order", time.Minute, client.Line{Key: "a", Quantity: 1})
	if wantKinds(t, err, client.ErrTryAgain); released.Load() {
		t.Error("the cart was released")
	}
}
