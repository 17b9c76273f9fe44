// Package clustertime is a clock on which connected processes roughly agree. No answer depends on it.
// It aligns the rounds of nodes and clients, and is the hint that keeps the ranges' logical times close together.
package clustertime

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// Clock is a process's reading of cluster time. It runs with the local monotonic clock and jumps forward to any later
// reading that it hears of, so connected processes agree on it to within a message's delay. It never goes back.
type Clock struct {
	rt     sched.Runtime
	offset atomic.Int64 // cluster time less local time
}

// NewClock returns a clock that reads zero.
func NewClock(rt sched.Runtime) *Clock {
	c := &Clock{rt: rt}
	c.offset.Store(int64(-rt.Now()))
	return c
}

// Now returns cluster time.
func (c *Clock) Now() time.Duration { return c.rt.Now() + time.Duration(c.offset.Load()) }

// Observe moves the clock forward to t, if it is behind.
func (c *Clock) Observe(t time.Duration) {
	heard := int64(t - c.rt.Now())
	for old := c.offset.Load(); heard > old; old = c.offset.Load() {
		c.offset.CompareAndSwap(old, heard)
	}
}
