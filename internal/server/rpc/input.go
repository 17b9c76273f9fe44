package rpc

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/poller"
)

const (
	// These are HTTP/2's own, unless a side asks for others.
	frameHeaderBytes, maxFrameBytes, initialWindowBytes = 9, 16 << 10, 1<<16 - 1
	// connWindowBytes bounds nothing, since the window is opened again as soon as a quarter of it has been used.
	connWindowBytes = 4 << 20

	// turnFrames are taken in before the node's other work has a turn. So many bytes of headers count as one more.
	turnFrames, headerBytesPerFrame = 512, 128
	// A stranger's turn has strangerFrames, which are ample for a call. Beyond its first, the strangers of a server
	// share one frame in each strangerInterval.
	strangerFrames, strangerInterval = 32, 50 * time.Microsecond
)

// readBuffer has room for a frame after the greater part of another. Connections borrow one for a turn.
type readBuffer [2 * (frameHeaderBytes + maxFrameBytes)]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// input is what a connection has read.
type input struct {
	unparsed []byte       // that the last turn left
	stamp    ticks.Tick   // of the bytes that were read last
	cameBy   gate.Arrival // likewise
	frame    bytes.Reader // from which the Framer gets whole frames, since it cannot wait for the rest of one
	headers  headerReader
	// windowUsed counts the bytes of data for which the connection's window has not been opened again.
	windowUsed uint32
	// probing says that the last turn made the first of two pings, which show whether the client has gone.
	probing bool

	unpaidFrames int       // that the connection has sent as a stranger, and has not waited for
	pausedUntil  time.Time // zero unless it is waiting
}

func (in *input) open() { in.headers.open() }

// isStranger reports whether the client has yet to show that it may make calls.
func (c *conn) isStranger() bool { return c.turnedAway || !c.called }

// readFrames is one turn's reading. It returns as Protocol.Read does.
func (c *conn) readFrames() error {
	if !c.in.pausedUntil.IsZero() && time.Now().Before(c.in.pausedUntil) {
		return nil
	}
	c.in.pausedUntil = time.Time{}
	if c.in.probing { // the first write only draws the reset, and it is the second that fails
		c.in.probing = false
		c.framer.WritePing(false, [8]byte{})
		return poller.ErrTurnOver
	}
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	rest, err := c.takeFrames(buffer[:], buffer[:copy(buffer[:], c.in.unparsed)])
	c.in.unparsed = append([]byte(nil), rest...)
	if err == poller.ErrTurnOver && len(c.out.frames) == 0 && !c.out.wrote {
		// Only a write shows that a client has gone while there is input left, and that may ask for no answer.
		c.in.probing = true
		c.framer.WritePing(false, [8]byte{})
	}
	return err
}

// takeFrames reads into a buffer that begins with unparsed bytes, and returns those that are unparsed in the end.
// It reads no more while a whole frame is left, so each frame has the stamp of the read that completed it.
func (c *conn) takeFrames(buffer, unparsed []byte) (rest []byte, _ error) {
	for frames := 0; c.phase < closing && len(c.out.frames) < maxOutputBytes && !c.pausesStranger(); {
		if frames >= turnFrames {
			return unparsed, poller.ErrTurnOver
		}
		size := frameHeaderBytes
		if len(unparsed) >= size {
			size += int(unparsed[0])<<16 | int(unparsed[1])<<8 | int(unparsed[2])
		}
		switch {
		case size > frameHeaderBytes+maxFrameBytes:
			c.fail(http2.ErrCodeFrameSize)
		case size <= len(unparsed):
			work := c.takeFrame(unparsed[:size])
			if unparsed, frames = unparsed[size:], frames+work; c.isStranger() {
				c.in.unpaidFrames += work
			}
		default:
			kept := copy(buffer, unparsed)
			n, err := c.Stream.Read(buffer[kept:])
			if unparsed = buffer[:kept+n]; n == 0 {
				return unparsed, err
			}
			c.in.stamp, c.in.cameBy = c.Socket.Gate.Stamp(), c.Socket.Gate.Arrival()
		}
	}
	return unparsed, nil
}

// pausesStranger reports whether the connection must now wait for the other strangers.
func (c *conn) pausesStranger() bool {
	if c.in.unpaidFrames < strangerFrames {
		return false
	}
	cost := time.Duration(c.in.unpaidFrames) * strangerInterval
	wait := c.server.strangers.Reserve(cost) + cost
	c.in.unpaidFrames, c.in.pausedUntil = 0, time.Now().Add(wait)
	time.AfterFunc(wait, c.Wake)
	return true
}

// takeFrame returns the work that a frame was, counted in plain frames.
func (c *conn) takeFrame(whole []byte) (work int) {
	c.in.frame.Reset(whole)
	frame, err := c.framer.ReadFrame()
	c.in.frame.Reset(nil)
	if err == nil {
		err = c.dispatch(frame)
	}
	// The Framer also blames the stream for malformed headers. But those go undecoded, which spoils the table of headers
	// that all streams share.
	if ofStream, ok := errors.AsType[http2.StreamError](err); ok && http2.FrameType(whole[3]) != http2.FrameHeaders {
		c.resetStream(ofStream.StreamID, ofStream.Code)
	} else if err != nil {
		c.fail(codeOf(err))
	}
	if _, isData := frame.(*http2.DataFrame); isData {
		return 1
	}
	return 1 + len(whole)/headerBytesPerFrame
}

// resetStream ends one call for its client's error, unless its stream is closed already.
func (c *conn) resetStream(stream uint32, code http2.ErrCode) {
	if k := c.calls[stream]; k != nil {
		k.reset(code)
	}
}

func codeOf(err error) http2.ErrCode {
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		return http2.ErrCode(code)
	}
	return http2.ErrCodeProtocol
}

// dispatch passes over the frames of a stream that is closed, which may have crossed our last.
func (c *conn) dispatch(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		reopens := f.StreamID <= c.in.headers.highest && !f.StreamEnded() // trailers end their stream
		if f.StreamID%2 == 0 || reopens {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		c.in.headers.stream, c.in.headers.endsStream = f.StreamID, f.StreamEnded()
		return c.takeHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.takeHeaders(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.DataFrame:
		if c.in.windowUsed += f.Length; c.in.windowUsed >= connWindowBytes/4 {
			c.framer.WriteWindowUpdate(0, c.in.windowUsed)
			c.in.windowUsed = 0
		}
		if k := c.calls[f.StreamID]; k != nil {
			k.takeData(f)
		}
	case *http2.RSTStreamFrame:
		if k := c.calls[f.StreamID]; k != nil {
			k.close()
		}
	case *http2.WindowUpdateFrame:
		return c.takeWindowUpdate(f)
	case *http2.SettingsFrame:
		return c.takeSettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			c.framer.WritePing(true, f.Data)
		} else if f.Data == drainPing {
			c.takeNoMoreCalls()
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}
