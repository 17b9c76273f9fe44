package resp

import (
	"bytes"
	"cmp"
	"io"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// Most libraries read no reply until they have sent their whole pipeline. If the node stopped reading while its replies
// lay unread, the two would wait for each other for good. So it goes on, in three stages:
//
//  1. Commands are served, and their replies are kept, for as long as the connection's quota allows.
//  2. Further input is kept as it came, in the spool, and is served once the client reads.
//  3. If the spool is full too, and the client takes no reply for a whole timeout, the connection is jammed. The oldest
//     waiting commands are then refused, to make room in the spool. That needs no memory; see owedReplies.

const repliesUnread = "the node has no memory for more unread replies; send shorter pipelines, or read while sending"

// lastWords end a connection that has no memory even for its owed replies.
var lastWords = []byte("-ERR nothing more was run, and the connection is closed: " + repliesUnread + "\r\n")

// reader is what a connection knows of how its client takes replies.
type reader struct {
	movedBytes uint64    // Socket.Moved as the last turn ended, so that any more is replies that the socket has taken
	takenAt    time.Time // when the socket last took some replies
	fullSince  time.Time // from when it has had no room for any, or zero if it has room
}

// followReader precedes the reading of each turn. The time that commands spend waiting for their own client does not
// count towards their deadlines.
func (c *conn) followReader() {
	p, r := &c.pipeline, &c.reader
	if !r.fullSince.IsZero() {
		p.movedAt = p.now
	}
	if c.Socket.Moved() > r.movedBytes {
		r.takenAt, r.fullSince = p.now, time.Time{}
	}
	if c.Socket.Unsent() > 0 && r.fullSince.IsZero() {
		r.fullSince, p.movedAt = p.now, p.now
	}
}

// takesNoReplies reports whether the socket has been full for a whole timeout.
func (c *conn) takesNoReplies() bool {
	since := c.reader.fullSince
	return !since.IsZero() && c.pipeline.now.Sub(since) >= c.pipeline.timeout
}

// readOn is for a turn in which the next command finds no room. If the client may be waiting to send, it spools the
// input, and reports whether the connection is jammed. Otherwise the error is one for reactor.Protocol's Read.
func (c *conn) readOn() (jammed bool, _ error) {
	if c.reader.fullSince.IsZero() || !c.Welcome() || !c.pipeline.awaitsReader() {
		return false, nil
	}
	switch err := c.fillSpool(); {
	case err == io.EOF: // the parser will come to that end in its turn
		return false, nil
	case err != nil:
		return false, err
	case !c.takesNoReplies():
		c.pipeline.wakeBy(c.reader.fullSince.Add(c.pipeline.timeout))
		return false, nil
	}
	return rawconn.Unread(c.Socket) > 0, nil
}

// awaitsReader reports whether the pipeline has no task that can end before the client has taken some replies.
func (p *pipeline) awaitsReader() bool {
	p.claimForWaiting()
	t := p.head
	return t == nil || t.short > 0 && t.short == t.waiting && !p.rests(t)
}

// spool is the input that has been read from the socket, and that the parser has yet to be given.
type spool struct {
	// account is not the pipeline's, which the unread replies have used up.
	account budget.Account
	pieces  []spooledPiece // in the order read
}

// spooledPiece is what one read brought.
type spooledPiece struct {
	text    []byte
	bytes   int // that it has from the spool's account
	arrival arrival
}

// A spooledPiece costs pieceBytes besides its text. The largest one fits in an account's allowance.
const pieceBytes, maxPieceTextBytes = 128, allowanceBytes - pieceBytes

// fillSpool reads until the socket gives no more, and returns that error. It returns nil if the spool is full.
func (c *conn) fillSpool() error {
	const mostBytes = pieceBytes + maxPieceTextBytes
	s := &c.spool
	for s.account.Try(mostBytes) {
		buffer := chunkPool.Get().(*chunk)
		n, err := c.Stream.Read(buffer[:maxPieceTextBytes])
		text := bytes.Clone(buffer[:n])
		chunkPool.Put(buffer)
		if n == 0 {
			s.account.Release(mostBytes)
			return cmp.Or(err, poller.ErrTurnOver)
		}
		s.account.Release(maxPieceTextBytes - n)
		s.pieces = append(s.pieces, spooledPiece{text, pieceBytes + n, c.arrivalOfLastRead()})
	}
	return nil
}

func (s *spool) any() bool { return len(s.pieces) > 0 }

// read moves some of the oldest piece into space.
func (s *spool) read(space []byte) (n int, _ arrival) {
	first := &s.pieces[0]
	n, arrived := copy(space, first.text), first.arrival
	if first.text = first.text[n:]; len(first.text) == 0 {
		s.account.Release(first.bytes)
		*first, s.pieces = spooledPiece{}, s.pieces[1:]
	}
	if !s.any() {
		s.pieces = nil
	}
	return n, arrived
}

// refuseToMakeRoom takes the next command out of a jammed connection's way. A command that has changed the session
// cannot be refused any more, and is owed its own reply. If even that finds no memory, the connection ends.
func (c *conn) refuseToMakeRoom(t *task) {
	p := &c.pipeline
	if !t.changedSession {
		c.giveUpUntried(t, repliesUnread)
	}
	if !p.owed.add(p.appendReply(nil, t), &p.account) {
		p.owed.add(lastWords, &p.account)
		c.quitting = true
	}
	p.account.Release(t.bytes)
	t.release()
}
