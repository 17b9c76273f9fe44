package rpc

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/yield"
	larchpb "github.com/larchkv/larch/proto"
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
	// keptBytes is the largest frame whose buffer is used again.
	keptBytes = 32 << 10
)

// crowdCalls in one frame mean that the node is behind, and that the next is already here.
// The reader then gives way, or it would starve those who finish and answer what it has read.
const crowdCalls = 1024

// stream serves one Batch call: one goroutine reads it, another
// writes it, and the host's workers leave replies in between.
type stream struct {
	visit
	grpc larchpb.Larch_BatchServer
	call *call
	wake chan struct{} // there is something for the writer to do

	greeted bool // the writer has said which node this is

	mu      sync.Mutex
	room    sync.Cond      // for the reader
	account budget.Account // for each call, until its reply has left
	waiting []*turn
	replies frame.Queue
	owed    debt // by those
	open    int
	pinged  bool  // a frame is owed even if there are no replies
	ended   error // why the reader stopped
	closed  bool  // the writer has stopped
}

// debt is the memory that some replies hold until they have left.
type debt struct {
	bytes  int
	leases []*lease
}

func weight(c *command.Call) int { return entryBytes + commandBytes*len(c.Commands) + len(c.Key) }

func (s *service) Batch(grpc larchpb.Larch_BatchServer) error {
	v, err := s.enter(grpc.Context())
	if err != nil {
		return err
	}
	v.Crowd.Enter()
	defer v.Crowd.Leave()
	k := callOf(grpc.Context())
	st := &stream{visit: v, grpc: grpc, call: k, wake: make(chan struct{}, 1), pinged: true}
	st.room.L, st.account = &st.mu, k.conn.from.budget.Spare.Open(0)
	defer st.update(func() {
		st.settle(st.owed)
		st.closed, st.replies = true, frame.Queue{}
		st.account.Close()
	})
	go func() {
		err := st.read()
		st.update(func() { st.ended = err })
	}()
	return st.write()
}

// settle gives memory back. It needs the lock.
func (st *stream) settle(d debt) {
	for _, l := range d.leases {
		l.release()
	}
	if !st.closed {
		st.account.Release(d.bytes)
	}
}

// update changes the stream's state and has both goroutines look at it.
func (st *stream) update(change func()) {
	st.mu.Lock()
	change()
	st.mu.Unlock()
	st.room.Signal()
	st.wakeWriter()
}

func (st *stream) wakeWriter() {
	select {
	case st.wake <- struct{}{}:
	default:
	}
}

func (st *stream) read() error {
	var calls []*command.Call
	for {
		in, err := st.grpc.Recv()
		if err != nil {
			return err
		}
		if len(in.GetEntries()) == 0 {
			st.update(func() { st.pinged = true })
		}
		line := dateline.Line{
			Boot: st.Desk.Boot, // frames name none, since a stream ends with the run that greeted it
			Sent: time.Duration(in.SentNs), Least: time.Duration(in.LeastNs), Heard: time.Duration(in.HeardNs),
			Deadline: time.Duration(in.DeadlineNs),
		}
		for rest := in.GetEntries(); len(rest) > 0; {
			if calls, rest, err = st.decode(rest, calls[:0]); err != nil {
				return err
			}
			st.submit(st.Desk.Receive(line, calls))
			st.Crowd.Count(len(calls), st.Desk.Clock.Now())
			clear(calls)
			if len(calls) >= crowdCalls {
				yield.Now()
			}
		}
	}
}

// decode returns as many of a frame's calls as there is memory for, and the rest of the frame.
func (st *stream) decode(entries []byte, calls []*command.Call) (_ []*command.Call, rest []byte, err error) {
	piece := st.awaitRoom(len(entries))
	if piece == 0 {
		return nil, nil, io.ErrClosedPipe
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
	if st.open += len(calls); err != nil {
		err = failure(command.Invalid, "a frame was malformed")
	}
	return calls, rest, err
}

// awaitRoom claims memory to decode up to that many bytes, and returns how many, or zero if the stream has closed.
func (st *stream) awaitRoom(bytes int) int {
	st.mu.Lock()
	defer st.mu.Unlock()
	for least := min(bytes, leastPieceBytes); !st.closed; st.room.Wait() {
		for piece := min(bytes, windowBytes); piece >= least && st.open < maxOpenCalls; piece /= 2 {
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

func (st *stream) submit(calls []*command.Call) {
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
			(&turn{stream: st, call: c, room: room, arrived: time.Now()}).submit()
		default:
			st.holdBack(c, 0)
		}
	}
	if len(admitted) > 0 {
		st.Host.Submit(admitted)
	}
}

// Answer takes a call back from the host.
func (st *stream) Answer(c *command.Call) { st.answer(c, nil) }

func (st *stream) answer(c *command.Call, held *lease) {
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
	before := st.replies.Bytes()
	st.owed.bytes += weight(c)
	st.replies.Answer(c)
	if held != nil {
		held.Keep(st.replies.Bytes() - before)
		st.owed.leases = append(st.owed.leases, held)
	}
	st.open--
	st.mu.Unlock()
	if before == 0 {
		st.wakeWriter()
	}
}

// send returns while gRPC still has the frames. What they owe is settled when they have left.
func (st *stream) send(frames [][]byte, owed debt) error {
	defer st.call.afterSending(func() {
		st.mu.Lock()
		st.settle(owed)
		st.mu.Unlock()
		st.room.Signal()
	})
	for _, entries := range frames {
		out := &larchpb.Frame{Entries: entries, ClusterTimeNs: int64(st.Desk.Clock.Now()), Busy: st.Beat.Busy(), Crowded: st.Crowd.Crowded()}
		if !st.greeted {
			out.Cluster, out.Node, st.greeted = st.Cluster, uint32(st.ID), true
		}
		if err := st.grpc.Send(out); err != nil {
			return err
		}
	}
	return nil
}

// write sends what has gathered while it was sending, until the stream breaks or
// the client has stopped asking and has all its answers.
func (st *stream) write() error {
	var sending frame.Queue
	for {
		st.mu.Lock()
		sending, st.replies = st.replies, sending
		owed, pinged, ended, open := st.owed, st.pinged, st.ended, st.open
		st.owed, st.pinged = debt{}, false
		st.mu.Unlock()

		frames := sending.Frames()
		if pinged && len(frames) == 0 {
			frames = [][]byte{nil}
		}
		if err := st.send(frames, owed); err != nil {
			return err
		}
		if sending.Bytes() > keptBytes {
			sending = frame.Queue{}
		}
		sending.Reset()

		if ended != nil && !errors.Is(ended, io.EOF) {
			return ended
		}
		if ended != nil && open == 0 {
			return nil
		}
		select {
		case <-st.wake:
		case <-st.grpc.Context().Done():
			return st.grpc.Context().Err()
		}
	}
}
