package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// catchUp reads old entries from the log and sends them, at a bounded rate.
// Each follower has at most one message in its queue.
type catchUp struct {
	host  *Host
	line  *sched.Queue
	pacer sched.Pacer
	// The present spell of catching up began at one time, and last paced a message for the other.
	began, busyUntil time.Duration
}

// delay returns how long a message must wait for its turn.
//
// When a node returns, its leaders are still carrying its share, and the full pace would overload them. So a node that
// has callers goes slower, which is enough after a short absence. It does not keep that up, since a follower must be
// current within a minute however long it was away.
func (c *catchUp) delay(bytes int) time.Duration {
	const slowFor, slowTimes, spellGap = 12 * time.Second, 4, 5 * time.Second
	now := c.host.cfg.Runtime.Now()
	if c.busyUntil == 0 || now > c.busyUntil+spellGap {
		c.began = now
	}
	if max(now, c.busyUntil) < c.began+slowFor && c.host.flusher.deferring.Load() {
		bytes *= slowTimes
	}
	delay := c.pacer.Delay(now, bytes)
	c.busyUntil = now + delay
	return delay
}

// CatchUp implements replica.Host.
func (g *group) CatchUp(m replica.Message, fetch *raftlog.Fetch, pacedBytes int) {
	c, rt, sender := &g.host.catchUp, g.host.cfg.Runtime, g.replica
	send := func() {
		entries, err := fetch.Load()
		if c.host.failed(err) {
			return
		}
		m.Raft.Entries = entries
		// The replica must hear of this before it can hear the answer.
		g.do(func(r *replica.Replica) {
			if r == sender {
				r.CaughtUp(m.To)
			}
		})
		c.host.cfg.Network.Send(m.Node, peer.CatchUp, c.host.encode(nil, &m))
	}
	c.line.Do(func() {
		rt.After(c.delay(pacedBytes), func() { c.line.Do(send) })
	})
}
