package resp

import "time"

// The Redis protocol cannot ask a client to go elsewhere. A server can only close the connection, whereupon a library
// sends again whatever it has no answer to, and for want of any one answer may send a whole pipeline again. So a
// connection that is draining is served as usual, and is closed at a moment when its client is owed nothing. A command
// that crosses the close is never run, so the library's second copy is the only one.

// Input that ends between two commands need not end a pipeline. A library that writes each command by itself can
// leave shortPause between two, and TCP can pause a pipeline that comes in full segments for bulkPause.
const (
	shortPause = 250 * time.Millisecond
	bulkBytes  = 512 // less than the smallest segment that TCP falls back to
	bulkPause  = time.Second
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

// readWhileDraining is for how long a draining connection that is never idle has its commands taken: 15 s. A proxy
// may pass a pipeline on long after its library has sent it, so this is all the time that a node's stop can spare.
func (t timeout) readWhileDraining() time.Duration { return 6 * t.whole() }

// draining reports whether the connection is to be closed when it is idle.
func (c *conn) draining() bool { return c.server.drainBegun.Err() != nil || c.Socket.Gate.Drained() }

// closesSoon reports whether the connection may be closed before a pipeline that is begun now has had all its replies.
func (c *conn) closesSoon() bool {
	p := &c.pipeline
	return !c.drainingSince.IsZero() && p.now.Sub(c.drainingSince) >= p.timeout.readWhileDraining()-p.timeout.whole()
}

// quitIfIdle follows each turn of a connection that is draining, and ends the connection if this is the moment.
func (c *conn) quitIfIdle() {
	p := &c.pipeline
	if c.drainingSince.IsZero() {
		c.drainingSince = p.now
	}
	c.resendHarms = c.resendHarms || p.resendHarms() || p.patient
	openFor := p.timeout.readWhileDraining()
	if c.caughtUp() && p.idle() || c.keepsLastReplies() {
		// If no silence comes, a moment with no command under way is still the best for a shared connection.
		openFor -= p.timeout.pause()
		if c.silentUntil(c.expectsInputUntil()) {
			openFor = 0
		}
	}
	if quitAt := c.drainingSince.Add(openFor); p.now.Before(quitAt) {
		p.wakeBy(quitAt)
		return
	}
	c.quitting = true
	c.Wake()
}

// caughtUp reports whether every command that has come has its reply, sent or not.
func (c *conn) caughtUp() bool {
	p := &c.pipeline
	inputPending := c.next != nil || len(c.args) > 0 || c.parser.midCommand() || len(c.lookahead.early) > 0
	allAnswered := p.head == nil && !p.owed.any()
	return allAnswered && p.backlog.isDry() && !inputPending
}

// keepsLastReplies reports whether the replies that are ready must wait for more input, or for the close.
//
// Only a silence shows that a pipeline has ended, and a client that sends one after another leaves none. But it does
// not begin the next until it has the last reply. So when a connection with a plain write has not fallen silent
// by itself for a whole timeout of draining, the node makes it do so.
func (c *conn) keepsLastReplies() bool {
	p := &c.pipeline
	if c.drainingSince.IsZero() || c.quitting {
		return false
	}
	neverSilent := c.resendHarms && p.now.Sub(c.drainingSince) >= p.timeout.whole()
	return neverSilent && len(c.out) > 0 && c.caughtUp()
}

// expectsInputUntil returns until when a client whose commands all have their replies may only be pausing.
func (c *conn) expectsInputUntil() time.Time {
	switch p := &c.pipeline; {
	case p.backlog.since.IsZero(): // the client has connected in order to send something
		return p.silence.since.Add(p.timeout.pause())
	case c.keepsLastReplies() && p.hurried: // those replies have a deadline, so they cannot wait for bulkPause
		return p.silence.since.Add(shortPause)
	case c.resendHarms:
		return later(p.silence.since.Add(shortPause), c.bulkAt.Add(bulkPause))
	default:
		return p.now
	}
}
