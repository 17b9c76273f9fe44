package clientapi

import (
	"context"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

const (
	// maxProbes Gets may go with the least reply size limit before any has shown how large the connection's
	// values are. Each may cost the leader a read of the largest value, for nothing.
	maxProbes = 2
	// quotaDivisor divides a pool into what one connection may hold, or wait for.
	quotaDivisor = 16
)

// sizes is what a gRPC connection has seen of values.
type sizes struct {
	budget.Guess
	probes atomic.Int64 // Gets that went before any value had been seen
	seen   atomic.Bool
}

// nextValueBytes returns the memory to claim for the connection's next value.
func (s *sizes) nextValueBytes() int {
	if !s.seen.Load() && s.probes.Add(1) > maxProbes {
		return command.MaxValueBytes
	}
	return s.ReplyBytes()
}

func (s *sizes) sawValue(bytes int) {
	s.Saw(bytes)
	s.seen.Store(true)
}

// quota is the part of a pool that one connection may use. It keeps the connection from filling the pool, or its queue.
type quota struct{ own, pool *budget.Pool }

func newQuota(pool *budget.Pool) quota {
	return quota{budget.NewPool(pool.Limit() / quotaDivisor), pool}
}

// reservation is a claim that was made through a quota, and counts against both it and the pool.
type reservation struct{ own, pooled *budget.Claim }

// await returns nil if ctx ends first.
func (q quota) await(ctx context.Context, bytes int) *reservation {
	own := q.own.Await(bytes, ctx.Done())
	if own == nil {
		return nil
	}
	if pooled := q.pool.Await(bytes, ctx.Done()); pooled != nil {
		return &reservation{own, pooled}
	}
	own.Release()
	return nil
}

// release may be repeated, and r may be nil.
func (r *reservation) release() {
	if r != nil {
		r.pooled.Release()
		r.own.Release()
	}
}
