package target

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// messagePrefixBytes precede each gRPC message: a flag and its length.
const messagePrefixBytes = 5

// Frames makes the same calls as GRPC, but frames them itself. A call costs gRPC's library several times what it costs
// a cluster, so GRPC alone could never show what a cluster holds. A connection that breaks is not made again.
type Frames struct {
	conns   []*frameConn
	running sync.WaitGroup
}

// DialFrames spreads so many connections over the nodes.
func DialFrames(addrs []string, connections int, config *tls.Config, token string) (*Frames, error) {
	t := new(Frames)
	for i := range connections {
		c, err := dialFrames(addrs[i%len(addrs)], config, token)
		if err != nil {
			t.Close()
			return nil, err
		}
		t.conns = append(t.conns, c)
		t.running.Go(c.read)
		t.running.Go(c.write)
		t.running.Go(c.expire)
	}
	return t, nil
}

// Submit implements bench.Target.
func (t *Frames) Submit(calls []*command.Call) {
	for _, call := range calls {
		if !t.conns[rand.IntN(len(t.conns))].begin(call) {
			Fail([]*command.Call{call}, command.Unavailable, "the connection has broken")
		}
	}
}

// Close ends the calls that are under way.
func (t *Frames) Close() {
	for _, c := range t.conns {
		c.socket.Close()
	}
	t.running.Wait()
}

type frameConn struct {
	socket  net.Conn
	headers []hpack.HeaderField // of every call, after its path
	due     pace.Alarm
	broken  chan struct{}

	mu      sync.Mutex
	open    map[uint32]openCall // nil once the connection has broken
	next    uint32              // stream
	framer  *http2.Framer       // writes to unsent
	encoder *hpack.Encoder      // writes to block
	unsent  bytes.Buffer
	block   bytes.Buffer
	message []byte
}

type openCall struct {
	call         *command.Call
	began        time.Time
	onHand, held int64
}

func dialFrames(addr string, config *tls.Config, token string) (*frameConn, error) {
	socket, err := net.DialTimeout("tcp", addr, replyTimeout)
	if err != nil {
		return nil, err
	}
	c := &frameConn{socket: rawconn.Wrap(socket), due: pace.NewAlarm(), broken: make(chan struct{})}
	scheme := "http"
	if config != nil {
		config, scheme = config.Clone(), "https"
		config.NextProtos = []string{http2.NextProtoTLS}
		config.ServerName, _, _ = net.SplitHostPort(addr)
		c.socket = tls.Client(c.socket, config)
	}
	c.headers = []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: scheme}, {Name: ":authority", Value: addr},
		{Name: "content-type", Value: "application/grpc"}, {Name: "user-agent", Value: "larch-bench"},
		{Name: "te", Value: "trailers"}, {Name: "grpc-timeout", Value: fmt.Sprint(bench.Deadline.Milliseconds(), "m")},
	}
	if token != "" {
		c.headers = append(c.headers, hpack.HeaderField{Name: "authorization", Value: "Bearer " + token})
	}
	c.open, c.next = map[uint32]openCall{}, 1
	c.framer, c.encoder = http2.NewFramer(&c.unsent, nil), hpack.NewEncoder(&c.block)
	c.unsent.WriteString(http2.ClientPreface)
	c.framer.WriteSettings()
	c.framer.WriteWindowUpdate(0, 2*windowBytes)
	c.due.Wake()
	return c, nil
}

// begin reports whether the connection was whole. Requests are too small, and too few, to fill any window.
func (c *frameConn) begin(call *command.Call) bool {
	method, request := requestFor(call)
	defer c.due.Wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return false
	}
	c.block.Reset()
	c.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: method})
	for _, field := range c.headers {
		c.encoder.WriteField(field)
	}
	c.message = append(c.message[:0], make([]byte, messagePrefixBytes)...)
	c.message, _ = proto.MarshalOptions{}.MarshalAppend(c.message, request) // these have nothing that could fail
	binary.BigEndian.PutUint32(c.message[1:], uint32(len(c.message)-messagePrefixBytes))
	c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.next, BlockFragment: c.block.Bytes(), EndHeaders: true})
	c.framer.WriteData(c.next, true, c.message)
	c.open[c.next] = openCall{call: call, began: time.Now()}
	c.next += 2
	return true
}

// send has a function write frames.
func (c *frameConn) send(write func(*http2.Framer) error) {
	defer c.due.Wake()
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = write(c.framer) // to a buffer
}

func (c *frameConn) write() {
	for frames := []byte(nil); ; {
		select {
		case <-c.broken:
			return
		case <-c.due:
		}
		c.mu.Lock()
		frames = append(frames[:0], c.unsent.Bytes()...)
		c.unsent.Reset()
		c.mu.Unlock()
		if _, err := c.socket.Write(frames); err != nil {
			c.socket.Close()
		}
	}
}

// expire cancels the calls that have reached their deadline.
func (c *frameConn) expire() {
	for looks := time.Tick(bench.Deadline / 8); ; {
		select {
		case <-c.broken:
			return
		case <-looks:
		}
		var overdue []uint32
		c.mu.Lock()
		for stream, open := range c.open {
			if time.Since(open.began) >= bench.Deadline {
				overdue = append(overdue, stream)
			}
		}
		c.mu.Unlock()
		for _, stream := range overdue {
			c.send(func(f *http2.Framer) error { return f.WriteRSTStream(stream, http2.ErrCodeCancel) })
			c.end(stream, codes.DeadlineExceeded, "no answer came in time")
		}
	}
}

// end finishes a stream's call, unless that has been done.
func (c *frameConn) end(stream uint32, code codes.Code, message string) {
	c.mu.Lock()
	open, found := c.open[stream]
	delete(c.open, stream)
	c.mu.Unlock()
	if found {
		conclude(open.call, &counts{OnHand: open.onHand, Held: open.held}, code, message)
	}
}

func (c *frameConn) read() {
	err := c.readFrames()
	c.mu.Lock()
	lost := c.open
	c.open = nil
	c.mu.Unlock()
	close(c.broken)
	for _, open := range lost {
		conclude(open.call, nil, codes.Unavailable, err.Error())
	}
}

func (c *frameConn) readFrames() error {
	var code int
	var message string
	decoder := hpack.NewDecoder(4<<10, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			code, _ = strconv.Atoi(field.Value)
		case "grpc-message":
			message, _ = url.PathUnescape(field.Value)
		}
	})
	in, reply, received := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, 16<<10)), new(counts), 0
	in.SetReuseFrames()
	for {
		frame, err := in.ReadFrame()
		switch f := frame.(type) {
		case *http2.HeadersFrame:
			code, message = int(codes.Unavailable), ""
			if _, err = decoder.Write(f.HeaderBlockFragment()); err == nil && f.StreamEnded() {
				c.end(f.StreamID, codes.Code(code), message)
			}
		case *http2.DataFrame:
			if received += int(f.Length); received >= windowBytes {
				received -= windowBytes
				c.send(func(f *http2.Framer) error { return f.WriteWindowUpdate(0, windowBytes) })
			}
			err = c.takeReply(f, reply)
		case *http2.RSTStreamFrame:
			c.end(f.StreamID, codes.Canceled, "the node has reset the call")
		case *http2.SettingsFrame:
			if !f.IsAck() {
				c.send((*http2.Framer).WriteSettingsAck)
			}
		case *http2.PingFrame:
			if !f.IsAck() {
				c.send(func(out *http2.Framer) error { return out.WritePing(true, f.Data) })
			}
		}
		if err != nil {
			return err
		}
	}
}

// takeReply notes a reply, which is small enough to come in one frame.
func (c *frameConn) takeReply(f *http2.DataFrame, reply *counts) error {
	err := proto.Unmarshal(f.Data()[min(messagePrefixBytes, len(f.Data())):], reply)
	c.mu.Lock()
	defer c.mu.Unlock()
	if open, found := c.open[f.StreamID]; found {
		open.onHand, open.held = reply.OnHand, reply.Held
		c.open[f.StreamID] = open
	}
	return err
}
