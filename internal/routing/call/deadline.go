package call

import (
	"math"
	"time"
)

// drift is twice the part by which a monotonic clock may be wrong.
const drift = 500

// remoteClock is what a Client knows of the local clock of one run of its node, into which it converts deadlines.
// A mistake costs a retry, or some work that nobody waits for.
type remoteClock struct {
	boot      uint64
	least, at time.Duration // the node's clock read at least that, at that time of ours
}

// hear notes a reading that arrived at a local time. One that was slow to arrive adds nothing.
func (c *remoteClock) hear(boot uint64, reading, now time.Duration) {
	if boot == c.boot {
		reading = max(reading, c.convert(now)-(now-c.at)/drift)
	}
	*c = remoteClock{boot: boot, least: reading, at: now}
}

// convert returns what the node's clock reads at a time of ours, less the time that a reply takes.
func (c *remoteClock) convert(local time.Duration) time.Duration { return c.least + local - c.at }

// never stands for the deadline of a call that has none.
const never = time.Duration(math.MaxInt64)

// deadline converts a deadline to the node's clock, or never to zero.
func (c *remoteClock) deadline(local time.Duration) time.Duration {
	if local == never {
		return 0
	}
	return c.convert(local) + max(local-c.at, 0)/drift // a link that has been idle must not make it early
}
