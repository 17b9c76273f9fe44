package resp

import (
	"time"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// The Redis protocol cannot ask a client to go elsewhere. A server can only close the connection, whereupon a library
// sends again whatever it has no answer to. So a connection that is draining is served as usual, and is closed at a
// moment when its client is owed nothing. A command that crosses the close is never run.
//
// A sender that has paused in the middle of a pipeline is owed nothing either, and its library would send the whole
// pipeline again. That matters only for writes without an id, so only their connections must first fall silent.

// pipelinePause is the longest silence that a draining port takes for a pause within a pipeline.
const pipelinePause = time.Second

// firstCommandWait is for how long a draining port waits for a client that has connected, and has yet to send anything.
const firstCommandWait = 250 * time.Millisecond

// Drain closes each connection when it is idle, and returns once none is owed a reply. No command is refused for it.
// The caller should first stop accepting connections. It gives up on clients that do not take their replies.
func (s *Server) Drain() {
	const lookPeriod = 5 * time.Millisecond
	s.beginDrain()
	for end := time.Now().Add(s.DrainLimit()); s.Connections() > 0 && time.Now().Before(end); {
		time.Sleep(lookPeriod)
	}
}

// DrainLimit is the longest that Drain takes: the time for which a busy connection is read, and then the time for its
// last command, with a tenth to spare.
func (s *Server) DrainLimit() time.Duration {
	return s.readWhileDraining() + s.cfg.Timeout + s.cfg.Timeout/10
}

// readWhileDraining is for how long a draining connection that is never idle has its commands taken: 15 s by default,
// which is all the time that a node's stop can spare.
func (s *Server) readWhileDraining() time.Duration { return 6 * s.cfg.Timeout }

// draining reports whether the connection is to be closed when it is idle.
func (c *conn) draining() bool { return c.server.drainBegun.Err() != nil || c.Socket.Gate.Drained() }

// quitIfIdle follows each turn of a connection that is draining, and ends the connection if this is the moment.
// awaitsInput says that the turn ended because the socket had nothing more.
func (c *conn) quitIfIdle(awaitsInput bool) {
	p := &c.pipeline
	if c.drainingSince.IsZero() {
		c.drainingSince = p.now
	}
	quitAt := c.drainingSince.Add(c.server.readWhileDraining())
	// The kernel is asked because the poller may have yet to notice a command that has come.
	if awaitsInput && p.idle() && !c.parser.midCommand() && rawconn.Unread(c.Socket) == 0 {
		quitAt = p.now
		if neverSent := c.arrival.at.IsZero(); neverSent {
			quitAt = c.acceptedAt.Add(firstCommandWait)
		} else if c.sentPlainWrite {
			// A client that never falls silent is still to be closed while it is owed nothing, so this wait ends first.
			quitAt = earlier(c.arrival.at.Add(pipelinePause), c.drainingSince.Add(c.server.readWhileDraining()*2/3))
		}
	}
	if p.now.Before(quitAt) {
		p.wakeBy(quitAt)
		return
	}
	c.quitting = true
	c.Wake()
}
