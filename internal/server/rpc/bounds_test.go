package rpc

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/pace"
)

// The tests of each bound go by its constant. This holds the constants to internal/server/README.md.
func TestTheBoundsOfGRPCAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"a turn has 512 frames":                   turnFrames == 512,
		"strangers have 20,000 frames a second":   time.Second/strangerInterval == 20_000,
		"a call takes 16 KiB, and a large Set 80": callBytes == 16<<10 && callBytes+windowBytes == 80<<10,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}

func TestACallThatIsResetCountsUntilItHasBeenServed(t *testing.T) {
	s := serve(t, nil)
	c := s.dial(t)
	for range maxCallsPerConnection {
		c.WriteRSTStream(c.call(echoCommand, "held"), http2.ErrCodeCancel)
	}
	c.expect(fmt.Sprint(c.call(echoCommand, "abc"), ": status 10"))
	s.nextHeld().Finish(command.Done)
	c.expectNothing()
	c.expect(fmt.Sprint(c.call(echoCommand, "abc"), ": 10 bytes"))
}

func TestAClientThatTakesNoAnswersIsReadNoFurther(t *testing.T) {
	c := serve(t, nil).dial(t)
	c.call(echoCommand, "abc")
	var pings bytes.Buffer
	for f := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		f.WritePing(false, [8]byte{})
	}
	for range 96 { // more than the sockets hold
		c.socket.SetWriteDeadline(time.Now().Add(time.Second))
		if _, err := c.socket.Write(pings.Bytes()); os.IsTimeout(err) {
			return
		}
	}
	t.Error("the answers to 96 MiB of pings were kept")
}

// manualPool has the test run each task.
type manualPool chan sched.Task

func (p manualPool) Submit(t sched.Task) { p <- t }

// takeOverTurns returns once c waits for a turn that is the test's to give.
func (s *testServer) takeOverTurns(c *rawClient) manualPool {
	tasks := make(manualPool, 1<<16)
	s.clients.Open(tasks, new(pace.Ticker))
	eventually(s.t, "the connection waits for a turn", func() bool {
		c.WritePriority(1, http2.PriorityParam{})
		return len(tasks) > 0
	})
	return tasks
}

func TestACallThatHasSpentHalfItsTimeInTheSocketIsRefused(t *testing.T) {
	s := serve(t, nil)
	c := s.dial(t)
	c.call(echoCommand, "abc")
	c.expect("1: 10 bytes", "1: status 0")
	tasks := s.takeOverTurns(c)
	c.call(echoCommand, "abc", "grpc-timeout", "250m")
	c.call(echoCommand, "abc", "grpc-timeout", "1H")
	time.Sleep(500 * time.Millisecond)
	go func() {
		for task := range tasks {
			task.Run()
		}
	}()
	c.expect("3: status 10", "5: 10 bytes", "5: status 0")
}

// flood returns a client that has filled its socket with calls that it resets, none of which has been read.
func flood(t *testing.T) (_ *testServer, c *rawClient, tasks manualPool, read *atomic.Int64) {
	read = new(atomic.Int64)
	s := serve(t, func(string, *Caller) (auth.Session, error) {
		read.Add(1)
		return auth.Session{}, nil
	})
	c = s.dial(t)
	c.call(echoCommand, "abc")
	c.expect("1: 10 bytes", "1: status 0")
	tasks = s.takeOverTurns(c)
	frames := bufio.NewWriterSize(c.socket, 1<<20)
	c.Framer = http2.NewFramer(frames, nil)
	for range 8 * turnFrames {
		c.streams++
		// These are the first call's headers, from HPACK's tables.
		block := []byte{0x83, 0xbe, 0xbf}
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*c.streams + 1, BlockFragment: block, EndHeaders: true})
		c.WriteRSTStream(2*c.streams+1, http2.ErrCodeCancel)
	}
	check(t, frames.Flush())
	read.Store(0)
	return s, c, tasks, read
}

func TestATurnTakesFewFrames(t *testing.T) {
	_, _, tasks, read := flood(t)
	for total := int64(0); total < 4*turnFrames; total = read.Load() {
		// The first of these has the connection's ordinary turn, after which it must queue with the busy ones.
		if (<-tasks).Run(); total == 0 && read.Load() > turnFrames/2 {
			t.Fatalf("%d calls were read before anything else could run", read.Load())
		}
	}
}

func TestAFloodOfResetCallsEndsWhenItsSenderHasGone(t *testing.T) {
	s, c, tasks, read := flood(t)
	c.socket.Close()
	eventually(t, "the connection is closed", func() bool {
		for len(tasks) > 0 {
			(<-tasks).Run()
		}
		return s.Connections() == 0
	})
	if n := read.Load(); n == 0 || n > 256 {
		t.Errorf("%d calls were read after the client had gone", n)
	}
}

func TestACallThatIsResetWhileItsReplyWaitsLeavesNothingBehind(t *testing.T) {
	const calls, requestBytes = 1000, 16_000
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	c := serve(t, nil).dial(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	before := liveBytes()
	for range calls {
		c.call(echoCommand, strings.Repeat("v", requestBytes))
	}
	c.expectNothing()
	c.expectNothing() // by now each reply has found its window shut
	for i := range uint32(calls) {
		c.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
	}
	c.expectNothing()
	if kept := liveBytes() - before; kept > calls*requestBytes/4 {
		t.Errorf("a connection without calls keeps %d bytes, which no budget counts", kept)
	}
}
