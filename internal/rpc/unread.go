package rpc

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/stats"

	"github.com/larchkv/larch/internal/frame"
)

// gRPC keeps whatever arrives for a call until it makes a whole request, and has
// no bound on that for a connection. So we count the data that it reads, take off
// each request that it hands over, and charge the rest to the connection.

// maxUnreadBytes is the most that gRPC keeps for one call.
const maxUnreadBytes = windowBytes + frame.MaxBytes

// dataCounter follows a client's HTTP/2 frames, looking only at their headers.
type dataCounter struct {
	header [9]byte
	filled int // of header
	left   int // of the present frame's payload
}

// newDataCounter takes the client's preface for the payload of a frame that is not data.
func newDataCounter() dataCounter {
	return dataCounter{header: [9]byte{3: 0xff}, left: len("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")}
}

// count returns how many of the next bytes are in DATA frames.
func (d *dataCounter) count(p []byte) (data int) {
	for len(p) > 0 {
		n := min(d.left, len(p))
		if n > 0 {
			if d.left -= n; d.header[3] == 0 {
				data += n
			}
		} else {
			n = copy(d.header[d.filled:], p)
			if d.filled += n; d.filled == len(d.header) {
				d.filled, d.left = 0, int(d.header[0])<<16|int(d.header[1])<<8|int(d.header[2])
			}
		}
		p = p[n:]
	}
	return data
}

// Creds is grpc.Creds for a server with ServerOptions. Frames can be followed only once they are decrypted.
func Creds(c credentials.TransportCredentials) grpc.ServerOption { return grpc.Creds(counting{c}) }

type counting struct {
	credentials.TransportCredentials
}

func (c counting) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	plain, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	return &countedConn{Conn: plain, account: raw.(*conn), data: newDataCounter()}, info, nil
}

type countedConn struct {
	net.Conn
	account *conn
	data    dataCounter
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if data := c.data.count(p[:n]); data > 0 {
		c.account.change(func() { c.account.unread += data })
	}
	return n, err
}

// requestMeter is told by gRPC of each call and each request.
type requestMeter struct{}

func (requestMeter) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch e := event.(type) {
	case *stats.Begin:
		c := connOf(ctx)
		c.change(func() { c.calls++ })
	case *stats.InPayload:
		c := connOf(ctx)
		c.change(func() { c.unread = max(0, c.unread-e.WireLength) })
	case *stats.End: // what the call left unread is gone, and we are not told how much that was
		c := connOf(ctx)
		c.change(func() {
			c.calls--
			c.unread = min(c.unread, c.calls*maxUnreadBytes)
		})
	}
}

func (requestMeter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (requestMeter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (requestMeter) HandleConn(context.Context, stats.ConnStats)                       {}
