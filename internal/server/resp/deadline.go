package resp

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const tooLate = "this waited for too long behind other commands, or for memory"

// deadlines decides when a connection's commands are due.
//
// A command is due one timeout after it reached this machine, or after its connection last made progress, whichever is
// later. So a long pipeline is only slowed, while one that is stuck is answered in bounded time. That one deadline runs
// through every queue: the socket, the waits for memory, the key's queue and the router. A command whose turn comes
// after its deadline is refused untried.
type deadlines struct {
	timeout time.Duration
	now     time.Time // as of this turn
	wakeAt  time.Time // when the connection needs a turn, if nothing else gives it one
	// movedAt is when the connection last made progress: a command was served, the queue for memory that it waits in
	// moved, or the node was waiting for the client to take its replies.
	movedAt time.Time
}

// dueFrom returns the deadline of an ordinary command that arrived at that time.
func (d *deadlines) dueFrom(arrived time.Time) time.Time {
	return later(arrived, d.movedAt).Add(d.timeout)
}

// due returns t's deadline. Listings and large values take several round trips, so they have half as long again.
func (p *pipeline) due(t *task) time.Time {
	if t.lists() || p.readsLarge && !t.writes() {
		return p.dueFrom(t.arrived).Add(p.timeout / 2)
	}
	return p.dueFrom(t.arrived)
}

func (p *pipeline) late(t *task) bool { return !p.now.Before(p.due(t)) }

// ranOut reports whether a call failed for want of time. The router keeps time by a clock of its own, hence the slack.
func (d *deadlines) ranOut(q *keyQueue) bool {
	slack := d.timeout / 24
	return q.Status != command.Done && !d.now.Before(q.due.Add(-slack))
}

// wakeBy asks for a turn no later than at.
func (d *deadlines) wakeBy(at time.Time) {
	if d.wakeAt.IsZero() || at.Before(d.wakeAt) {
		d.wakeAt = at
	}
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
