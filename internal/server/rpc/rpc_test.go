package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/auth"
)

// Calls are reused, and read buffers shared, so a mistake would give one caller another's reply.
func TestEachCallerGetsItsOwnReplyAmongCallsOfAllSizesAndSomeCancelled(t *testing.T) {
	conn := serve(t, nil).dialLibrary()
	var callers errgroup.Group
	for caller := range 32 {
		callers.Go(func() error {
			for i := range 100 {
				in := &text{Value: strings.Repeat(fmt.Sprintf("%2d/%-2d", caller, i), 1<<rand.N(1+rand.N(18)))}
				ctx, cancel := context.WithCancel(t.Context())
				impatient := rand.N(4) == 0
				if impatient {
					time.AfterFunc(rand.N(2*time.Millisecond), cancel)
				}
				var out text
				err := conn.Invoke(ctx, []string{echoCommand, echoUnary}[rand.N(2)], in, &out)
				if cancel(); out.Value != in.Value && !(impatient && status.Code(err) == codes.Canceled) {
					return fmt.Errorf("%.10q came back as %.10q: %v", in.Value, out.Value, err)
				}
			}
			return nil
		})
	}
	check(t, callers.Wait())
}

func TestAStreamGoesOnPastItsWindows(t *testing.T) {
	stream, err := serve(t, nil).dialLibrary().NewStream(t.Context(), &testService.Streams[0], echoStream)
	check(t, err)
	const messages = 400
	numbered := func(i int) string { return fmt.Sprintf("%1000d", i) }
	go func() {
		for i := range messages {
			stream.SendMsg(&text{Value: numbered(i)})
		}
		stream.CloseSend()
	}()
	var out text
	for i := range messages {
		if err := stream.RecvMsg(&out); err != nil || out.Value != numbered(i) {
			t.Fatalf("message %d came back as %s: %v", i, strings.TrimSpace(out.Value), err)
		}
	}
	if err := stream.RecvMsg(&out); err != io.EOF {
		t.Error("the stream ended with", err)
	}
}

func TestAnErrorKeepsItsWords(t *testing.T) {
	conn := serve(t, nil).dialLibrary()
	for _, words := range []string{" 100%25 café\r\n\x00 ", strings.Repeat("{~}", 20_000)} {
		err := conn.Invoke(t.Context(), failing, &text{Value: words}, new(text))
		if s := status.Convert(err); s.Code() != codes.NotFound || s.Message() != words {
			t.Errorf("%.30q became %.90q", words, err)
		}
	}
}

func TestARequestMayComeAByteAtATimeWithPadding(t *testing.T) {
	c := serve(t, nil).dial(t)
	block := headerBlock(echoCommand)
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, PadLength: 3})
	for i := range block {
		c.WriteContinuation(1, i == len(block)-1, block[i:i+1])
	}
	for b := range slices.Chunk(message("abc"), 1) {
		c.WriteDataPadded(1, false, b, make([]byte, 200))
	}
	c.WriteData(1, true, nil)
	c.expect("1: 10 bytes", "1: status 0")
}

func TestABadCallGetsAnErrorAndItsConnectionGoesOn(t *testing.T) {
	s, whole := serve(t, nil), message("abc")
	sending := func(data []byte) func(*rawClient) {
		return func(c *rawClient) { c.WriteData(c.begin(echoCommand), true, data) }
	}
	with := func(headers ...string) func(*rawClient) {
		return func(c *rawClient) { c.call(echoCommand, "held", headers...) }
	}
	for name, test := range map[string]struct {
		send func(*rawClient)
		want string
	}{
		"no such method":   {with(":path", "/test/None"), "status 12"},
		"not gRPC":         {with("content-type", "text/html"), "status 3"},
		"not a POST":       {with(":method", "GET"), "status 3"},
		"compression":      {with("grpc-encoding", "gzip"), "status 12"},
		"a timeout's unit": {with("grpc-timeout", "5s"), "status 13"},
		"too many headers": {
			with(slices.Repeat([]string{"a", strings.Repeat("b", 1000)}, 100)...), "FRAME_SIZE_ERROR",
		},
		"no request":        {sending(nil), "status 13"},
		"half a request":    {sending(whole[:7]), "status 13"},
		"two requests":      {sending(slices.Concat(whole, whole)), "status 13"},
		"a compressed flag": {sending(append([]byte{1}, whole[1:]...)), "status 13"},
		"a request of 4 GiB": {func(c *rawClient) {
			c.WriteData(c.begin(echoUnary), false, []byte{0, 255, 255, 255, 255})
		}, "status 8"},
		"data after the last": {func(c *rawClient) {
			c.WriteData(c.call(echoCommand, "held"), true, whole)
		}, "STREAM_CLOSED"},
		"a window too wide": {func(c *rawClient) {
			c.WriteWindowUpdate(c.begin(echoUnary), math.MaxInt32)
		}, "FLOW_CONTROL_ERROR"},
		"a late request": {func(c *rawClient) {
			stream := c.begin(echoCommand, "grpc-timeout", "1n")
			c.expectNothing()
			c.expectNothing()
			c.WriteData(stream, true, whole)
		}, "status 4"},
	} {
		t.Run(name, func(t *testing.T) {
			c := s.dial(t)
			test.send(c)
			c.expect("1: " + test.want)
			c.call(echoCommand, "abc", "grpc-timeout", "99999999H")
			c.expect("3: 10 bytes", "3: status 0")
		})
	}
}

func TestABrokenProtocolEndsTheConnection(t *testing.T) {
	s := serve(t, nil)
	for want, send := range map[string]func(*rawClient){
		"0: FRAME_SIZE_ERROR":   func(c *rawClient) { c.WriteData(1, false, make([]byte, maxFrameBytes+1)) },
		"0: FLOW_CONTROL_ERROR": func(c *rawClient) { c.WriteWindowUpdate(0, math.MaxInt32) },
		"0: COMPRESSION_ERROR": func(c *rawClient) {
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xfe}, EndHeaders: true})
		},
		"1: PROTOCOL_ERROR": func(c *rawClient) {
			c.begin(echoUnary)
			c.streams = 0
			c.begin(echoUnary)
		},
		"0: ENHANCE_YOUR_CALM": func(c *rawClient) {
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
			for range 3 {
				c.WriteContinuation(1, false, make([]byte, maxFrameBytes))
			}
		},
	} {
		c := s.dial(t)
		send(c)
		c.expect("go away after "+want, "EOF")
	}
}

func TestRepliesKeepWithinTheClientsWindows(t *testing.T) {
	c := serve(t, nil).dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 4})
	c.call(echoCommand, "abc")
	c.expect("1: 4 bytes")
	c.expectNothing()
	c.WriteWindowUpdate(1, 1)
	c.expect("1: 1 bytes")
	c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	c.expect("1: 5 bytes", "1: status 0")

	value, left := strings.Repeat("v", 16_000-8), initialWindowBytes-10
	for ; left >= 16_000; left -= 16_000 {
		stream := c.call(echoCommand, value)
		c.expect(fmt.Sprint(stream, ": 16000 bytes"), fmt.Sprint(stream, ": status 0"))
	}
	c.expect(fmt.Sprint(c.call(echoCommand, value), ": ", left, " bytes"))
	c.expectNothing()
	c.WriteWindowUpdate(0, 1<<20)
	c.expect(fmt.Sprint("11: ", 16_000-left, " bytes"), "11: status 0")
}

func TestADrainServesTheCallsThatCrossItsWarningAndNoLaterOne(t *testing.T) {
	s := serve(t, nil)
	c := s.dial(t)
	c.call(echoCommand, "abc")
	c.expect("1: 10 bytes", "1: status 0")
	var draining sync.WaitGroup
	draining.Go(func() { s.Drain(time.Hour) })
	c.expect("go away after 2147483647: NO_ERROR")
	c.call(echoCommand, "held")
	c.WritePing(true, drainPing)
	c.expect("go away after 3: NO_ERROR")
	c.call(echoCommand, "held")
	c.expectNothing()
	s.nextHeld().Finish(command.Done)
	if len(s.held) > 0 {
		t.Fatal("a call was served, though its client had been told that it would not be, and may send it again")
	}
	c.expect("3: 11 bytes", "3: status 0", "EOF")
	c.socket.Close()
	draining.Wait()
}

func TestADrainNamesTheLastCallOfAClientThatDoesNotAnswerItsWarning(t *testing.T) {
	s := serve(t, nil)
	c := s.dial(t)
	c.call(echoCommand, "abc")
	c.expect("1: 10 bytes", "1: status 0")
	s.Drain(10 * time.Millisecond)
	c.expect("go away after 2147483647: NO_ERROR", "go away after 1: NO_ERROR", "EOF")
}

func TestAnOldWriteIsStaleThoughItIsRefusedAtItsHeaders(t *testing.T) {
	s := serve(t, func(string, *Caller) (auth.Session, error) {
		time.Sleep(ticks.MinWindow) // as if the node stood still here
		return auth.Session{}, status.Error(codes.Aborted, "unsure of the token")
	})
	s.heard.Hear(s.heard.Reading().WithWindow(ticks.MinWindow))
	c := s.dial(t)
	c.call(echoCommand, "abc")
	c.expect(fmt.Sprintf("1: status %d", codes.OutOfRange))
}

func TestAnOldWriteThatIsInDoubtIsSubmittedOnceMore(t *testing.T) {
	s := serve(t, nil)
	s.heard.Hear(s.heard.Reading().WithWindow(ticks.MinWindow))
	c := s.dial(t)
	c.call(echoCommand, "held")
	call := s.nextHeld()
	call.Commands = append(call.Commands, command.Command{Op: command.Incr})
	time.Sleep(ticks.MinWindow)
	call.Finish(command.Unknown)
	s.nextHeld().Finish(command.Unknown)
	c.expect("1: 11 bytes", "1: status 0") // this server's reply does not go by the status
}

func TestAStreamThatIsRefusedByItsVettingIsNotHandled(t *testing.T) {
	refusal := status.Error(codes.Aborted, "no second node")
	s := NewServer(Config{VetStream: func(context.Context, string) error { return refusal }})
	s.RegisterService(&testService, nil)
	if err := s.methods[echoStream].stream.Handler(nil, &stream{ctx: t.Context()}); err != refusal {
		t.Errorf("the stream ends with %v", err)
	}
}

func TestACallHasTheStampOfItsHeaders(t *testing.T) {
	s := serve(t, nil)
	c := s.dial(t)
	early := c.begin(echoCommand)
	c.expectNothing()
	s.heard.Hear(s.heard.Reading().Next())
	s.gates.Follow(s.heard)
	c.WriteData(early, true, message("held"))
	c.call(echoCommand, "held")
	for _, want := range []ticks.Tick{ticks.First, s.heard.Reading().Now} {
		call := s.nextHeld()
		if call.Stamp != want {
			t.Errorf("a call from %v has the stamp %v", want, call.Stamp)
		}
		call.Finish(command.Done)
	}
}

// FuzzConnection runs frames through a whole connection, which must end, and give back its memory.
func FuzzConnection(f *testing.F) {
	for _, method := range []string{echoCommand, echoUnary, echoStream, failing} {
		var frames bytes.Buffer
		c := rawClient{Framer: http2.NewFramer(&frames, nil)}
		c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
		c.WriteWindowUpdate(c.call(method, "abc", "grpc-timeout", "9u"), 100)
		c.WriteData(c.begin(method), false, []byte{0, 0, 2, 0, 0, 1})
		c.WriteRSTStream(3, http2.ErrCodeCancel)
		c.WriteRSTStream(c.call(method, "abc"), http2.ErrCodeCancel)
		f.Add(frames.Bytes())
	}
	s := serve(f, nil)
	s.held = nil
	f.Fuzz(func(t *testing.T, frames []byte) {
		c := s.dial(t)
		go func() {
			c.socket.Write(frames)
			c.socket.CloseWrite()
		}()
		c.socket.SetReadDeadline(time.Now().Add(testTimeout))
		if _, err := io.Copy(io.Discard, c.socket); os.IsTimeout(err) {
			t.Error("the connection never ended")
		}
	})
}

// A proxy may carry many callers' streams on one connection.
func TestAStreamsErrorEndsOnlyThatStream(t *testing.T) {
	// The trailers add a field to the table of headers, and the last call refers to that.
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	path := hpack.HeaderField{Name: ":path", Value: echoCommand}
	check(t, encoder.WriteField(path))
	trailers := bytes.Clone(block.Bytes())
	block.Reset()
	for _, field := range []hpack.HeaderField{path, {Name: ":method", Value: "POST"}, {Name: "content-type", Value: contentType}} {
		check(t, encoder.WriteField(field))
	}

	for name, offend := range map[string]func(c *rawClient, stream uint32){
		"a window update of zero": func(c *rawClient, stream uint32) { c.WriteWindowUpdate(stream, 0) },
		"trailers": func(c *rawClient, stream uint32) {
			c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: trailers[:1], EndStream: true})
			c.WriteContinuation(stream, true, trailers[1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := serve(t, nil)
			c := s.dial(t)
			c.AllowIllegalWrites = true
			offender := c.begin(echoCommand)
			c.call(echoCommand, "held")
			bystander := s.nextHeld()
			offend(c, offender)
			c.expect("1: PROTOCOL_ERROR")
			offend(c, offender) // as if it had crossed the reset
			bystander.Finish(command.Done)
			c.expect("3: 11 bytes", "3: status 0")
			if name == "trailers" {
				c.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: block.Bytes(), EndHeaders: true})
				c.WriteData(5, true, message("next"))
				c.expect("5: 11 bytes", "5: status 0")
			}
			c.expectNothing()
		})
	}
}
