package resp

import "bytes"

// No wait can show that a client has no timeout, since a timeout may have any length. But the end of a pipeline can
// show that no library sent it. Such a pipeline is never resent, so it is served whole, and is nobody's copy:
//
//   - redis-cli --pipe ends with a blank line and an ECHO of 20 bytes. No library sends a blank line.
//   - nc -N awaits no greeting, and shuts its side of the connection sooner after connecting than any library gives up.

const (
	pipeTrailerStart = "\r\n*2\r\n$4\r\nECHO\r\n$20\r\n"
	pipeTrailerBytes = len(pipeTrailerStart) + 20 + len("\r\n")
)

// tail is the last bytes of some input.
type tail [pipeTrailerBytes]byte

func (t *tail) add(text []byte) {
	text = text[max(len(text)-len(t), 0):]
	copy(t[copy(t[:], t[len(text):]):], text)
}

// noteEndOfLoad follows a reading ahead that has found no more input. closed says that none can come.
func (c *conn) noteEndOfLoad(closed bool) {
	p, l := &c.pipeline, &c.lookahead
	piped := l.scout.sawBlankLine && bytes.HasPrefix(l.tail[:], []byte(pipeTrailerStart))
	closedAtOnce := closed && !c.closedAfterWaiting() && !c.converses && c.Socket.Gate.YoungerThan(p.timeout.hurried())
	if (piped || closedAtOnce) && !l.scout.midCommand() && !p.neverResends {
		p.neverResends, p.patient, p.flow.ended = true, true, true
		p.hurried, p.overwrites, p.movedAt = false, overwrites{}, p.now
	}
}

// mayBeLoad reports whether it is worth reading far ahead for such an end. Most libraries first await the replies to a greeting.
func (c *conn) mayBeLoad() bool { return !c.converses && !c.draining() }

// closedAfterWaiting is for the turn that finds the input closed. A half close follows the last command at once. After
// 42 ms it is more likely that a short timeout has ended. Only time in a hold counts, since before that the node was not looking.
func (c *conn) closedAfterWaiting() bool {
	p := &c.pipeline
	return c.hold.phase != notHeld && p.now.Sub(later(p.silence.since, c.hold.since)) >= p.timeout.pause()/6
}
