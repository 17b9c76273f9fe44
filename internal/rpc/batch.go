package rpc

import (
	"errors"
	"io"
	"math"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/yield"
	larchpb "github.com/larchkv/larch/proto"
)

// maxOpenCalls bounds a stream's unanswered calls, give or take a frame. At this
// bound, or with frame.MaxBacklogBytes of replies unsent, the stream is not read.
const maxOpenCalls = 1 << 16

// crowdCalls in one frame mean that the node is behind, and that the next is already here.
// The reader then gives way, or it would starve those who finish and answer what it has read.
const crowdCalls = 1024

// stream serves one Batch call: one goroutine reads it, another
// writes it, and the host's workers leave replies in between.
type stream struct {
	visit
	grpc larchpb.Larch_BatchServer
	conn *conn
	wake chan struct{} // there is something for the writer to do

	mu      sync.Mutex
	room    sync.Cond // for the reader
	replies frame.Queue
	sending int // bytes that the writer has taken from replies
	backlog backlog
	open    int
	pinged  bool  // a frame is owed even if there are no replies
	ended   error // why the reader stopped
	closed  bool  // the writer has stopped
}

func (s *service) Batch(grpc larchpb.Larch_BatchServer) error {
	v, err := s.enter(grpc.Context())
	if err != nil {
		return err
	}
	st := &stream{visit: v, grpc: grpc, conn: connOf(grpc.Context()), wake: make(chan struct{}, 1), pinged: true}
	st.room.L = &st.mu
	evicted := make(chan struct{})
	st.backlog = backlog{all: &s.backlogs, evict: func() { close(evicted) }}
	defer st.update(func() {
		st.closed, st.replies = true, frame.Queue{}
		st.backlog.set(0)
	})
	go func() {
		err := st.read()
		st.update(func() { st.ended = err })
	}()
	// Only the handler's return can free a writer whose client does not read.
	written := make(chan error, 1)
	go func() { written <- st.write() }()
	select {
	case err := <-written:
		return err
	case <-evicted:
		return failure(command.Unknown, "replies were asked for faster than they were read")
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
		if calls, err = frame.ReadCalls(in.GetEntries(), st, calls[:0]); err != nil {
			return failure(command.Invalid, "a frame was malformed")
		}
		if len(calls) == 0 {
			st.update(func() { st.pinged = true })
		}
		if !st.awaitRoom(len(calls)) {
			return io.ErrClosedPipe
		}
		line := dateline.Line{
			Boot: st.Desk.Boot, // frames name none, since a stream ends with the run that greeted it
			Sent: time.Duration(in.SentNs), Least: time.Duration(in.LeastNs), Heard: time.Duration(in.HeardNs),
		}
		st.submit(st.Desk.Receive(line, calls))
		clear(calls)
		if len(calls) >= crowdCalls {
			yield.Now()
		}
	}
}

func (st *stream) awaitRoom(calls int) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	for !st.closed && (st.open >= maxOpenCalls || st.replies.Bytes() > frame.MaxBacklogBytes) {
		st.room.Wait()
	}
	st.open += calls
	return !st.closed
}

func (st *stream) submit(calls []*command.Call) {
	admitted := calls[:0]
	for _, c := range calls {
		if verdict, reason := st.judge(&c.Request); verdict == command.Done {
			admitted = append(admitted, c)
		} else {
			c.Reason = reason
			c.Finish(verdict)
		}
	}
	if len(admitted) > 0 {
		st.Host.Submit(admitted)
	}
}

// Answer takes a call back from the host.
func (st *stream) Answer(c *command.Call) {
	if c.Status == command.Elsewhere && c.Range == nil {
		c.Range = st.Router.Locate(&c.Request)
	}
	st.mu.Lock()
	if st.closed {
		st.mu.Unlock()
		return
	}
	first := st.replies.Bytes() == 0
	st.replies.Answer(c)
	st.account()
	st.open--
	st.mu.Unlock()
	if first {
		st.wakeWriter()
	}
}

func (st *stream) account() {
	if !st.closed {
		st.backlog.set(st.replies.Bytes() + st.sending)
	}
}

// send returns while gRPC still has the frame, so a large one is charged to the connection.
func (st *stream) send(entries []byte) error {
	out := &larchpb.Frame{Entries: entries, ClusterTimeNs: int64(st.Desk.Clock.Now()), Busy: st.Beat.Busy()}
	if len(entries) < meteredBytes {
		return st.grpc.Send(out)
	}
	return st.grpc.SendMsg(st.conn.charge(out, math.MaxInt))
}

// write sends what has gathered while it was sending, until the stream breaks or
// the client has stopped asking and has all its answers.
func (st *stream) write() error {
	var sending frame.Queue
	for {
		st.mu.Lock()
		sending, st.replies = st.replies, sending
		st.sending = sending.Bytes()
		st.account()
		pinged, ended, open := st.pinged, st.ended, st.open
		st.pinged = false
		st.mu.Unlock()
		st.room.Signal()

		frames := sending.Frames()
		if pinged && len(frames) == 0 {
			frames = [][]byte{nil}
		}
		for _, entries := range frames {
			if err := st.send(entries); err != nil {
				return err
			}
		}
		if sending.Bytes() > backlogAllowance {
			st.wakeWriter() // to account for it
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
