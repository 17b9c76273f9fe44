package clientapi_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	larchpb "github.com/larchkv/larch/proto"
)

// smallNodeBytes leaves 8 MiB for large replies, and 4 for large requests.
const smallNodeBytes = 128 << 20

var largeKey = &larchpb.KeyRequest{Key: []byte("large")}

type peak struct {
	sync.Mutex
	bytes int
}

func (p *peak) note(bytes int) {
	p.Lock()
	defer p.Unlock()
	p.bytes = max(p.bytes, bytes)
}

// largeValueNode is a small node whose every value is as large as can be.
type largeValueNode struct {
	address string
	memory  *budget.Budget

	mu   sync.Mutex
	made int // values
}

func startLargeValueNode(t *testing.T, stallTimeout time.Duration) *largeValueNode {
	w := &largeValueNode{memory: budget.New(smallNodeBytes)}
	large := command.Result{Found: true, Value: strings.Repeat("v", command.MaxValueBytes)}
	w.address = setup{memory: w.memory, stallTimeout: stallTimeout, node: newNode(t, func(c *command.Call) {
		if cmd := &c.Commands[0]; cmd.Op == command.Get && cmd.Fits(len(large.Value)) {
			if used := w.memory.Replies.Used(); used < len(large.Value) || used > w.memory.Replies.Limit() {
				t.Errorf("a value was read while %d bytes were claimed", used)
			}
			w.mu.Lock()
			w.made++
			w.mu.Unlock()
		}
		answer(c, large)
	})}.listen(t)
	return w
}

func (w *largeValueNode) values() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.made
}

func (w *largeValueNode) dial(t *testing.T) *grpc.ClientConn {
	return dial(t, w.address, grpc.WithStaticStreamWindowSize(windowBytes))
}

func askWithoutReading(ctx context.Context, t *testing.T, conn *grpc.ClientConn) grpc.ClientStream {
	call, err := conn.NewStream(ctx, &grpc.StreamDesc{}, larchpb.Larch_Get_FullMethodName)
	check(t, err)
	check(t, call.SendMsg(largeKey))
	return call
}

func get(ctx context.Context, conn *grpc.ClientConn) error {
	res, err := larchpb.NewLarchClient(conn).Get(ctx, largeKey)
	if err == nil && len(res.GetValue()) != command.MaxValueBytes {
		return fmt.Errorf("the value has %d bytes", len(res.GetValue()))
	}
	return err
}

func TestReadersAreAllServed(t *testing.T) {
	w := startLargeValueNode(t, 0)
	var calls errgroup.Group
	for range 20 {
		conn := w.dial(t)
		for range 8 {
			calls.Go(func() error { return get(t.Context(), conn) })
		}
	}
	check(t, calls.Wait())
}

func TestOneConnectionCannotTakeThePool(t *testing.T) {
	w := startLargeValueNode(t, 0)
	conn := w.dial(t)
	ctx, cancel := context.WithCancel(t.Context())
	for range 62 {
		askWithoutReading(ctx, t, conn)
	}
	_, err := larchpb.NewLarchClient(conn).Increment(t.Context(), &larchpb.IncrementRequest{Key: []byte("k")})
	check(t, err)
	check(t, get(t.Context(), w.dial(t)))
	if made := w.values(); made > 2 {
		t.Errorf("%d values were read for a client that takes none, and one that takes one", made)
	}
	cancel() // replies that are given up hold no memory
	check(t, get(t.Context(), conn))
}

// longStallTimeout does not run out in these tests, but a client that holds others up has only a sixth of it.
const longStallTimeout = 12 * time.Second

func TestThoseWhoDoNotReadMakeWay(t *testing.T) {
	w := startLargeValueNode(t, longStallTimeout)
	first := askWithoutReading(t.Context(), t, w.dial(t))
	eventually(t, "the first has its value", func() bool { return w.values() > 0 })
	for range 10 {
		askWithoutReading(t.Context(), t, w.dial(t))
	}
	eventually(t, "the pool is full", w.memory.Contended)
	last := askWithoutReading(t.Context(), t, w.dial(t))
	ctx, cancel := context.WithTimeout(t.Context(), longStallTimeout*5/6)
	defer cancel()
	check(t, get(ctx, w.dial(t)))
	if err := first.RecvMsg(new(larchpb.GetResponse)); status.Code(err) != codes.Unavailable {
		t.Errorf("the call that had stalled for longest ended with %v", err)
	}
	time.Sleep(longStallTimeout / 4) // it has its value by now, but nobody waits
	if err := last.RecvMsg(new(larchpb.GetResponse)); err != nil {
		t.Errorf("a call that had held nobody up ended with %v", err)
	}
}

// askOnAStream sends that many Gets, and reads nothing.
func askOnAStream(t *testing.T, address string, gets int) *streamer {
	s := openStream(t, address, "")
	for range gets {
		s.ask("k", command.Command{Op: command.Get})
	}
	s.send()
	check(t, s.conn.CloseWrite())
	return s
}

// readAll counts the values that a stream brings. Calls that waited too long are told to try again.
func readAll(t *testing.T, s *streamer) (values int) {
	for _, c := range s.finish() {
		if c.Status == command.Done && len(c.Results[0].Value) == command.MaxValueBytes {
			values++
		} else if !c.Status.Retryable() {
			t.Fatalf("a call ended %v", c.Status)
		}
	}
	return values
}

func TestAStreamThatIsNotReadIsNotServed(t *testing.T) {
	w := startLargeValueNode(t, 0)
	s := askOnAStream(t, w.address, 200)
	time.Sleep(500 * time.Millisecond) // a slower machine only makes this easier to pass
	if made := w.values(); made > 1 {
		t.Fatalf("%d values were read for a client that takes none", made)
	}
	if values := readAll(t, s); values == 0 || values != w.values() {
		t.Fatalf("once it read, it had %d of %d values", values, w.values())
	}
}

func TestStreamsThatAreNotReadMakeWay(t *testing.T) {
	w := startLargeValueNode(t, longStallTimeout)
	first := askOnAStream(t, w.address, 16)
	eventually(t, "the first has a value", func() bool { return w.values() > 0 })
	for range 10 {
		askOnAStream(t, w.address, 16)
	}
	eventually(t, "the pool is full", w.memory.Contended)
	last := askOnAStream(t, w.address, 16)
	if readAll(t, askOnAStream(t, w.address, 1)) != 1 {
		t.Error("a client that reads was not served")
	}
	first.awaitEnd()
	if readAll(t, last) == 0 {
		t.Error("a client that had held nobody up was not served")
	}
}
