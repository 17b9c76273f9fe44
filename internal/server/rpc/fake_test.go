package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

// testTimeout is how long a test waits for what should take milliseconds.
const testTimeout = 20 * time.Second

// Each of the test service's methods takes text, and all but failing echo it.
const echoCommand, echoUnary, echoStream, failing = "/test/Command", "/test/Unary", "/test/Stream", "/test/Fail"

type text = wrapperspb.StringValue

var testService = grpc.ServiceDesc{
	ServiceName: "test",
	Methods: []grpc.MethodDesc{
		{MethodName: "Unary", Handler: unary(func(in *text) error { return nil })},
		{MethodName: "Fail", Handler: unary(func(in *text) error { return status.Error(codes.NotFound, in.Value) })},
	},
	Streams: []grpc.StreamDesc{{StreamName: "Stream", ClientStreams: true, ServerStreams: true,
		Handler: func(_ any, s grpc.ServerStream) (err error) {
			for in := new(text); err == nil; {
				if err = s.RecvMsg(in); err == io.EOF {
					return nil
				} else if err == nil {
					err = s.SendMsg(in)
				}
			}
			return err
		}}},
}

func unary(judge func(*text) error) grpc.MethodHandler {
	return func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		in := new(text)
		if err := decode(in); err != nil {
			return nil, err
		}
		return in, judge(in)
	}
}

// testServer is also its own Command, and the Submitter of that.
type testServer struct {
	*Server
	t       testing.TB
	address string
	clients *reactor.Reactor
	gates   *gate.Listener
	heard   *ticks.Heard
	held    chan *command.Call // those whose text is "held", for the test to finish
}

func (s *testServer) Prepare(k *Call, request []byte, c *command.Call) (command.Submitter, error) {
	var in text
	err := proto.Unmarshal(request, &in)
	c.Key, c.Stamp = in.Value, k.Stamp
	return s, err
}

func (s *testServer) Writes() bool { return true }

func (s *testServer) Reply(c *command.Call) (proto.Message, error) { return &text{Value: c.Key}, nil }

func (s *testServer) Submit(calls []*command.Call) {
	for _, c := range calls {
		if c.Key == "held" && s.held != nil {
			s.held <- c
		} else {
			c.Finish(command.Done)
		}
	}
}

func (s *testServer) nextHeld() *command.Call {
	s.t.Helper()
	eventually(s.t, "a call is submitted", func() bool { return len(s.held) > 0 })
	return <-s.held
}

// serve checks in the end that all memory has been given back.
func serve(t testing.TB, guard Guard) *testServer {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	memory, rt := budget.New(budget.AmpleBytes), sched.NewSystem()
	s := &testServer{t: t, address: l.Addr().String(), held: make(chan *command.Call, 4*maxCallsPerConnection)}
	s.Server = NewServer(Config{
		Guard: guard, Budget: memory, NoMemory: status.Error(codes.Aborted, "no memory"),
		Overloaded: status.Error(codes.Aborted, "overloaded"), Stale: status.Error(codes.OutOfRange, "stale"),
		MaxRequestBytes: 4 << 20, Unmarshal: proto.Unmarshal, OperatorPrefix: "/admin",
		Rank: func(method string) command.Rank {
			if method == echoCommand {
				return command.Ordinary
			}
			return command.Ending
		},
	})
	s.RegisterService(&testService, nil)
	s.RegisterCommand(echoCommand, s)
	s.gates, s.heard = gate.Listen(l), ticks.NewHeard(ticks.Founding(ticks.DefaultWindow))
	s.gates.Follow(s.heard)
	s.clients = reactor.New(slowclient.NewWatcher(memory, time.Hour))
	s.clients.Open(rt.MainPool("main", 2), new(pace.Ticker))
	var serving sync.WaitGroup
	serving.Go(func() { s.clients.Serve(s.gates, s.Accept) })
	t.Cleanup(func() {
		s.gates.Close()
		serving.Wait()
		s.clients.Close()
		rt.Stop()
		for len(s.held) > 0 {
			(<-s.held).Finish(command.Done)
		}
		eventually(t, "all memory is given back", func() bool { return memory.Used()+memory.Waiting() == 0 })
	})
	return s
}

func (s *testServer) dialLibrary() *grpc.ClientConn {
	conn, err := grpc.NewClient(s.address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

// rawClient speaks HTTP/2 by hand.
type rawClient struct {
	*http2.Framer
	t       testing.TB
	socket  *net.TCPConn
	streams uint32
}

func (s *testServer) dial(t testing.TB, settings ...http2.Setting) *rawClient {
	socket, err := net.Dial("tcp", s.address)
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	c := &rawClient{Framer: http2.NewFramer(socket, socket), t: t, socket: socket.(*net.TCPConn)}
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	io.WriteString(socket, http2.ClientPreface)
	check(t, c.WriteSettings(settings...))
	return c
}

// headerBlock encodes a call's headers, after some names and values that take precedence.
func headerBlock(method string, first ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for f := append(first, ":method", "POST", ":path", method, "content-type", contentType); len(f) > 0; f = f[2:] {
		encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	return block.Bytes()
}

func (c *rawClient) begin(method string, headers ...string) (stream uint32) {
	stream, c.streams = 2*c.streams+1, c.streams+1
	block := headerBlock(method, headers...)
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block, EndHeaders: true})
	return stream
}

func message(value string) []byte {
	b, _ := appendMessage(nil, &text{Value: value})
	return b
}

func (c *rawClient) call(method, value string, headers ...string) (stream uint32) {
	stream = c.begin(method, headers...)
	c.WriteData(stream, true, message(value))
	return stream
}

// next describes the next frame that is not mere upkeep.
func (c *rawClient) next() string {
	for {
		c.socket.SetReadDeadline(time.Now().Add(testTimeout))
		frame, err := c.ReadFrame()
		switch f := frame.(type) {
		case nil:
			return err.Error()
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				if field.Name == "grpc-status" {
					return fmt.Sprint(f.StreamID, ": status ", field.Value)
				}
			}
		case *http2.DataFrame:
			return fmt.Sprint(f.StreamID, ": ", len(f.Data()), " bytes")
		case *http2.RSTStreamFrame:
			if f.ErrCode != http2.ErrCodeNo {
				return fmt.Sprint(f.StreamID, ": ", f.ErrCode)
			}
		case *http2.GoAwayFrame:
			return fmt.Sprint("go away after ", f.LastStreamID, ": ", f.ErrCode)
		case *http2.PingFrame:
			if f.IsAck() {
				return "pong"
			}
		}
	}
}

func (c *rawClient) expect(frames ...string) {
	c.t.Helper()
	for _, want := range frames {
		if got := c.next(); got != want {
			c.t.Fatalf("got %q, want %q", got, want)
		}
	}
}

// expectNothing returns once the server has read all that was sent.
func (c *rawClient) expectNothing() {
	c.t.Helper()
	c.WritePing(false, [8]byte{})
	c.expect("pong")
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for began := time.Now(); !ok(); time.Sleep(time.Millisecond) {
		if time.Since(began) > testTimeout {
			t.Fatal("gave up waiting until", what)
		}
	}
}
