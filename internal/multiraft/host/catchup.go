package host

import (
	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// catchUp reads old entries from the log and sends them, each message in a turn of the node's chores.
// Each follower has at most one message in its queue.
type catchUp struct {
	host *Host
	line *sched.Queue
}

// CatchUp implements replica.Host.
func (g *group) CatchUp(m replica.Message, fetch *raftlog.Fetch, pacedBytes int) {
	c, sender := &g.host.catchUp, g.replica
	send := func() {
		entries, err := fetch.Load()
		if c.host.failed(err) {
			return
		}
		m.Raft.Entries = entries
		c.host.disk.Loan.EntriesSent()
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
	c.host.chores.Await(chores.CatchUp, chores.Cost{Bytes: pacedBytes}, func() { c.line.Do(send) })
}
