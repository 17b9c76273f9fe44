package client_test

import (
	"context"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
)

func TestALeaderThatIsUnsureOfItsTokensIsReachedThroughAFollower(t *testing.T) {
	t.Parallel()
	f := newFake(t, func(node keyspace.NodeID, c *command.Call) {
		if node == 1 || c.Forward {
			answer(c, command.Result{})
		} else {
			c.Leader = 1
			c.Finish(command.Redirect)
		}
	})
	c := f.dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, unsure := range []uint32{0, 1} {
		f.unsure.Store(unsure)
		_, err := c.Exists(ctx, "k")
		check(t, err)
	}
}

// linkClock goes by the bytes that narrow links have carried, and otherwise only creeps. By it they keep their rate,
// and nodes answer promptly, however busy the machine is.
type linkClock struct {
	*sched.System
	bytes atomic.Int64
}

func (c *linkClock) Now() time.Duration {
	return time.Duration(c.bytes.Load())*5*time.Microsecond + c.System.Now()/50
}

// narrow returns an address that leads to another at 200 KB a second, each way.
func narrow(t *testing.T, address string, carried *atomic.Int64) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { l.Close() })
	trickle := func(to, from net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 4<<10); ; time.Sleep(20 * time.Millisecond) {
			n, err := from.Read(buffer)
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
			carried.Add(int64(n))
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			go trickle(near, far)
			go trickle(far, near)
		}
	}()
	return l.Addr().String()
}

// The ranges fill a page of the topology, which takes over two seconds.
func TestDialCrossesANarrowLinkToALargeCluster(t *testing.T) {
	t.Parallel()
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) { answer(c, command.Result{}) })
	f.publishRanges(250, 1000)
	c, err := client.Dial(t.Context(), []string{narrow(t, f.addrs[0], new(atomic.Int64))}, client.WithToken(fakeToken), client.WithTimeout(30*time.Second))
	check(t, err)
	defer c.Close()
	if c.IDWindow() == 0 {
		t.Error("it has not heard the time")
	}
}

// The value takes five seconds, which is longer than a silent stream is kept, or a copy awaited.
func TestALargeValueCrossesANarrowLinkOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket has moved")
	}
	t.Parallel()
	var copies atomic.Int64
	value := strings.Repeat("v", command.MaxValueBytes)
	f := newFake(t, func(_ keyspace.NodeID, c *command.Call) {
		switch get := &c.Commands[0]; {
		case get.Op != command.Get:
			answer(c, command.Result{})
		case get.Fits(len(value)):
			copies.Add(1)
			answer(c, command.Result{Found: true, Value: value})
		default:
			answer(c, command.Result{More: true, N: int64(len(value))})
		}
	})
	clock := &linkClock{System: sched.NewSystem()}
	defer clock.Stop()
	c, err := client.Dial(t.Context(), f.addrs[:1], client.WithToken(fakeToken), client.WithTimeout(30*time.Second), client.WithRouterRuntime(clock))
	check(t, err)
	defer c.Close()
	addresses := map[keyspace.NodeID]string{}
	for i, address := range f.addrs {
		addresses[keyspace.NodeID(i+1)] = narrow(t, address, &clock.bytes)
	}
	client.Readdress(c, addresses)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(5*time.Minute, cancel).Stop() // the clock of a dead link only creeps
	_, _, err = c.Get(ctx, "k")
	if check(t, err); copies.Load() != 1 {
		t.Errorf("the value was sent %d times", copies.Load())
	}
}
