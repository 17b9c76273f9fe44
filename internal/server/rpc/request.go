package rpc

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// windowBytes is what a client may send on a call unasked. It is asked for the rest of a larger request once
	// that has been claimed.
	windowBytes = 64 << 10
	// prefixBytes precede each message: a flag that it is compressed, and its length.
	prefixBytes = 5
)

var errNotOneRequest = status.Error(codes.Internal, "this call takes one whole request, which is not compressed")

// requestState is what has come of a call's requests.
type requestState struct {
	received      []byte // and not yet taken; a request that comes in one frame is never kept here
	claimedBytes  int    // of the call's, for that
	receiveWindow int    // what the client may still send
	requestsEnded bool

	large        *Reservation // nil unless the request is larger than the window
	awaitsMemory bool         // that has yet to be granted
}

// messageBytes returns the size, prefix included, of the message with which b begins, or zero if that has yet to come.
func messageBytes(b []byte) int {
	if len(b) < prefixBytes {
		return 0
	}
	return prefixBytes + int(min(binary.BigEndian.Uint32(b[1:]), 1<<30))
}

// awaitsClient reports whether a request is unfinished, and its client is free to send the rest.
func (k *Call) awaitsClient() bool {
	if k.requestsEnded || k.awaitsMemory {
		return false
	}
	return !k.method.takesMany() || len(k.received) > 0
}

// overdueUnserved reports whether a call's deadline has passed before its request has come, when nothing else watches it.
func (k *Call) overdueUnserved() bool {
	unserved := !k.requestsEnded && !k.serving && !k.ending
	return unserved && !k.Deadline.IsZero() && time.Now().After(k.Deadline)
}

func (k *Call) takeData(f *http2.DataFrame) {
	data, ends := f.Data(), f.StreamEnded()
	if k.requestsEnded {
		k.reset(http2.ErrCodeStreamClosed)
		return
	}
	if k.receiveWindow, k.idleLooks = k.receiveWindow-int(f.Length), 0; k.receiveWindow < 0 {
		k.reset(http2.ErrCodeFlowControl)
		return
	}
	if k.ending { // it has its status, and only replies are left
		return
	}
	k.requestsEnded = ends
	k.openWindow(int(f.Length) - len(data)) // padding
	var err error
	if inOneFrame := ends && k.received == nil && k.method.command != nil; inOneFrame {
		err = k.claimRequest(len(data))
	} else {
		err = k.keepData(data)
		data = k.received
	}
	if err != nil {
		k.end(err)
	} else if ends {
		k.endRequests(data)
	}
}

func (k *Call) openWindow(bytes int) {
	if bytes > 0 && !k.requestsEnded {
		k.receiveWindow += bytes
		k.conn.framer.WriteWindowUpdate(k.stream, uint32(bytes))
	}
}

// claimRequest makes sure that the account covers so many bytes of requests, which are within the window.
func (k *Call) claimRequest(bytes int) error {
	more := bytes - k.claimedBytes
	if bytes <= SmallBytes || more <= 0 {
		return nil
	}
	if !k.conn.claim(more, k.conn.counted == 1) {
		return k.conn.server.cfg.NoMemory
	}
	k.bytes, k.claimedBytes = k.bytes+more, bytes
	return nil
}

// keepData adds to k.received, or says why the call is refused.
func (k *Call) keepData(data []byte) error {
	if k.method.takesMany() { // the window bounds them
		k.received = append(k.received, data...)
		k.signal()
		return k.claimRequest(cap(k.received))
	}
	if lacking := prefixBytes - len(k.received); lacking > 0 {
		n := min(lacking, len(data))
		if k.received, data = append(k.received, data[:n]...), data[n:]; n < lacking {
			return nil
		}
		if err := k.expect(messageBytes(k.received)); err != nil {
			return err
		}
	}
	if len(k.received)+len(data) > messageBytes(k.received) {
		return errNotOneRequest
	}
	k.received = append(k.received, data...)
	return nil
}

// expect makes room for the call's one request, whose prefix has come.
func (k *Call) expect(bytes int) error {
	c := k.conn
	if most := c.server.cfg.MaxRequestBytes; bytes-prefixBytes > most {
		return cmp.Or(c.server.cfg.TooLarge, errTooLarge(most))
	}
	if err := k.claimRequest(min(bytes, windowBytes)); err != nil {
		return err
	}
	if bytes > windowBytes {
		k.large, k.awaitsMemory, k.listed = &Reservation{own: c.requests.own.Ask(bytes, c.Wake)}, true, true
		if k.claimLarge(); !k.awaitsMemory {
			return nil
		}
		c.unclaimed = append(c.unclaimed, k)
	}
	k.makeRoom(min(bytes, windowBytes))
	return nil
}

func errTooLarge(mostBytes int) error {
	return status.Errorf(codes.ResourceExhausted, "a request may be at most %d bytes long", mostBytes)
}

func (k *Call) makeRoom(bytes int) { k.received = append(make([]byte, 0, bytes), k.received...) }

// claimLargeRequests asks for the rest of those whose memory has come.
func (c *conn) claimLargeRequests() {
	c.unclaimed = slices.DeleteFunc(c.unclaimed, func(k *Call) bool {
		if !k.closed {
			k.claimLarge()
		}
		return k.closed || !k.awaitsMemory
	})
}

// claimLarge waits its turn in the connection's quota, and then in the node's pool.
func (k *Call) claimLarge() {
	r, bytes := k.large, messageBytes(k.received)
	if r.pooled == nil && r.own.Granted() {
		r.pooled = k.conn.requests.pool.Ask(bytes, k.conn.Wake)
	}
	if r.pooled != nil && r.pooled.Granted() {
		k.awaitsMemory = false
		k.makeRoom(bytes)
		k.openWindow(bytes)
	}
}

// endRequests takes all that the client has sent on a call, unless the call's goroutine does that.
func (k *Call) endRequests(data []byte) {
	k.requestsEnded = true
	switch {
	case k.method.takesMany():
		k.signal()
	case len(data) < prefixBytes || len(data) != messageBytes(data) || data[0] != 0:
		k.end(errNotOneRequest)
	default:
		k.received = nil
		k.serve(data[prefixBytes:])
	}
}
