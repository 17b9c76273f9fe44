package clientapi

import (
	"context"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

const (
	// maxProbes Gets may go with the least room before any has shown how large the connection's
	// values are. Each may cost the leader a read of the largest value, for nothing.
	maxProbes = 2
	// poolShare divides a pool into what one connection may hold, or wait for.
	poolShare = 16
)

// sizes is what a gRPC connection has seen of values.
type sizes struct {
	budget.Guess
	probes atomic.Int64 // Gets that went before any value had been seen
	seen   atomic.Bool
}

// valueRoom returns the room to claim for the connection's next value.
func (s *sizes) valueRoom() int {
	if !s.seen.Load() && s.probes.Add(1) > maxProbes {
		return command.MaxValueBytes
	}
	return s.ReplyBytes()
}

func (s *sizes) sawValue(bytes int) {
	s.Saw(bytes)
	s.seen.Store(true)
}

// share is one connection's way into a pool. It keeps the connection from filling the pool, or its queue.
type share struct{ own, pool *budget.Pool }

func newShare(pool *budget.Pool) share { return share{budget.NewPool(pool.Limit() / poolShare), pool} }

// lease is a claim that was made through a share.
type lease struct{ own, pooled *budget.Claim }

// await returns nil if ctx ends first.
func (s share) await(ctx context.Context, bytes int) *lease {
	own := s.own.Await(bytes, ctx.Done())
	if own == nil {
		return nil
	}
	if pooled := s.pool.Await(bytes, ctx.Done()); pooled != nil {
		return &lease{own, pooled}
	}
	own.Release()
	return nil
}

// release may be repeated, and l may be nil.
func (l *lease) release() {
	if l != nil {
		l.pooled.Release()
		l.own.Release()
	}
}
