package clientapi

import (
	"io"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

const (
	// freeBytes is the largest message that is counted with its connection.
	freeBytes = 64 << 10
	// reusedBytes is the largest whose memory is kept for the next.
	reusedBytes = 16 << 10
	// turnBytes of requests are served before the node's other work has a turn.
	turnBytes = 8 << 10
	// leastPieceBytes of a message may be decoded whatever other streams hold, once this one holds nothing.
	leastPieceBytes = 256
)

// session is the reactor.Protocol of one stream. If it stops reading for want of memory, it is woken when
// some of its replies have come, or its claim is granted.
type session struct {
	conn     *reactor.Conn
	streams  *Streams
	in       *stream.Reader
	server   *call.Server       // nil unless the client was welcome
	listed   *callers.Client    // likewise
	token    command.Credential // by which the slow log knows the client
	standing Standing           // nil if anyone may do anything
	access   access             // as last judged

	account budget.Account   // for the server's calls, and the messages that they lie in
	latest  int              // bytes of the latest message, which is counted with the connection, or has the claim
	claim   *budget.Claim    // for a large message, until the account has taken it over
	partial bool             // that message has not all come
	unread  call.Requests    // the part of the latest message that has yet to be served
	unsent  call.Reservation // for the replies that the socket has yet to take
	silence int              // looks since a message came
	ended   bool             // the client has stopped asking
}

// Replies implements reactor.Protocol.
func (st *session) Replies(b []byte) []byte {
	st.judge()
	st.unsent = st.server.Flush(func(message []byte) { b = stream.Append(b, message) })
	return b
}

// Sent implements reactor.Protocol.
func (st *session) Sent() {
	st.server.Sent(st.unsent)
	st.unsent = call.Reservation{}
	st.settle()
}

// settle makes the account hold what the server does, but for the latest message. It returns the bytes that it has left out.
func (st *session) settle() (leftOut int) {
	usage := st.server.Usage()
	if len(st.unread.Entries) == 0 {
		leftOut = min(st.latest, usage.Pinned)
	}
	st.account.Force(usage.Bytes + usage.Pinned - leftOut - st.account.Used())
	return leftOut
}

// Read implements reactor.Protocol. A client that has stopped asking still gets its answers.
func (st *session) Read() (err error) {
	if !st.ended {
		err = st.serve()
		st.ended = err == io.EOF
	}
	switch {
	case !st.ended:
		return err
	case st.account.Used() > 0:
		return nil
	}
	return io.EOF
}

func (st *session) serve() error {
	for left := turnBytes; left > 0; {
		if len(st.unread.Entries) == 0 {
			if read, err := st.next(); !read {
				return err
			}
		}
		before := len(st.unread.Entries)
		piece := st.claimPiece(min(before, turnBytes))
		if piece == 0 && before > 0 {
			return nil
		}
		st.judge()
		err := st.server.Serve(&st.unread, piece)
		st.settle()
		if err != nil {
			return err
		}
		left -= max(before-len(st.unread.Entries), leastPieceBytes)
	}
	return poller.ErrTurnOver
}

// next reads a message, if there is memory for it.
func (st *session) next() (read bool, _ error) {
	st.unread = call.Requests{}
	if st.latest > 0 && !st.account.Try(st.settle()) {
		return false, nil
	}
	st.latest = 0
	if st.claim != nil && !st.partial {
		if st.server.Usage().Waiting { // those calls may be as large as the last message
			return false, nil
		}
		st.claim.Release()
		st.claim = nil
	}
	size, err := st.in.Size()
	if size > freeBytes && st.claim == nil {
		st.claim, st.partial = st.streams.Budget.Requests.Ask(size, st.conn.Wake), true
	}
	if err != nil || st.partial && !st.claim.Granted() {
		return false, err
	}
	message, err := st.in.Message()
	if err != nil {
		return false, err
	}
	st.partial, st.silence = false, 0
	st.unread, err = call.ReadRequests(message)
	st.latest = len(st.unread.Entries)
	if st.unread.Transient = cap(message) <= reusedBytes; st.unread.Transient {
		st.in.Recycle(message) // the next is read only when this one has been served
	}
	return err == nil, err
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

// Close implements reactor.Protocol. The calls that are still out keep their memory claimed.
func (st *session) Close() {
	if st.server == nil {
		return
	}
	st.listed.Close()
	st.server.Sent(st.unsent)
	st.settle()
	claim := st.claim
	if claim == nil {
		st.account.Force(st.latest)
	} else if st.partial {
		claim.Release()
		claim = nil
	}
	account := st.account
	st.server.Close(func() {
		claim.Release()
		account.Close()
	})
}

// Stall implements reactor.Protocol. It also ends a stream whose client has
// gone, since a live one pings every second or two while it is sent nothing.
func (st *session) Stall(_, writing bool) slowclient.Stall {
	claimed := st.claim != nil && st.claim.Granted()
	switch {
	case st.partial && claimed, writing && (claimed || st.server.Usage().Large):
		return slowclient.Shared
	case writing:
		return slowclient.Private
	case st.partial || st.account.Used() > 0: // it is the client that waits
	case st.silence == slowclient.MaxIdleLooks:
		st.conn.HangUp()
	default:
		st.silence++
	}
	return slowclient.None
}
