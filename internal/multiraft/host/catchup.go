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
	pacer sched.HurryingPacer
}

// catchUpPatience is for how long that rate holds. A follower must be current within a minute, however long it was away.
const catchUpPatience = 20 * time.Second

// delay returns how long a message must wait for its turn.
//
// When a node returns, its leaders are still carrying its share, and the full pace would overload them. So a node that
// has callers goes slower at first, which is enough after a short absence.
func (c *catchUp) delay(bytes int) time.Duration {
	const slowFor, slowTimes = 12 * time.Second, 4
	now := c.host.cfg.Runtime.Now()
	if c.pacer.Age(now) < slowFor && c.host.flusher.deferring.Load() {
		bytes *= slowTimes
	}
	return c.pacer.Delay(now, bytes)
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
		c.host.disk.loan.entriesSent()
		// The replica must hear of this before it can hear the answer.
		g.do(func(r *replica.Replica) {
			if r == sender {
				r.CaughtUp(m.To)
			}
		})
		c.host.cfg.Network.Send(m.Node, peer.CatchUp, c.host.encode(nil, &m))
		// The line and the group's inbox still refer to the message. A busy node would hold one for each of its ranges.
		m.Raft.Entries = nil
	}
	c.line.Do(func() {
		rt.After(c.delay(pacedBytes), func() { c.line.Do(send) })
	})
}
