package rpc

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

// maxProbes Gets may go with the least reply size limit before any has shown how large the connection's
// values are. Each may cost the leader a read of the largest value, for nothing.
const maxProbes = 2

// Sizes is what a connection has seen of values. Any goroutine may use it.
type Sizes struct {
	guess  budget.Guess
	probes atomic.Int64 // Gets that went before any value had been seen
	seen   atomic.Bool
}

// NextValueBytes returns the memory to claim for the connection's next value.
func (s *Sizes) NextValueBytes() int {
	if !s.seen.Load() && s.probes.Add(1) > maxProbes {
		return command.MaxValueBytes
	}
	return s.guess.ReplyBytes()
}

// SawValue takes the size of a value.
func (s *Sizes) SawValue(bytes int) {
	s.guess.Saw(bytes)
	s.seen.Store(true)
}
