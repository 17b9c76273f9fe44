package clustertime

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// Clock is a process's reading of cluster time, by which commands are timestamped. It runs with the local monotonic
// clock and jumps forward to any later reading that it hears of, so all connected processes agree on it to within a
// message's delay, whatever their wall clocks say. It never goes back. A Receiver deals with clocks that do not agree.
type Clock struct {
	rt     sched.Runtime
	offset atomic.Int64 // cluster time less local time
	leapt  atomic.Int64 // the reading that the last leap reached
}

// leastLeap is more than readings differ by the delays of messages.
const leastLeap = 20 * time.Millisecond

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
		if c.offset.CompareAndSwap(old, heard) && heard-old > int64(leastLeap) {
			c.leapt.Store(int64(t))
		}
	}
}

// LeaptSince reports whether the clock has turned out to be behind since it gave
// a reading, as it is after a start. The reading then looks older than it is.
func (c *Clock) LeaptSince(reading time.Duration) bool { return int64(reading) < c.leapt.Load() }
