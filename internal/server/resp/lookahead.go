package resp

import (
	"bytes"
	"cmp"
	"io"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/poller"
)

// A library that cannot send its whole pipeline in time sends all of it again. It reads no reply while it is sending,
// so no answer can stop it, and the link may be too slow whatever the node does. Therefore a write that a resend would
// double is begun only once the rest of its pipeline has come; see flow. The node reads ahead to find that out. If
// the pipeline is too long to keep, or too slow to wait for, the write is refused untried.

const (
	// A pipeline is read ahead by at most so much, and only with memory that the connection's account can spare.
	// More commands could not all be answered, if only with refusals, within a library's timeout.
	maxLookaheadBytes    = 64 << 20
	maxLookaheadCommands = 400_000
	// earlyInputBytes is what an earlyInput costs in memory besides its text.
	earlyInputBytes = 128
)

// lookahead is the input that has been read from the socket and not yet given to the parser.
type lookahead struct {
	early    []earlyInput // in the order read; each has its size from the connection's account
	bytes    int          // the sum of those sizes
	commands int          // that end in that input
	// scout finds where the commands of that input end, and keeps none. It is nil unless the latest read was its own.
	scout *parser
	since time.Time // when the scout was made
}

type earlyInput struct {
	text     []byte
	size     int
	commands int
	stamp    ticks.Tick
	cameBy   gate.Arrival
}

// skippedText stands for the middle of an argument that is too large, of which the parser needs only the length.
var skippedText chunk

func (l *lookahead) full() bool {
	return l.bytes >= maxLookaheadBytes || l.commands >= maxLookaheadCommands
}

// stoppedMidCommand reports whether the input that has been read from the socket ends within a command.
func (in *input) stoppedMidCommand() bool { return cmp.Or(in.lookahead.scout, &in.parser).midCommand() }

// awaitRestOfPipeline reports whether c.next may enter the pipeline, which it may also do as a refusal.
func (c *conn) awaitRestOfPipeline() (mayEnter bool, err error) {
	p, l := &c.pipeline, &c.lookahead
	alone := p.flow.commands == 1 && !c.parser.midCommand() && len(l.early) == 0
	switch {
	case p.flow.refusals.slowed && c.next.overwritesIfResent():
		return c.refuseUnfinished(), nil
	case !c.next.doublesIfResent(), alone, !p.flow.long:
		return true, nil
	case p.flow.refusals.count > 0, p.flow.awaited >= p.timeout.whole():
		return c.refuseUnfinished(), nil
	case !c.stillSending():
		return true, nil
	}
	if l.scout == nil {
		l.scout, l.since = &parser{buf: bytes.Clone(c.parser.buf)}, p.now
	}
	giveUpAt := l.since.Add(p.timeout.whole())
	if p.now.Before(giveUpAt) {
		err = c.readAhead()
	}
	switch {
	case !c.stillSending():
		c.next.arrived = later(c.next.arrived, p.backlog.since) // a library's wait for replies begins when it has sent all
	case err == nil || err == io.EOF:
		return c.refuseUnfinished(), nil
	default:
		p.wakeBy(giveUpAt)
		return false, err
	}
	return true, nil
}

// readAhead reads until the socket fails to give more, and returns that error. It returns nil if there is no more room.
func (c *conn) readAhead() error {
	p, l := &c.pipeline, &c.lookahead
	for room := true; ; {
		commands, framed := l.scout.skim()
		if len(l.early) > 0 {
			l.early[len(l.early)-1].commands += commands
			l.commands += commands
		}
		if !framed {
			p.flow.ended = true // the parser will stop there too
			return nil
		}
		if !room || l.full() || len(l.early) > 0 && p.account.Overdrawn() {
			return nil
		}
		skipped := l.scout.sized && l.scout.size > maxCommandBytes
		text, err := c.receive(l.scout)
		if len(text) == 0 {
			p.flow.ended = p.flow.ended || err == io.EOF && !l.scout.midCommand()
			if err == nil {
				err = poller.ErrTurnOver
			}
			return err
		}
		kept := earlyInput{size: earlyInputBytes, stamp: c.Socket.Gate.Stamp(), cameBy: c.Socket.Gate.Arrival()}
		if skipped && len(text) <= len(skippedText) {
			kept.text = skippedText[:len(text)]
		} else {
			kept.text, kept.size = bytes.Clone(text), kept.size+len(text)
		}
		if room = p.account.Try(kept.size); !room {
			p.account.Force(kept.size)
		}
		l.early, l.bytes = append(l.early, kept), l.bytes+kept.size
	}
}

// fillFromLookahead gives the parser the oldest input that was read ahead.
func (c *conn) fillFromLookahead() {
	l := &c.lookahead
	first := &l.early[0]
	n := copy(c.parser.space(), first.text)
	c.parser.filled(n)
	c.stamp, c.cameBy, first.text = first.stamp, first.cameBy, first.text[n:]
	if len(first.text) > 0 {
		return
	}
	c.pipeline.account.Release(first.size)
	l.bytes, l.commands = l.bytes-first.size, l.commands-first.commands
	if *first, l.early = (earlyInput{}), l.early[1:]; len(l.early) == 0 {
		l.early = nil
		if b := &c.pipeline.backlog; b.isDry() {
			b.dryAt = c.pipeline.now // until now it was the node that was waited for
		}
	}
}
