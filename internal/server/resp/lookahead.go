package resp

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/poller"
)

const (
	// A pipeline is read ahead by at most so much, and only with memory that the node can spare.
	// What may be a load is read further, as long as it takes no more memory when compressed.
	maxLookaheadBytes = 64 << 20
	// earlyInputBytes is what an earlyInput costs in memory besides its text.
	earlyInputBytes = 128
)

// lookahead is the input that has been read from the socket and not yet given to the parser.
type lookahead struct {
	// account is not the pipeline's, whose allowance must stay free for the command that is being served.
	account  budget.Account
	early    []earlyInput // in the order read; each has its size from the account
	size     int          // the sum of those
	bytes    int          // of the input that is kept, as it came
	commands int          // that end in that input
	// scout finds where the commands of that input end, and keeps none. It is nil unless the latest read was its own.
	scout      *parser
	increments bool // it has noticed one
	tail       tail // of what it has been given
}

type earlyInput struct {
	text     []byte
	packed   bool // text is compressed
	size     int
	bytes    int // zero if it is skipped
	commands int
	stamp    ticks.Tick
	cameBy   gate.Arrival
}

// skippedText stands for the middle of an argument that is too large, of which the parser needs only the length.
var skippedText chunk

// notice takes the name of a command that the scout has passed.
func (l *lookahead) notice(name string) {
	stem := name[:min(len(name), len("INCR"))]
	l.increments = l.increments || strings.EqualFold(stem, "INCR") || strings.EqualFold(stem, "DECR")
}

// stoppedMidCommand reports whether the input that has been read from the socket ends within a command.
func (in *input) stoppedMidCommand() bool { return cmp.Or(in.lookahead.scout, &in.parser).midCommand() }

// readAheadOfLibrary reads no more than can be answered, if only with refusals, within a library's timeout.
func (c *conn) readAheadOfLibrary() error {
	return c.readAhead(maxLookaheadBytes, c.server.cfg.TimelyCommands)
}

// readAheadToEnd reads as much as there is memory for.
func (c *conn) readAheadToEnd() error { return c.readAhead(math.MaxInt, math.MaxInt) }

// readAhead reads until the socket fails to give more, and returns that error. It returns nil if there is no more
// room, or it has so many bytes or commands. The parser must be between two commands.
func (c *conn) readAhead(maxBytes, maxCommands int) error {
	p, l := &c.pipeline, &c.lookahead
	if l.scout == nil {
		l.scout = &parser{buf: bytes.Clone(c.parser.buf)}
		l.tail = tail{}
		l.tail.add(c.parser.buf)
	}
	for {
		commands, framed := l.scout.skim(l.notice)
		if len(l.early) > 0 {
			l.early[len(l.early)-1].commands += commands
			l.commands += commands
		}
		if !framed {
			p.flow.ended = true // the parser will stop there too
			return nil
		}
		if l.size >= maxLookaheadBytes || l.bytes >= maxBytes || l.commands >= maxCommands {
			return nil
		}
		space := l.claim(l.scout.space())
		if len(space) == 0 {
			return nil
		}
		claimed := earlyInputBytes + len(space)
		skipped := l.scout.sized && l.scout.size > maxCommandBytes
		text, err := c.receive(l.scout, space)
		if len(text) == 0 {
			l.account.Release(claimed)
			p.flow.ended = p.flow.ended || err == io.EOF && !l.scout.midCommand()
			if err == io.EOF || err == poller.ErrNotReady {
				c.noteEndOfLoad(err == io.EOF)
			}
			return cmp.Or(err, poller.ErrTurnOver)
		}
		l.tail.add(text)
		kept := earlyInput{size: earlyInputBytes, stamp: c.Socket.Gate.Stamp(), cameBy: c.Socket.Gate.Arrival()}
		if skipped && len(text) <= len(skippedText) {
			kept.text = skippedText[:len(text)]
		} else {
			kept.text, kept.bytes = text, len(text)
			if l.bytes >= loadBytes { // a load is mostly framing, and must be kept whole
				if packed := s2.Encode(nil, text); len(packed) < len(text) {
					kept.text, kept.packed = packed, true
				}
			}
			kept.text, kept.size = bytes.Clone(kept.text), kept.size+len(kept.text)
		}
		l.account.Release(claimed - kept.size)
		l.early, l.size, l.bytes = append(l.early, kept), l.size+kept.size, l.bytes+kept.bytes
	}
}

// claim returns as much of space as it has claimed memory for.
func (l *lookahead) claim(space []byte) []byte {
	for _, part := range [...][]byte{space, space[:minReadBytes]} {
		if l.account.Try(earlyInputBytes + len(part)) {
			return part
		}
	}
	return nil
}

// fillFromLookahead gives the parser the oldest input that was read ahead.
func (c *conn) fillFromLookahead() {
	l := &c.lookahead
	first := &l.early[0]
	if first.packed {
		text, err := s2.Decode(nil, first.text)
		if err != nil {
			panic("resp: input that was read ahead has changed in memory: " + err.Error())
		}
		first.text, first.packed = text, false
	}
	n := copy(c.parser.space(), first.text)
	c.parser.filled(n)
	c.stamp, c.cameBy, first.text = first.stamp, first.cameBy, first.text[n:]
	if len(first.text) > 0 {
		return
	}
	l.account.Release(first.size)
	l.size, l.bytes, l.commands = l.size-first.size, l.bytes-first.bytes, l.commands-first.commands
	if *first, l.early = (earlyInput{}), l.early[1:]; len(l.early) == 0 {
		l.early = nil
		if b := &c.pipeline.backlog; b.isDry() {
			b.dryAt = c.pipeline.now // until now it was the node that was waited for
		}
	}
}
