package rpc

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
)

const (
	// maxProbes Gets may go with the least room before any has shown how large the connection's
	// values are. Each may cost the leader a read of the largest value, for nothing.
	maxProbes = 2
	// poolShare divides a pool into what one connection may hold, or wait for.
	poolShare = 16
)

// shares is how a gRPC connection claims memory for large requests and replies.
type shares struct {
	requests, replies share

	guessing sync.Mutex
	guess    budget.Guess
	probes   int // Gets that went before any value had been seen; negative once one has
}

func (s *shares) open(b *budget.Budget) {
	s.requests.open(&b.Requests)
	s.replies.open(&b.Replies)
}

// valueRoom returns the room to claim for the connection's next value.
func (s *shares) valueRoom() int {
	s.guessing.Lock()
	defer s.guessing.Unlock()
	if s.probes == maxProbes {
		return command.MaxValueBytes
	}
	if s.probes >= 0 {
		s.probes++
	}
	return s.guess.Room()
}

func (s *shares) sawValue(bytes int) {
	s.guessing.Lock()
	defer s.guessing.Unlock()
	s.guess.Saw(bytes)
	s.probes = -1
}

// share is one connection's way into a pool. It keeps the connection from filling the pool, or its queue.
type share struct {
	pool    *budget.Pool
	bytes   int
	turns   *semaphore.Weighted
	holders atomic.Int32
}

func (s *share) open(pool *budget.Pool) {
	s.pool, s.bytes = pool, pool.Limit()/poolShare
	s.turns = semaphore.NewWeighted(int64(s.bytes))
}

// lease is a claim that was made through a share.
type lease struct {
	*budget.Claim
	end func()
}

// await returns nil if ctx ends first.
func (s *share) await(ctx context.Context, bytes int) *lease {
	weight := int64(min(bytes, s.bytes))
	if s.turns.Acquire(ctx, weight) != nil {
		return nil
	}
	claim := s.pool.Await(bytes, ctx.Done())
	if claim == nil {
		s.turns.Release(weight)
		return nil
	}
	s.holders.Add(1)
	return &lease{claim, sync.OnceFunc(func() {
		claim.Release()
		s.holders.Add(-1)
		s.turns.Release(weight)
	})}
}

// release may be repeated, and l may be nil.
func (l *lease) release() {
	if l != nil {
		l.end()
	}
}
