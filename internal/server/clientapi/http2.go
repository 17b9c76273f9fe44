package clientapi

import (
	"bufio"
	"encoding/binary"
	"net"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// gRPC says neither how large a request will be before it reads it, nor when a
// reply has left. So we follow a connection's HTTP/2 frames as they pass, both ways.

const readBufferBytes = 8 << 10

// Creds is grpc.Creds for a server with ServerOptions. Frames can be followed only once they are decrypted.
func Creds(c credentials.TransportCredentials) grpc.ServerOption { return grpc.Creds(following{c}) }

type following struct {
	credentials.TransportCredentials
}

func (f following) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	plain, info, err := f.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	c := raw.(*conn)
	return &followedConn{
		Conn: plain, buffered: bufio.NewReaderSize(plain, readBufferBytes),
		in:  follower{data: c.dataIn, end: c.frameIn, left: len(http2.ClientPreface), frame: http2.FrameHeader{Type: http2.FrameSettings}},
		out: follower{data: c.dataOut, end: c.frameOut},
	}, info, nil
}

// followedConn does gRPC's buffering for it. The frame that we saw last is then the one that it is handling.
type followedConn struct {
	net.Conn
	buffered *bufio.Reader
	in, out  follower
}

func (c *followedConn) Read(p []byte) (int, error) {
	n, err := c.buffered.Read(p)
	c.in.follow(p[:n])
	return n, err
}

func (c *followedConn) Write(p []byte) (int, error) {
	c.out.follow(p)
	return c.Conn.Write(p)
}

// follower reports the frames that go one way.
type follower struct {
	data func(stream uint32, p []byte)
	end  func(http2.FrameHeader) // follows a frame's last byte

	header  [9]byte
	filled  int // of header
	frame   http2.FrameHeader
	left    int // of the frame's payload
	padding int // at the end of that
}

func (f *follower) follow(p []byte) {
	for len(p) > 0 {
		if f.left == 0 {
			p = p[f.readHeader(p):]
		} else {
			p = p[f.readPayload(p):]
		}
		if f.left == 0 && f.filled == 0 {
			f.end(f.frame)
		}
	}
}

func (f *follower) readPayload(p []byte) int {
	n := min(f.left, len(p))
	if data := p[:n]; f.frame.Type == http2.FrameData {
		if f.frame.Flags.Has(http2.FlagDataPadded) && f.left == int(f.frame.Length) {
			f.padding, data = int(data[0]), data[1:]
		}
		padded := max(f.padding-(f.left-n), 0)
		f.data(f.frame.StreamID, data[:max(len(data)-padded, 0)])
	}
	f.left -= n
	return n
}

func (f *follower) readHeader(p []byte) int {
	n := copy(f.header[f.filled:], p)
	f.filled += n
	if f.filled == len(f.header) {
		f.frame = http2.FrameHeader{
			Length: binary.BigEndian.Uint32(f.header[:]) >> 8, Type: http2.FrameType(f.header[3]),
			Flags: http2.Flags(f.header[4]), StreamID: binary.BigEndian.Uint32(f.header[5:]) &^ (1 << 31),
		}
		f.filled, f.left, f.padding = 0, int(f.frame.Length), 0
	}
	return n
}
