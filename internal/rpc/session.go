package rpc

import (
	"errors"
	"io"
	"sync"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/call"
	"github.com/larchkv/larch/internal/poller"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/stall"
	"github.com/larchkv/larch/internal/stream"
)

const (
	// freeBytes is the largest message that is counted with its connection.
	freeBytes = 64 << 10
	// turnBytes of requests are served before the node's other work has a turn.
	turnBytes = 8 << 10
	// turnSocketBytes are read in a turn, even if they complete no message.
	turnSocketBytes = 64 << 10
	// leastPieceBytes of a message may be decoded whatever other streams hold, once this one holds nothing.
	leastPieceBytes = 256
)

var errTurnOver = errors.New("the stream has had its turn")

// errNoMemory ends a turn. The stream is woken when some of its replies have come, or its claim is granted.
var errNoMemory = errors.New("the stream may not be read until there is memory")

// errUnasked ends a stream whose client has TLS answer it, as a change of keys does, and does not read. No budget counts those answers.
var errUnasked = errors.New("reading the stream left more to write")

// session serves one stream, a turn at a time, on the node's main pool. It never waits. While it
// has no memory for more it does not read, and TCP holds the client back.
type session struct {
	conn     *poller.Conn
	in       *stream.Reader
	out      *stream.Writer
	server   *call.Server
	serial   *sched.Serial
	watched  stall.Conn
	hangUp   func()
	requests *budget.Pool

	mu      sync.Mutex     // held for a turn
	account budget.Account // for the server's calls
	claim   *budget.Claim  // for a large message, until its calls have gone to the host
	reading bool           // that message has not all come
	unread  call.Requests  // the part of the latest message that has yet to be served
	writing bool           // the socket has yet to take the replies of receipt
	receipt call.Receipt
	silence int  // looks since a message came
	ended   bool // the client has stopped asking
	closed  bool
}

func (st *session) turn() {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.closed {
		return
	}
	err := st.write()
	unsent := st.conn.Unsent()
	if err == nil && !st.ended {
		err = st.read()
	}
	if st.conn.Unsent() > unsent {
		err = errUnasked
	}
	switch err {
	case errTurnOver, poller.ErrAllowance:
		st.serial.Wake()
	case nil, errNoMemory, poller.ErrNotReady:
	case io.EOF:
		st.ended = true
	default:
		st.hangUp()
	}
	if st.ended && !st.writing && st.account.Used() == 0 {
		st.hangUp()
	}
}

// write sends the replies that have gathered, once the socket has taken the last.
func (st *session) write() error {
	if err := st.finishWriting(); err != nil || st.writing {
		return err
	}
	st.receipt, st.writing = st.server.Flush(st.send), true
	if err := st.out.Flush(); err != nil {
		return err
	}
	return st.finishWriting()
}

func (st *session) send(message []byte) {
	st.watched.Moved(len(message))
	st.out.Message(message)
}

func (st *session) finishWriting() error {
	done, err := st.conn.Flush()
	if done && st.writing {
		st.server.Sent(st.receipt)
		st.receipt, st.writing = call.Receipt{}, false
		st.settle()
	}
	return err
}

// settle makes the account hold what the server does.
func (st *session) settle() { st.account.Force(st.server.Usage().Bytes - st.account.Used()) }

// read serves requests until it must stop, and returns why.
func (st *session) read() error {
	st.conn.Allow(turnSocketBytes)
	for left := turnBytes; left > 0; {
		if len(st.unread.Entries) == 0 {
			if err := st.next(); err != nil {
				return err
			}
		}
		before := len(st.unread.Entries)
		piece := st.claimPiece(min(before, turnBytes))
		if piece == 0 && before > 0 {
			return errNoMemory
		}
		err := st.server.Serve(&st.unread, piece)
		st.settle()
		if err != nil {
			return err
		}
		left -= max(before-len(st.unread.Entries), leastPieceBytes)
	}
	return errTurnOver
}

// next reads a message, once there is memory for it.
func (st *session) next() error {
	if st.claim != nil && !st.reading {
		if st.server.Usage().Waiting { // those calls may be as large as the last message
			return errNoMemory
		}
		st.claim.Release()
		st.claim = nil
	}
	st.unread = call.Requests{}
	size, err := st.in.Size()
	if err != nil {
		return err
	}
	if size > freeBytes && st.claim == nil {
		st.claim, st.reading = st.requests.Ask(size, st.serial.Wake), true
	}
	if st.reading && !st.claim.Granted() {
		return errNoMemory
	}
	message, err := st.in.Message()
	if err != nil {
		return err
	}
	st.watched.Moved(size)
	st.reading, st.silence = false, 0
	st.unread, err = call.ReadRequests(message)
	return err
}

// claimPiece claims memory to decode up to that many bytes, and returns how many.
func (st *session) claimPiece(bytes int) int {
	least := min(bytes, leastPieceBytes)
	for piece := bytes; piece > 0 && piece >= least; piece /= 2 {
		if st.account.Try(piece * call.Expansion) {
			return piece
		}
	}
	if st.account.Used() == 0 {
		return least
	}
	return 0
}

// close gives back all of the stream's memory.
func (st *session) close() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.closed = true
	st.server.Sent(st.receipt)
	st.server.Close()
	st.claim.Release()
	st.account.Close()
}

// debt is the stall.Watcher's look at the stream. It also ends one whose client has
// gone, since a live one pings every second or two while it is sent nothing.
func (st *session) debt() stall.Debt {
	st.mu.Lock()
	defer st.mu.Unlock()
	claimed := st.claim != nil && st.claim.Granted()
	switch {
	case st.reading && claimed, st.writing && (claimed || st.server.Usage().Large):
		return stall.Shared
	case st.writing:
		return stall.Private
	case st.reading || st.account.Used() > 0: // it is the client that waits
	case st.silence == maxIdleLooks:
		st.hangUp()
	default:
		st.silence++
	}
	return stall.None
}
