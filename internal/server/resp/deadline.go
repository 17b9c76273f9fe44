package resp

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// A client library that has waited too long for a pipeline's replies sends the whole pipeline again, with the commands
// that were applied. The port does not know which library it serves. It has one rule, which goes by what the connection
// has sent:
//
//   - A connection is hurried while its current pipeline has a write that a resend would double. Each command is then
//     answered or refused within a third of the timeout from its arrival, which is inside the shortest default timeout
//     of any well-known library. Such a write also waits for the rest of its pipeline; see hold.go. Replies do not
//     renew that third, because go-redis has one timeout for all the replies to a pipeline.
//   - If the pipeline has any other SET or a DEL, each command has the whole timeout from its arrival, unless the
//     client shows itself to be a bulk load; see overwrites.go.
//   - Any other connection is only slowed, as is one whose client never resends.
//     A command is refused only when it has waited for the whole timeout, and
//     nothing on its connection has moved in that time.
//
// Either way a command has one deadline, which runs through every queue: the socket, the waits for memory, its key's
// queue and the router. A command whose turn comes later is refused untried. See journal/one-deadline-rule.md.

const tooLate = "this waited for too long behind other commands, or for memory"

// timeout is Config.Timeout. The port's other periods are fixed shares of it, so that a test can scale them together.
// The figures below are for DefaultTimeout.
type timeout time.Duration

// whole is how long a command may wait on a connection that is not hurried: 2.5 s.
func (t timeout) whole() time.Duration { return time.Duration(t) }

// hurried is how long a command may take on a hurried connection: 0.83 s, since redis-rb waits for one second.
func (t timeout) hurried() time.Duration { return t.whole() / 3 }

// pause is the longest silence that a running client leaves within one pipeline: 250 ms, which allows for TCP to
// retransmit a segment.
func (t timeout) pause() time.Duration { return t.whole() / 10 }

// longestSending is the longest that a library spends on sending one pipeline: 5 s, after which go-redis gives up.
func (t timeout) longestSending() time.Duration { return 2 * t.whole() }

// doublesIfResent reports whether t is a write that must not be sent twice. An increment would count twice. A
// conditional SET would fail against its own first copy, whereupon a caller that compares and sets makes its change
// again. A stock command has an id.
func (t *task) doublesIfResent() bool {
	if len(t.parts) == 0 {
		return false
	}
	c := &t.parts[0].command
	return c.Op == command.Incr || c.Op == command.Set && c.If != command.Always
}

// harmsIfResent reports whether t is a plain write.
func (t *task) harmsIfResent() bool { return t.doublesIfResent() || t.overwritesIfResent() }

// deadlines decides when a connection's commands are due.
type deadlines struct {
	timeout    timeout
	backlog    backlog
	silence    silence
	flow       flow
	overwrites overwrites
	now        time.Time // as of this turn
	wakeAt     time.Time // when the connection needs a turn, if nothing else gives it one

	// hurried is set when a write that a resend would double enters the pipeline, which last happened at hurriedAt.
	// It is cleared when input comes that cannot belong to the same pipeline of the client's; see received.
	hurried   bool
	hurriedAt time.Time
	// heldUpAt is when the node last left a hurried connection's socket full. What waited behind that socket comes a
	// round trip after the node has emptied it, so for a while a dry socket does not show that the pipeline has ended.
	heldUpAt time.Time

	// patient is set for good once the client has outwaited every library's default timeout. Its SETs and DELs are then only slowed.
	patient bool
	// neverResends is set for good once the client has shown that it is no library; see loads.go. It is then patient, and never hurried.
	neverResends bool

	servedAt time.Time // when a command last got its reply from its range
	movedAt  time.Time // when the connection last made progress
	untaken  int       // replies that were served, and that the socket has yet to take
	lastDue  time.Time // the latest deadline of the calls that have gone since the pipeline was last empty
}

// received takes bytes that reached this machine no earlier than arrived. allAnswered says that the socket has taken
// the reply to every earlier command.
//
// That alone does not show that the client has read those replies, since a library reads none until it has sent its
// whole pipeline. So a write hurries its connection until the client has also paused. A connection that many callers
// share may never pause, so the write also ceases to count once no library could still be sending its pipeline.
func (d *deadlines) received(bytes int, arrived time.Time, midCommand, allAnswered bool) {
	if d.hurried && d.backlog.isDry() {
		pipelineEnded := allAnswered && !midCommand && d.silence.length() >= d.timeout.pause()
		d.hurried = !pipelineEnded && d.now.Sub(d.hurriedAt) < d.timeout.longestSending()
	}
	refilling := d.hurried && !allAnswered && arrived.Sub(d.heldUpAt) < d.timeout.pause()
	d.backlog.received(bytes, arrived, d.now, midCommand || refilling, d.timeout)
	if !d.hurried && d.backlog.longOverdue(d.now, d.timeout) {
		d.backlog.begin(d.now) // a bulk load that has met an outage goes on
	}
}

// patience returns how long the connection's commands may wait just now.
func (d *deadlines) patience() time.Duration {
	if d.hurried {
		return d.timeout.hurried()
	}
	return d.timeout.whole()
}

// dueFrom returns the deadline of a command that arrived at that time, and is itself safe to repeat.
func (d *deadlines) dueFrom(arrived time.Time) time.Time {
	switch deafSince := d.overwrites.deafSince; {
	case d.hurried:
		return arrived.Add(d.timeout.hurried())
	case !deafSince.IsZero():
		arrived = deafSince
	case !d.mayResendOverwrite():
		arrived = later(arrived, d.movedAt)
	}
	return arrived.Add(d.patience())
}

// due returns t's deadline. Unless the connection is hurried, listings and large values have half as long again.
func (p *pipeline) due(t *task) time.Time {
	bulkyRead := t.lists() || p.readsLarge && !t.writes()
	switch {
	case t.doublesIfResent() && !p.neverResends:
		return t.arrived.Add(p.timeout.hurried())
	case bulkyRead && !p.hurried:
		return p.dueFrom(t.arrived).Add(p.timeout.whole() / 2)
	}
	return p.dueFrom(t.arrived)
}

// slack is by how much two deadlines may differ and still count as one.
func (d *deadlines) slack() time.Duration { return d.timeout.hurried() / 8 }

// wouldOutstay reports whether t is a write that a resend would double, and whose reply could be kept well past its
// deadline by calls that have already gone with a later one. Such a write must not begin until those are answered.
func (p *pipeline) wouldOutstay(t *task) bool {
	hurries := t.doublesIfResent() && !p.neverResends
	return hurries && p.head != nil && p.lastDue.Sub(p.due(t)) > p.slack()
}

// expired reports whether a deadline has passed, and notes it if so.
func (d *deadlines) expired(due time.Time) bool {
	if d.now.Before(due) {
		return false
	}
	d.backlog.noteOverdue(d.now)
	return true
}

func (p *pipeline) late(t *task) bool { return p.expired(p.due(t)) }

// ranOut reports whether a call failed for want of time. The router keeps that by a clock of its own, hence the slack.
func (d *deadlines) ranOut(q *keyQueue) bool {
	return q.Status != command.Done && d.expired(q.due.Add(-d.slack()))
}

// wakeBy asks for a turn no later than at.
func (d *deadlines) wakeBy(at time.Time) {
	if d.wakeAt.IsZero() || at.Before(d.wakeAt) {
		d.wakeAt = at
	}
}

// served notes a reply that shows the pipeline to be moving.
func (d *deadlines) served() { d.untaken, d.movedAt, d.servedAt = d.untaken+1, d.now, d.now }

// taken notes that the socket has taken so many of the replies that were served.
func (d *deadlines) taken(replies int) {
	if replies > 0 {
		d.untaken, d.movedAt = d.untaken-replies, time.Now()
	}
}

// allowForSlowReader stops the commands' time while their client is slow to take its replies. The exception is a
// client that takes none while its own input is backed up. That one may read nothing until it has sent everything, so
// it and the node would wait for each other for good, unless its commands ran out of time.
func (c *conn) allowForSlowReader() {
	p := &c.pipeline
	if p.untaken == 0 {
		return
	}
	tookSome := c.Socket.Moved() > c.movedByLastRead
	// While late commands are being refused, the node empties the socket itself, so room there shows nothing.
	if tookSome || !p.backlog.isOverdue() && !c.inputBackedUp() {
		p.movedAt = time.Now()
	}
}

// noteHeldUpClient keeps deadlines.heldUpAt. It precedes the reading of each turn.
func (c *conn) noteHeldUpClient() {
	if p := &c.pipeline; p.hurried && c.next != nil && c.inputBackedUp() {
		p.heldUpAt = p.now
	}
}

// inputBackedUp reports whether the client may be blocked in sending. It costs a system call.
func (c *conn) inputBackedUp() bool {
	return rawconn.Unread(c.Socket)+c.lookahead.bytes >= fullSocketBytes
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
