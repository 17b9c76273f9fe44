package resp

import "time"

const (
	// segmentBytes is less than a link or a library's buffer passes on at once. Less input than that was not cut short.
	segmentBytes = 1 << 10
	// slowByteTime is what a byte takes on a slow link, of 2 MB a second.
	slowByteTime = 500 * time.Nanosecond
	// wholePiecesInARow are too many to have ended between two commands by chance.
	wholePiecesInARow = 3
	// bufferBytes divides the size of a sender's buffer, and of TCP's window. If the size of the commands divides it, every piece is whole.
	bufferBytes = 128
	// awaitedCommands are few enough that a pipeline's pieces seldom end between commands both before and after them.
	// By chance, that happens after one command in a thousand or more.
	awaitedCommands = 64
)

// flow is the input that a client is sending in one go, such as a library's pipeline.
//
// The protocol does not mark a pipeline's end. But a long one comes in pieces, with the socket running dry after each,
// and whatever cuts those pieces takes no notice of commands. So input that stops within a command is still coming.
// Input that stops between two may have done so by chance, and has ended once a silence follows.
type flow struct {
	firstAt   time.Time // when its first bytes were read
	resumedAt time.Time // when it last went on after stopping between two commands, or else firstAt
	bytes     int
	commands  int // that have been parsed
	// awaited is for how long in all the node has waited for the rest of a command. A library's timeout may have been
	// running meanwhile, since its write ends once its own machine, or a proxy, has taken the pipeline.
	awaited time.Duration
	// These are commands and awaited as of resumedAt.
	commandsBefore int
	awaitedBefore  time.Duration

	// unread is for how long a long flow had lain in the socket before firstAt, until a plain write takes that over.
	unread time.Duration

	refusals refusals

	pieceBytes  int  // that have come since the socket last ran dry
	wholePieces int  // how many of the latest pieces have ended between two commands
	long        bool // some piece has had segmentBytes
	ended       bool // all of it has been read, and any more input begins another flow
}

// noteDry notes that the socket has nothing more.
func (f *flow) noteDry(midCommand bool) {
	switch {
	case f.pieceBytes == 0:
	case midCommand:
		f.wholePieces = 0
	case f.pieceBytes >= segmentBytes && f.pieceBytes%bufferBytes == 0:
		f.wholePieces = 1
	default:
		f.wholePieces++
		beganWhole := f.wholePieces > 1 || f.pieceBytes == f.bytes
		wasNotCut := beganWhole && f.pieceBytes < segmentBytes
		f.ended = f.ended || f.wholePieces >= wholePiecesInARow || wasNotCut
	}
	f.pieceBytes = 0
}

// stoppedBetweenCommands reports whether only a silence is needed to end the flow.
func (f *flow) stoppedBetweenCommands() bool { return f.pieceBytes == 0 && f.wholePieces > 0 }

// flowEndsAt returns until when the client must be silent to end its flow. The silence is in proportion to the flow,
// so that a short pipeline hardly waits, while a long one, which has many pieces, is seldom misjudged at any of them.
func (d *deadlines) flowEndsAt() time.Time {
	took := max(d.silence.since.Sub(d.flow.resumedAt), time.Duration(d.flow.bytes)*slowByteTime)
	return d.silence.since.Add(min(took, shortPause))
}

// followFlow takes bytes that reached this machine no earlier than arrived, and reports whether they begin a flow.
// It precedes the interruption of the silence.
func (d *deadlines) followFlow(bytes int, arrived time.Time, allAnswered bool) (begins bool) {
	f := &d.flow
	begins = f.bytes == 0 || f.ended || f.stoppedBetweenCommands() && !arrived.Before(d.flowEndsAt())
	if begins {
		*f = flow{firstAt: d.now, resumedAt: d.now}
	}
	if f.stoppedBetweenCommands() {
		f.resumedAt = d.now // the client may have been awaiting its replies, which says nothing of its link
		if allAnswered && f.commands-f.commandsBefore <= awaitedCommands {
			f.awaited = f.awaitedBefore // those were a request of their own, whose timeout is over
		}
		f.commandsBefore, f.awaitedBefore = f.commands, f.awaited
	} else if !begins && d.backlog.isDry() {
		f.awaited += max(arrived.Sub(d.backlog.dryAt), 0)
	}
	f.bytes, f.pieceBytes = f.bytes+bytes, f.pieceBytes+bytes
	f.long = f.long || f.pieceBytes >= segmentBytes
	return begins
}

// stillSending reports whether the client seems to be in the middle of a long pipeline. If a silence would change
// that, the connection gets a turn at its end.
func (c *conn) stillSending() bool {
	p := &c.pipeline
	if p.flow.ended || !p.flow.long {
		return false
	}
	p.flow.ended = p.flow.stoppedBetweenCommands() && c.silentUntil(p.flowEndsAt())
	return !p.flow.ended
}
