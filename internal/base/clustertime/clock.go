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
	rt      sched.Runtime
	offset  atomic.Int64 // cluster time less local time
	leapt   atomic.Int64 // the reading that the last leap reached
	onLeap  atomic.Pointer[func()]
	doubted atomic.Int64 // see Doubt; zero if there is none
	era     atomic.Uint64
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
			c.noteLeap(t)
		}
	}
}

// Leap moves the clock forward, which makes every timestamp that it has given that much older.
func (c *Clock) Leap(by time.Duration) {
	c.offset.Add(int64(by))
	c.noteLeap(c.Now())
}

// OnLeap has f called after each leap. It must not block.
func (c *Clock) OnLeap(f func()) { c.onLeap.Store(&f) }

func (c *Clock) noteLeap(to time.Duration) {
	c.leapt.Store(int64(to))
	if f := c.onLeap.Load(); f != nil {
		(*f)()
	}
}

// Doubt says that the clock may have stood still since any reading so far. That lasts until Trust.
func (c *Clock) Doubt() { c.doubted.Store(int64(c.Now()) + 1) }

// Trust says that the clock has made up for any standstill.
func (c *Clock) Trust() { c.doubted.Store(0) }

// InDoubt reports whether a reading may be older than it looks. A write that has it must wait.
func (c *Clock) InDoubt(reading time.Duration) bool {
	doubted := c.doubted.Load()
	return doubted != 0 && int64(reading) < doubted
}

// Era names the stretch through which nodes have handed cluster time on to each other, without
// all being down at once. Only within one does it keep up with real time. It is zero until the node knows the time.
func (c *Clock) Era() uint64 { return c.era.Load() }

// JoinEra takes an era that a node has heard of. Where two meet, the greater goes on.
func (c *Clock) JoinEra(era uint64) {
	for old := c.era.Load(); era > old && !c.era.CompareAndSwap(old, era); {
		old = c.era.Load()
	}
}

// BeginEra is for a node that is about to serve. It begins one, unless the node has heard of any.
func (c *Clock) BeginEra() {
	if c.Era() == 0 {
		c.JoinEra(c.rt.Random()>>BootBits | 1)
	}
}

// LeaptSince reports whether the clock has turned out to be behind since it gave
// a reading, as it is after a start. The reading then looks older than it is.
func (c *Clock) LeaptSince(reading time.Duration) bool { return int64(reading) < c.leapt.Load() }
