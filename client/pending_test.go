package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestCallsInACrowdEndWithTheirContext(t *testing.T) {
	const callers = 200
	arrived := make(chan struct{}, 100*callers)
	c := newFake(t, func(keyspace.NodeID, *command.Call) { arrived <- struct{}{} }).dial(t)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	for range callers {
		go func() { ended <- c.Set(ctx, "k", nil) }()
		<-arrived
	}
	cancel()
	for range callers {
		select {
		case err := <-ended:
			wantKinds(t, err, client.ErrUnknown, context.Canceled)
		case <-time.After(10 * time.Second): // the client's own timeout is a minute
			t.Fatal("a call has outlasted its context")
		}
	}
}

// Calls share memory one after another, also across Clients. No late answer or cancellation may reach a later one.
func TestEachCallGetsItsOwnEnding(t *testing.T) {
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) {
		time.AfterFunc(rand.N(2*time.Millisecond), func() { answer(c, command.Result{N: c.Commands[0].N}) })
	})
	clients := []*client.Client{f.dial(t), f.dial(t)}
	var callers sync.WaitGroup
	for range 30 {
		callers.Go(func() {
			for range 100 {
				delta, patience := rand.Int64(), []time.Duration{time.Minute, rand.N(3 * time.Millisecond)}[rand.N(2)]
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				res, err := clients[rand.N(2)].Do(ctx, client.Increment("k", delta))
				timedOut := ctx.Err() != nil && errors.Is(err, context.DeadlineExceeded)
				cancel()
				if !timedOut && (err != nil || res.N != delta) {
					t.Errorf("a call with %v for %d got %d, %v", patience, delta, res.N, err)
				}
			}
		})
	}
	callers.Wait()
}
