package sched

import (
	"sync/atomic"
	"time"
)

// ClusterClock is a process's reading of cluster time, by which commands are
// dated. It runs with the local monotonic clock and jumps forward to any later
// reading that it hears of, so all connected processes agree on it to within a
// message's delay, whatever their wall clocks say.
//
// A reading that is behind can only get a command refused. One that is ahead
// makes a command look younger than it is, so ranges refuse dates in their future.
type ClusterClock struct {
	rt     Runtime
	offset atomic.Int64 // cluster time less local time
	leapt  atomic.Int64 // the reading that the last leap reached
}

// leastLeap is more than readings differ by the delays of messages.
const leastLeap = 20 * time.Millisecond

// NewClusterClock returns a clock that reads zero.
func NewClusterClock(rt Runtime) *ClusterClock {
	c := &ClusterClock{rt: rt}
	c.Reset(0)
	return c
}

// Now returns cluster time.
func (c *ClusterClock) Now() time.Duration { return c.rt.Now() + time.Duration(c.offset.Load()) }

// Observe moves the clock forward to t, if it is behind.
func (c *ClusterClock) Observe(t time.Duration) {
	heard := int64(t - c.rt.Now())
	for old := c.offset.Load(); heard > old; old = c.offset.Load() {
		if c.offset.CompareAndSwap(old, heard) && heard-old > int64(leastLeap) {
			c.leapt.Store(int64(t))
		}
	}
}

// LeaptSince reports whether the clock has turned out to be behind since it gave
// a reading, as it is after a start. The reading then looks older than it is.
func (c *ClusterClock) LeaptSince(reading time.Duration) bool { return int64(reading) < c.leapt.Load() }

// Reset sets the clock to t, even backwards. Only clients do that, when told
// that they are ahead: a cluster's time stands still while all of it is down.
func (c *ClusterClock) Reset(t time.Duration) {
	c.offset.Store(int64(t - c.rt.Now()))
	c.leapt.Store(min(c.leapt.Load(), int64(t)))
}
