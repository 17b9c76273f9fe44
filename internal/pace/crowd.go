package pace

import (
	"sync/atomic"
	"time"
)

// A client that sends a few hundred commands a second is never busy, but a node that has dozens of such
// clients is woken for nearly every command. So it tells them that it is crowded. They then all write at the
// same moments of the cluster's clock, and the node finds their frames together.

const (
	// CrowdPeriod is chosen in journal/crowded-nodes.md.
	CrowdPeriod = 3 * time.Millisecond
	// A node is crowded when so many clients send it so many commands a second between them.
	crowdClients, crowdRate = 16, 8000
)

// Crowd says whether a node is crowded. Any goroutine may use it.
type Crowd struct {
	clients, commands atomic.Int64
	began             atomic.Int64 // this period
	crowded           atomic.Bool
}

// Enter counts a client, until Leave.
func (c *Crowd) Enter() { c.clients.Add(1) }

// Leave undoes Enter.
func (c *Crowd) Leave() { c.clients.Add(-1) }

// Count notes the commands of a frame that has arrived.
func (c *Crowd) Count(commands int, now time.Duration) {
	c.commands.Add(int64(commands))
	began := c.began.Load()
	elapsed := now - time.Duration(began)
	if elapsed < gaugePeriod || !c.began.CompareAndSwap(began, int64(now)) {
		return
	}
	rate := float64(c.commands.Swap(0)) / elapsed.Seconds()
	c.crowded.Store(c.clients.Load() >= crowdClients && (rate >= crowdRate || c.crowded.Load() && rate >= crowdRate*3/4))
}

// Crowded reports whether the node's clients should JoinCrowd.
func (c *Crowd) Crowded() bool { return c.crowded.Load() }

// JoinCrowd has the process write, for a while, only at multiples of CrowdPeriod by a clock that now reads shared.
func (b *Beat) JoinCrowd(shared time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.now()
	b.crowdUntil, b.crowdOffset = now+gaugePeriod, shared-now
}
