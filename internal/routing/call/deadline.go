package call

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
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

// deadline returns the last of the calls' deadlines by the node's clock, or zero if any call has none.
func (c *remoteClock) deadline(calls []*command.Call) time.Duration {
	var last time.Duration
	for _, call := range calls {
		if call.Deadline == 0 {
			return 0
		}
		last = max(last, call.Deadline)
	}
	return c.convert(last) + max(last-c.at, 0)/drift // a link that has been idle must not make it early
}
