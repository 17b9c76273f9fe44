package resp

import (
	"time"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// silence is a time in which a client is known to have sent nothing. Only a silence shows that a pipeline has ended.
//
// A node cannot infer one from not having heard anything, because its poller, or the connection's own turn, may have
// been kept from running. So both ends err towards a shorter silence, however long the node stands still in between.
type silence struct {
	since time.Time // the clock was read after the latest input was
	until time.Time // the clock was read before the kernel last said that the socket was empty
}

// interrupt follows a read that brought input.
func (s *silence) interrupt(now time.Time) { *s = silence{since: now, until: now} }

func (s *silence) length() time.Duration { return s.until.Sub(s.since) }

// silentUntil reports whether the client is known to have sent nothing between its latest input and a time. If that
// time has yet to come, the connection gets a turn then.
func (c *conn) silentUntil(at time.Time) bool {
	p := &c.pipeline
	switch {
	case !p.silence.until.Before(at):
		return true
	case p.now.Before(at):
		p.wakeBy(at)
		return false
	case !p.backlog.isDry() || rawconn.Unread(c.Socket) > 0: // that input will bring another turn
		return false
	}
	p.silence.until = p.now
	return true
}

// watchForPause follows each turn, and finds out whether a hurried connection's client has paused.
func (c *conn) watchForPause() {
	if p := &c.pipeline; p.hurried {
		c.silentUntil(p.silence.since.Add(p.timeout.pause()))
	}
}
