package rpc

import (
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// A connection that has maxOutputBytes of frames unwritten is not read, and frames no more replies.
	maxOutputBytes = 32 << 10

	httpOK, contentType = "200", "application/grpc"
)

// buffer is an io.Writer that cannot fail. So neither can a Framer that writes valid frames to it.
type buffer []byte

func (b *buffer) Write(p []byte) (int, error) {
	*b = append(*b, p...)
	return len(p), nil
}

// output is what a connection has to write.
type output struct {
	frames  buffer // that the reactor has yet to take
	writing bool   // the socket has yet to take all of those before
	wrote   bool   // there were any, when the reactor last asked

	// The client allows window more bytes of data on the connection, and streamWindow on a stream that has had none.
	window, streamWindow int
	// waiting has the open calls whose replies found no room, in the order of their turns.
	waiting []*Call
	stuck   bool // none of them can go on until the client opens a window

	headers headerWriter
}

func (out *output) open() {
	out.window, out.streamWindow = initialWindowBytes, initialWindowBytes
	out.headers.open()
}

// replyState is what a call has yet to send.
type replyState struct {
	unsent []byte // of its latest message
	// windowChange is what the client has added to the stream's window, less the data that has been sent.
	windowChange int
	begun        bool // its headers have been framed
	waits        bool // it is in output.waiting
	ending       bool // status follows that message
	status       *status.Status
}

// appendMessage encodes a reply with its prefix, into a slice that is empty.
func appendMessage(b []byte, message proto.Message) ([]byte, error) {
	b = slices.Grow(b, prefixBytes+proto.Size(message))
	b, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(append(b, 0, 0, 0, 0, 0), message)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "the reply cannot be encoded: %v", err)
	}
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-prefixBytes))
	return b, nil
}

// statusOf returns nil for success.
func statusOf(err error) *status.Status {
	if s, ok := status.FromError(err); ok {
		return s
	}
	return status.FromContextError(err)
}

// end has an open call's status follow its replies.
func (k *Call) end(err error) {
	k.ending, k.status = true, k.conn.verdict(k.method, k.cameBy, err)
	k.send()
}

// send frames what is small enough, and leaves the rest to take turns with the other calls' replies.
func (k *Call) send() {
	out := &k.conn.out
	if k.waits {
		return
	}
	if len(out.frames) < maxOutputBytes && len(k.unsent) <= maxFrameBytes {
		k.writeFrame()
	}
	if k.hasOutput() {
		k.waits, k.listed, out.stuck = true, true, false
		out.waiting = append(out.waiting, k)
	}
}

// stopWaiting takes a closed call out of the queue, where it would keep its request after its claims have ended.
func (k *Call) stopWaiting() {
	if out := &k.conn.out; k.waits {
		place := slices.Index(out.waiting, k)
		k.waits, out.waiting = false, slices.Delete(out.waiting, place, place+1)
	}
}

func (k *Call) hasOutput() bool { return !k.closed && (len(k.unsent) > 0 || k.ending) }

func (c *conn) hasOutput() bool {
	return len(c.out.frames) > 0 || len(c.out.waiting) > 0 && !c.out.stuck
}

// writeFrame frames a part of k's message, and then its status if that is due. It reports whether the windows let it.
func (k *Call) writeFrame() (moved bool) {
	c, out := k.conn, &k.conn.out
	if len(k.unsent) > 0 {
		n := min(len(k.unsent), maxFrameBytes, out.window, out.streamWindow+k.windowChange)
		if !k.begun { // a client may open no window until it has the headers
			k.begun = true
			out.headers.response(httpOK)
			c.writeBlock(k.stream, false)
		}
		if n <= 0 {
			return false
		}
		c.framer.WriteData(k.stream, false, k.unsent[:n])
		out.window, k.windowChange, k.idleLooks = out.window-n, k.windowChange-n, 0
		if k.unsent = k.unsent[n:]; len(k.unsent) > 0 {
			return true
		}
		k.unsent = nil
		k.signal()
	}
	if k.ending {
		httpStatus := httpOK
		if k.begun {
			httpStatus = ""
		}
		c.writeStatus(k.stream, httpStatus, k.status, k.requestsEnded)
		k.close()
	}
	return true
}

// writeWaiting gives the waiting calls a frame each in turn, so that a small reply is not kept behind a large one.
func (c *conn) writeWaiting() {
	out := &c.out
	for unmoved := 0; len(out.waiting) > 0 && !out.stuck && len(out.frames) < maxOutputBytes; {
		k := out.waiting[0]
		out.waiting[0], out.waiting, k.waits = nil, out.waiting[1:], false
		if k.writeFrame() {
			unmoved = 0
		} else {
			unmoved++
		}
		if k.waits = k.hasOutput(); k.waits {
			out.waiting = append(out.waiting, k)
		}
		out.stuck = unmoved >= len(out.waiting)
	}
}

// writeStatus ends a stream. httpStatus is empty if the stream has had its headers, and s is nil for success.
func (c *conn) writeStatus(stream uint32, httpStatus string, s *status.Status, clientEnded bool) {
	if httpStatus != "" {
		c.out.headers.response(httpStatus)
	}
	c.out.headers.status(s)
	c.writeBlock(stream, true)
	if !clientEnded {
		c.framer.WriteRSTStream(stream, http2.ErrCodeNo)
	}
}

// writeBlock frames the headers that have been encoded.
func (c *conn) writeBlock(stream uint32, endsStream bool) {
	rest := c.out.headers.block
	n := min(len(rest), maxFrameBytes)
	c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: stream, BlockFragment: rest[:n], EndStream: endsStream, EndHeaders: n == len(rest),
	})
	for rest = rest[n:]; len(rest) > 0; rest = rest[n:] {
		n = min(len(rest), maxFrameBytes)
		c.framer.WriteContinuation(stream, n == len(rest), rest[:n])
	}
	c.out.headers.block = c.out.headers.block[:0]
}

func (c *conn) takeWindowUpdate(f *http2.WindowUpdateFrame) error {
	out := &c.out
	if f.StreamID == 0 {
		if out.window += int(f.Increment); out.window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if k := c.calls[f.StreamID]; k != nil {
		if k.windowChange += int(f.Increment); out.streamWindow+k.windowChange > math.MaxInt32 {
			k.reset(http2.ErrCodeFlowControl)
		}
	}
	out.stuck = false
	return nil
}

func (c *conn) takeSettings(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	for i := range f.NumSettings() {
		setting := f.Setting(i)
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingInitialWindowSize:
			c.out.streamWindow, c.out.stuck = int(setting.Val), false
		case http2.SettingHeaderTableSize:
			c.out.headers.limitTable(setting.Val)
		}
	}
	return c.framer.WriteSettingsAck()
}

// Replies implements reactor.Protocol.
func (c *conn) Replies(empty []byte) (frames []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.collect()
	c.writeWaiting()
	frames, c.out.frames = c.out.frames, empty
	c.out.writing, c.out.wrote = true, len(frames) > 0
	return frames
}

// Sent implements reactor.Protocol.
func (c *conn) Sent() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out.writing = false
}
