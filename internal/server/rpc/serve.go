package rpc

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/reactor"
)

var errDeadline = status.FromContextError(context.DeadlineExceeded).Err()

// serve hands a call to its method. A Command's request may lie in the Framer, unless it is larger than a frame.
func (k *Call) serve(request []byte) {
	c := k.conn
	if !k.Deadline.IsZero() && k.Deadline.Before(c.Now()) {
		k.end(errDeadline)
		return
	}
	k.serving = true
	if k.method.command == nil {
		k.listed = true
		go k.handle(k.newContext(), &request)
		return
	}
	c.Inbox.Expect(1)
	if len(request) > maxFrameBytes { // to decode it could take longer than a turn should
		k.listed = true
		go k.route(request, command.Submitter.Submit)
	} else {
		k.route(request, c.Submit)
	}
}

// route sends a Command's call on its way, from which it returns to the connection's Inbox.
func (k *Call) route(request []byte, submit func(command.Submitter, []*command.Call)) {
	call := &k.routed
	call.Caller, call.Commands, call.Results = (*routedCall)(k), k.oneCommand[:0], k.oneResult[:0]
	to, err := k.method.command.Prepare(k, request, call)
	if k.unprepared, k.oneCall[0] = err, call; err != nil {
		k.conn.Inbox.PutRun(call)
	} else {
		k.submitter = to
		submit(to, k.oneCall[:])
	}
}

// routedCall is a Call as a command.BatchCaller, a reactor.Addressee and a router.Withdrawer.
type routedCall Call

func (k *routedCall) Inbox() *reactor.Inbox               { return &k.conn.Inbox }
func (k *routedCall) Withdrawn() bool                     { return k.withdrawn.Load() }
func (k *routedCall) Answer(c *command.Call)              { k.Inbox().PutRun(c) }
func (k *routedCall) AnswerRun(calls []*command.Call) int { return k.Inbox().PutRun(calls...) }

// collect replies to the Commands that have been answered.
func (c *conn) collect() {
	answered := c.Inbox.Take(c.answered)
	for _, call := range answered {
		k := (*Call)(call.Caller.(*routedCall))
		if k.goesAgain() {
			continue
		}
		if k.unprepared == nil { // even if its caller has given up, which a slow command's often has
			k.NoteIfSlow(call, 0, k.began, c.Now())
		}
		if k.endService(); !k.closed {
			k.replyToCommand()
		}
		if k.closed && !k.listed {
			*k = Call{}
			spareCalls.Put(k)
		}
	}
	c.answered = reactor.Emptied(answered)
}

// settlingTime is how long an old write that is in doubt has in which to be settled.
const settlingTime = time.Second

// goesAgain submits an old write once more if it has ended Unknown, and reports whether it has. Its caller can no
// longer safely repeat it, and only its range can give the answer, or say that no copy will apply.
func (k *Call) goesAgain() bool {
	to, call := k.submitter, &k.routed
	if to == nil || k.closed || call.Status != command.Unknown || !call.Writes() || !k.conn.isOld(k.cameBy) {
		return false
	}
	k.submitter, call.Timeout = nil, settlingTime
	k.conn.Inbox.Expect(1)
	to.Submit(k.oneCall[:])
	return true
}

func (k *Call) replyToCommand() {
	if k.unprepared != nil {
		k.end(k.unprepared)
		return
	}
	reply, err := k.method.command.Reply(&k.routed)
	if err == nil {
		k.unsent, err = appendMessage(k.briefReply[:0], reply)
	}
	k.end(err)
}

type callKey struct{}

// CallOf returns the call for which a method was given ctx.
func CallOf(ctx context.Context) *Call { return ctx.Value(callKey{}).(*Call) }

func (k *Call) newContext() (ctx context.Context) {
	ctx = context.WithValue(context.Background(), callKey{}, k)
	if k.Deadline.IsZero() {
		ctx, k.cancel = context.WithCancel(ctx)
	} else {
		ctx, k.cancel = context.WithDeadline(ctx, k.Deadline)
	}
	return ctx
}

// handle is the goroutine of a call. It lets go of the request as soon as that has been decoded.
func (k *Call) handle(ctx context.Context, request *[]byte) {
	c, m := k.conn, k.method
	ctx = peer.NewContext(ctx, &peer.Peer{Addr: c.Socket.RemoteAddr()})
	ctx = auth.WithSession(metadata.NewIncomingContext(ctx, k.metadata), k.Session)
	s := &stream{call: k, request: request, ctx: ctx}
	var reply []byte
	var err error
	if m.stream != nil {
		err = m.stream.Handler(m.service, s)
	} else if message, failure := m.unary(m.service, s.ctx, s.RecvMsg, c.server.cfg.Interceptor); failure != nil {
		err = failure
	} else {
		reply, err = appendMessage(nil, message.(proto.Message))
	}
	defer c.Wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.endService(); k.closed || k.ending {
		return
	}
	if reply != nil {
		k.unsent = reply
	}
	k.end(err)
}

// stream is the grpc.ServerStream of a call's goroutine.
type stream struct {
	call    *Call
	ctx     context.Context
	request *[]byte // if the method takes just one; nil once it has
}

var errNoMetadata = errors.New("this server sends no metadata")

func (s *stream) Context() context.Context     { return s.ctx }
func (s *stream) SetHeader(metadata.MD) error  { return errNoMetadata }
func (s *stream) SendHeader(metadata.MD) error { return errNoMetadata }
func (s *stream) SetTrailer(metadata.MD)       {}

func (s *stream) RecvMsg(into any) error {
	request, err := s.nextRequest()
	if err != nil {
		return err
	}
	if err := s.call.conn.server.cfg.Unmarshal(request, into.(proto.Message)); err != nil {
		return Malformed(err)
	}
	return nil
}

// Malformed is the error for a request that cannot be decoded.
func Malformed(err error) error {
	return status.Errorf(codes.Internal, "the request is malformed: %v", err)
}

func (s *stream) nextRequest() (request []byte, _ error) {
	k := s.call
	if !k.method.takesMany() {
		if s.request == nil {
			return nil, io.EOF
		}
		request, *s.request, s.request = *s.request, nil, nil
		return request, nil
	}
	defer k.conn.Wake()
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	for {
		switch bytes := messageBytes(k.received); {
		case bytes > SmallBytes: // a stream could keep a larger claim for ever
			return nil, errTooLarge(SmallBytes - prefixBytes)
		case bytes > 0 && bytes <= len(k.received):
			request, k.received = k.received[prefixBytes:bytes], k.received[bytes:]
			k.openWindow(bytes)
			return request, nil
		case k.requestsEnded:
			return nil, io.EOF
		}
		if err := s.awaitChange(); err != nil {
			return nil, err
		}
	}
}

// SendMsg returns once the message has been framed, so a stream has one at a time.
func (s *stream) SendMsg(message any) error {
	reply, err := appendMessage(nil, message.(proto.Message))
	if err != nil {
		return err
	}
	k := s.call
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	if k.closed || k.ending || len(k.unsent) > 0 { // the last was given up on
		return errHungUp
	}
	k.unsent = reply
	k.send()
	k.conn.Wake()
	for len(k.unsent) > 0 && err == nil {
		err = s.awaitChange()
	}
	return err
}

// awaitChange needs the connection's lock, which it gives up meanwhile. It fails once the call's context has ended.
func (s *stream) awaitChange() error {
	k := s.call
	if k.changed == nil {
		k.changed = sync.NewCond(&k.conn.mu)
		context.AfterFunc(s.ctx, func() {
			k.conn.mu.Lock()
			defer k.conn.mu.Unlock()
			k.signal()
		})
	}
	if s.ctx.Err() == nil {
		k.changed.Wait()
	}
	return status.FromContextError(s.ctx.Err()).Err()
}
