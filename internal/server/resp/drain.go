package resp

import "time"

// The Redis protocol cannot ask a client to go elsewhere. A server can only close the connection, whereupon a library
// sends again whatever it has no answer to, and for want of any one answer may send a whole pipeline again. So a
// connection that is draining is served as usual, and is closed at a moment when its client is owed nothing. A command
// that crosses the close is never run, so the library's second copy is the only one.

// Input that comes in full segments may be a long pipeline, though it ends between two commands. TCP can pause such a
// pipeline for bulkPause.
const (
	bulkBytes = 512 // less than the smallest segment that TCP falls back to
	bulkPause = time.Second
)

// Drain closes each connection when it is idle, and returns once none is owed a reply. No command is refused for it.
// The caller should first stop accepting connections. It gives up on clients that do not take their replies.
func (s *Server) Drain() {
	const lookPeriod = 5 * time.Millisecond
	s.beginDrain()
	for end := time.Now().Add(s.DrainLimit()); s.Connections() > 0 && time.Now().Before(end); {
		time.Sleep(lookPeriod)
	}
}

// DrainLimit is the longest that Drain takes: the time for which a busy connection is read, and then its last command's.
func (s *Server) DrainLimit() time.Duration {
	t := timeout(s.cfg.Timeout)
	return t.readWhileDraining() + t.whole() + t.pause()
}

// readWhileDraining is for how long a draining connection that is never idle has its commands taken: 3.3 s.
func (t timeout) readWhileDraining() time.Duration { return t.whole() + t.hurried() }

// draining reports whether the connection is to be closed when it is idle.
func (c *conn) draining() bool { return c.server.drainBegun.Err() != nil || c.Socket.Gate.Drained() }

// quitIfIdle follows each turn of a connection that is draining, and ends the connection if this is the moment.
func (c *conn) quitIfIdle() {
	p := &c.pipeline
	if c.drainingSince.IsZero() {
		c.drainingSince = p.now
	}
	quitAt := c.drainingSince.Add(p.timeout.readWhileDraining())
	inputPending := c.next != nil || len(c.args) > 0 || c.parser.midCommand()
	if p.idle() && p.backlog.isDry() && !inputPending {
		// A client that sends one pipeline after another always has more to come, and must be left between two of them.
		quitAt = c.drainingSince.Add(min(c.expectsInputUntil().Sub(c.drainingSince), p.timeout.whole()))
	}
	if p.now.Before(quitAt) {
		p.wakeBy(quitAt)
		return
	}
	c.quitting = true
	c.Wake()
}

// expectsInputUntil returns until when a connection that looks idle may only be pausing.
func (c *conn) expectsInputUntil() time.Time {
	switch p := &c.pipeline; {
	case p.backlog.since.IsZero(): // the client has connected in order to send something
		return p.backlog.dryAt.Add(p.timeout.pause())
	case p.hurried:
		return later(p.now, c.bulkAt.Add(bulkPause))
	default:
		return p.now
	}
}
