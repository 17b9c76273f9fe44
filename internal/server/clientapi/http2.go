package clientapi

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/transport"
)

// gRPC says neither how large a request will be before it reads it, nor when a
// reply has left. So we track a connection's HTTP/2 frames as they pass, both ways.

const readBufferBytes = 8 << 10

var errNoPlace = errors.New("all places for clients are taken")

// ping is a whole frame.
var ping = append([]byte{0, 0, 8, byte(http2.FramePing), 0, 0, 0, 0, 0}, "anybody?"...)

// Creds is grpc.Creds for a server with ServerOptions. Frames can be tracked only once they are decrypted. config is nil without TLS.
func Creds(config *tls.Config) grpc.ServerOption {
	creds := trackingCreds{TransportCredentials: insecure.NewCredentials()}
	if config != nil {
		creds.config = certs.Offering(config, certs.OperatorProtocol, http2.NextProtoTLS)
		creds.tls = certs.NewServer(math.MaxInt)                        // a connection keeps its place while it waits
		creds.spareTLS = certs.NewServer(transport.DefaultLimits.Spare) // unless that is a spare one
	}
	return grpc.Creds(creds)
}

type trackingCreds struct {
	credentials.TransportCredentials
	tls, spareTLS *certs.Server
	config        *tls.Config
}

func (t trackingCreds) secure(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if t.config == nil {
		return t.TransportCredentials.ServerHandshake(raw)
	}
	server, spare := t.tls, transport.SpareOf(raw.(*conn).Conn)
	if spare != nil {
		server = t.spareTLS
	}
	secured := server.Accept(raw, t.config)
	err := secured.Handshake()
	state := secured.ConnectionState()
	if err == nil && spare != nil {
		switch holder := certs.Holder(&state); {
		case holder == certs.Admin, holder == certs.Node:
			spare.Keep()
		case state.NegotiatedProtocol != certs.OperatorProtocol: // or its first call decides; see conn.serves
			return nil, nil, errNoPlace // before its client takes the connection for a good one, and tries no other node
		}
	}
	return secured, credentials.TLSInfo{State: state}, err
}

func (t trackingCreds) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	plain, info, err := t.secure(raw)
	if err != nil {
		return nil, nil, err
	}
	c := raw.(*conn)
	c.stranger.Store(t.config != nil)
	return &trackedConn{
		Conn: plain, owner: c, buffered: bufio.NewReaderSize(plain, readBufferBytes),
		in:  frameTracker{data: c.dataIn, end: c.frameIn, left: len(http2.ClientPreface), frame: http2.FrameHeader{Type: http2.FrameSettings}},
		out: frameTracker{data: c.dataOut, end: c.frameOut},
	}, info, nil
}

// trackedConn does gRPC's buffering for it. The frame that we saw last is then the one that it is handling.
type trackedConn struct {
	net.Conn
	owner    *conn
	buffered *bufio.Reader
	in       frameTracker

	writing sync.Mutex
	out     frameTracker
	begun   bool // gRPC has written its settings, which must come first
	quiet   bool // and nothing since the last turn ended
}

func (c *trackedConn) Read(p []byte) (int, error) {
	n, err := c.buffered.Read(p)
	c.in.track(p[:n])
	decoded := n
	if c.in.frame.Type == http2.FrameData { // a stranger's is thrown away
		decoded = 0
	}
	if turnOver := c.owner.throttle(decoded); turnOver {
		c.probe()
	}
	return n, err
}

// probe follows a turn, and sees that something has been written in it. Only a write shows that a client
// has gone, for as long as there is input left, and megabytes of that may ask for no answer.
func (c *trackedConn) probe() {
	if !c.writing.TryLock() {
		return
	}
	defer c.writing.Unlock()
	if c.quiet && c.out.betweenFrames() {
		c.write(ping)
	}
	c.quiet = c.begun
}

func (c *trackedConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.out.track(p)
	c.begun, c.quiet = true, false
	return c.write(p)
}

// write closes the socket if it fails. gRPC would leave that to its reader, at the end of the input.
func (c *trackedConn) write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err != nil {
		c.owner.Conn.Close()
	}
	return n, err
}

// frameTracker reports the frames that go one way.
type frameTracker struct {
	data func(stream uint32, p []byte)
	end  func(http2.FrameHeader) // follows a frame's last byte

	header  [9]byte
	filled  int // of header
	frame   http2.FrameHeader
	left    int // of the frame's payload
	padding int // at the end of that
}

// betweenFrames reports whether another frame may come next. None may within a block of headers.
func (t *frameTracker) betweenFrames() bool {
	headers := t.frame.Type == http2.FrameHeaders || t.frame.Type == http2.FrameContinuation
	return t.left == 0 && t.filled == 0 && (!headers || t.frame.Flags.Has(http2.FlagHeadersEndHeaders))
}

func (t *frameTracker) track(p []byte) {
	for len(p) > 0 {
		if t.left == 0 {
			p = p[t.readHeader(p):]
		} else {
			p = p[t.readPayload(p):]
		}
		if t.left == 0 && t.filled == 0 {
			t.end(t.frame)
		}
	}
}

func (t *frameTracker) readPayload(p []byte) int {
	n := min(t.left, len(p))
	if data := p[:n]; t.frame.Type == http2.FrameData {
		if t.frame.Flags.Has(http2.FlagDataPadded) && t.left == int(t.frame.Length) {
			t.padding, data = int(data[0]), data[1:]
		}
		padded := max(t.padding-(t.left-n), 0)
		t.data(t.frame.StreamID, data[:max(len(data)-padded, 0)])
	}
	t.left -= n
	return n
}

func (t *frameTracker) readHeader(p []byte) int {
	n := copy(t.header[t.filled:], p)
	t.filled += n
	if t.filled == len(t.header) {
		t.frame = http2.FrameHeader{
			Length: binary.BigEndian.Uint32(t.header[:]) >> 8, Type: http2.FrameType(t.header[3]),
			Flags: http2.Flags(t.header[4]), StreamID: binary.BigEndian.Uint32(t.header[5:]) &^ (1 << 31),
		}
		t.filled, t.left, t.padding = 0, int(t.frame.Length), 0
	}
	return n
}
