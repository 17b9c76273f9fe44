package rpc

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/pace"
	"github.com/larchkv/larch/internal/stall"
	"github.com/larchkv/larch/internal/stream"
	"github.com/larchkv/larch/internal/yield"
)

const (
	// maxOpenCalls bounds a stream's unanswered calls, give or take a frame. At this
	// bound, or with no memory to spare for more, the stream is not read.
	maxOpenCalls = 1 << 16
	// A call takes entryBytes, with the least room for its reply, and commandBytes for each of its commands.
	entryBytes, commandBytes = 640, 160
	// expansion is the most that a byte of a frame can take once it is decoded.
	expansion = 160
	// leastPieceBytes of a frame may be decoded whatever other streams hold, once this one holds nothing.
	leastPieceBytes = 256
	// freeBytes is the largest frame that is counted with its connection, and the most of one that is decoded at a time.
	freeBytes = 64 << 10
	// keptBytes is the largest frame whose buffer is used again.
	keptBytes = 32 << 10
)

// crowdCalls in one frame mean that the node is behind, and that the next is already here.
// The reader then gives way, or it would starve those who finish and answer what it has read.
const crowdCalls = 1024

// session serves one stream: one goroutine reads it, another
// writes it, and the host's workers leave replies in between.
type session struct {
	visit
	shares
	ctx     context.Context
	hangUp  context.CancelFunc
	watched stall.Conn
	wake    pace.Alarm // there is something for the writer to do

	request  *lease      // for the reader's frame, if that is large
	awaiting atomic.Bool // the reader waits for that
	reading  atomic.Bool // it has it, and the frame has not all come

	mu      sync.Mutex
	room    sync.Cond      // for the reader
	account budget.Account // for each call, until its reply has left
	waiting []*turn
	unsent  frame.Queue
	owed    debt // by those
	open    int
	pinged  bool // a frame is owed even if there are no replies
	writing bool
	silence int  // looks since anything was written
	ended   bool // the reader has stopped
	closed  bool // the writer has stopped
}

// debt is the memory that some replies hold until they have left.
type debt struct {
	bytes  int
	leases []*lease
}

func weight(c *command.Call) int { return entryBytes + commandBytes*len(c.Commands) + len(c.Key) }

// serve returns when the stream has broken, or the client has stopped asking and has all its answers.
func (st *session) serve(in *stream.Reader, out *stream.Writer) {
	st.Beat.Enter()
	defer st.Beat.Leave()
	defer context.AfterFunc(st.ctx, st.wake.Wake)()
	var reader sync.WaitGroup
	reader.Go(func() {
		if st.read(in) != io.EOF {
			st.hangUp()
		}
		st.update(func() { st.ended = true })
	})
	st.write(out)
	st.hangUp()
	st.update(func() {
		st.settle(st.owed)
		st.closed, st.unsent = true, frame.Queue{}
		st.account.Close()
	})
	reader.Wait()
}

// settle gives memory back. It needs the lock.
func (st *session) settle(d debt) {
	for _, l := range d.leases {
		l.release()
	}
	if !st.closed {
		st.account.Release(d.bytes)
	}
}

// update changes the stream's state and has both goroutines look at it.
func (st *session) update(change func()) {
	st.mu.Lock()
	change()
	st.mu.Unlock()
	st.room.Signal()
	st.wake.Wake()
}

func (st *session) read(in *stream.Reader) error {
	defer func() { st.request.release() }()
	var calls []*command.Call
	for claim := st.claim; ; {
		st.request.release() // its frame has been passed on
		st.request = nil
		m, err := in.Requests(claim)
		if st.reading.Store(false); err != nil {
			return err
		}
		st.watched.Moved(len(m.Entries))
		if len(m.Entries) == 0 {
			st.update(func() { st.pinged = true })
		}
		line := m.Line
		line.Boot = st.Desk.Boot
		for rest := m.Entries; len(rest) > 0; {
			if calls, rest, err = st.decode(rest, calls[:0]); err != nil {
				return err
			}
			st.submit(st.Desk.Receive(line, calls))
			clear(calls)
			if len(calls) >= crowdCalls {
				yield.Now()
			}
		}
	}
}

// claim waits until there is memory for a frame of that size.
func (st *session) claim(bytes int) error {
	if bytes <= freeBytes {
		return nil
	}
	st.awaiting.Store(true)
	defer st.awaiting.Store(false)
	st.request = st.requests.await(st.ctx, bytes)
	st.reading.Store(true)
	return st.ctx.Err()
}

// decode returns as many of a frame's calls as there is memory for, and the rest of the frame.
func (st *session) decode(entries []byte, calls []*command.Call) (_ []*command.Call, rest []byte, err error) {
	piece := st.awaitRoom(len(entries))
	if piece == 0 {
		return nil, nil, net.ErrClosed
	}
	calls, rest, err = frame.ReadSome(entries, piece, st, calls)
	bytes := 0
	for _, c := range calls {
		bytes += weight(c)
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if !st.closed {
		st.account.Force(bytes - piece*expansion)
	}
	st.open += len(calls)
	return calls, rest, err
}

// awaitRoom claims memory to decode up to that many bytes, and returns how many, or zero if the stream has closed.
func (st *session) awaitRoom(bytes int) int {
	st.mu.Lock()
	defer st.mu.Unlock()
	for least := min(bytes, leastPieceBytes); !st.closed; st.room.Wait() {
		for piece := min(bytes, freeBytes); piece >= least && st.open < maxOpenCalls; piece /= 2 {
			if st.account.Try(piece * expansion) {
				return piece
			}
		}
		if st.account.Used() == 0 {
			st.account.Force(least * expansion)
			return least
		}
	}
	return 0
}

func (st *session) submit(calls []*command.Call) {
	admitted := calls[:0]
	for _, c := range calls {
		verdict, reason := st.judge(&c.Request)
		if verdict != command.Done {
			c.Reason = reason
			c.Finish(verdict)
			continue
		}
		switch room := st.roomFor(c); {
		case room <= budget.LeastRoomBytes:
			giveRoom(c, room)
			admitted = append(admitted, c)
		case c.Writes(): // it may be large itself, so it waits under its frame's claim
			(&turn{session: st, call: c, room: room, arrived: time.Now()}).submit()
		default:
			st.holdBack(c, 0)
		}
	}
	if len(admitted) > 0 {
		st.Host.Submit(admitted)
	}
}

// Answer takes a call back from the host.
func (st *session) Answer(c *command.Call) { st.answer(c, nil) }

func (st *session) answer(c *command.Call, held *lease) {
	if room := st.needs(c); room > 0 {
		held.release()
		st.holdBack(c, room)
		return
	}
	if c.Status == command.Elsewhere && c.Range == nil {
		c.Range = st.Router.Locate(&c.Request)
	}
	st.mu.Lock()
	if st.closed {
		st.mu.Unlock()
		held.release()
		return
	}
	before := st.unsent.Bytes()
	st.owed.bytes += weight(c)
	st.unsent.Answer(c)
	if held != nil {
		held.Keep(st.unsent.Bytes() - before)
		st.owed.leases = append(st.owed.leases, held)
	}
	st.open--
	complete := st.open == 0 || st.unsent.Bytes() > keptBytes
	st.mu.Unlock()
	// Replies wait for the others that are to come, so as to share a packet, but not beyond the next round.
	if complete {
		st.wake.Wake()
	} else if before == 0 {
		st.Beat.Next(st.wake)
	}
}

// write sends what has gathered while it was sending.
func (st *session) write(out *stream.Writer) {
	var sending frame.Queue
	for ; st.ctx.Err() == nil; <-st.wake {
		st.mu.Lock()
		sending, st.unsent = st.unsent, sending
		owed, pinged, finished := st.owed, st.pinged, st.ended && st.open == 0
		st.owed, st.pinged, st.writing = debt{}, false, true
		st.mu.Unlock()

		frames := sending.Frames()
		if pinged && len(frames) == 0 {
			frames = [][]byte{nil}
		}
		for _, entries := range frames {
			out.Replies(stream.Replies{Clock: st.Desk.Clock.Now(), Period: st.Beat.Period(), Entries: entries})
			st.watched.Moved(len(entries))
		}
		err := out.Flush()
		if sending.Bytes() > keptBytes {
			sending = frame.Queue{}
		}
		sending.Reset()

		st.mu.Lock()
		st.settle(owed)
		st.writing, st.silence = false, 0
		st.mu.Unlock()
		st.room.Signal()
		if err != nil || finished {
			return
		}
	}
}

// debt is the stall.Watcher's look at the stream. It also ends one whose client has
// gone, since a live one pings every second or two while it is sent nothing.
func (st *session) debt() stall.Debt {
	st.mu.Lock()
	defer st.mu.Unlock()
	switch {
	case st.reading.Load(), st.writing && st.requests.holders.Load()+st.replies.holders.Load() > 0:
		return stall.Shared
	case st.writing:
		return stall.Private
	case st.awaiting.Load() || st.open > 0: // it is the client that waits
	default:
		if st.silence++; st.silence > maxIdleLooks {
			st.hangUp()
		}
	}
	return stall.None
}
