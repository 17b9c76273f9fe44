package clientapi_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// caller speaks HTTP/2 by hand, so that it can leave requests unfinished.
type caller struct {
	t       *testing.T
	framer  *http2.Framer
	calls   uint32
	refused atomic.Int64  // calls that have ended before their requests did
	pongs   chan struct{} // closed with the connection
}

func newCaller(t *testing.T, address string) *caller {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	c := &caller{t: t, framer: http2.NewFramer(conn, nil), pongs: make(chan struct{}, 1)}
	go func() {
		defer close(c.pongs)
		replies := http2.NewFramer(nil, conn)
		for f, err := replies.ReadFrame(); err == nil; f, err = replies.ReadFrame() {
			if _, ok := f.(*http2.RSTStreamFrame); ok {
				c.refused.Add(1)
			}
			if ping, ok := f.(*http2.PingFrame); ok && ping.IsAck() {
				c.pongs <- struct{}{}
			}
		}
	}()
	_, err = io.WriteString(conn, http2.ClientPreface)
	check(t, err)
	check(t, c.framer.WriteSettings())
	return c
}

// windowBytes is what a call may send before the node asks for more.
const windowBytes = 64 << 10

// begin sends some bytes each of that many large requests, or of as many as it can.
func (c *caller) begin(requests int, token string, bytesEach int) {
	const chunkBytes = 16 << 10
	chunk := make([]byte, chunkBytes)
	binary.BigEndian.PutUint32(chunk[1:], command.MaxValueBytes) // a little more than will come
	for range requests {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "larch"},
			{":path", larchpb.Larch_Set_FullMethodName}, {"content-type", "application/grpc"}, {"authorization", token},
		} {
			check(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		id := 2*c.calls + 1
		c.calls++
		err := c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		for sent := 0; sent < bytesEach && err == nil; sent += chunkBytes {
			err = c.framer.WriteData(id, false, chunk)
		}
		if err != nil {
			break
		}
	}
}

// connected waits until the node has read all that was sent, or has hung up.
func (c *caller) connected() bool {
	_ = c.framer.WritePing(false, [8]byte{}) // if it fails, so does the reader
	_, answered := <-c.pongs
	return answered
}

func TestRequestsThatAreNeverFinishedHoldOnlyWhatIsClaimed(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	stored := newNode(t, func(c *command.Call) { answer(c, command.Result{Found: true}) })
	address := setup{node: stored, memory: memory, stallTimeout: 3 * time.Second}.listen(t)
	var rude []*caller
	for range 8 {
		c := newCaller(t, address)
		c.begin(4, "", windowBytes)
		rude = append(rude, c)
	}
	eventually(t, "the pool is full", memory.Contended)
	if used := memory.Requests.Used(); used > memory.Requests.Limit() {
		t.Errorf("%d bytes of requests were let in", used)
	}
	large := &larchpb.SetRequest{Key: []byte("k"), Value: make([]byte, command.MaxValueBytes)}
	_, err := larchpb.NewLarchClient(dial(t, address)).Set(t.Context(), large)
	check(t, err)
	for _, c := range rude {
		eventually(t, "the others are closed", func() bool { return !c.connected() })
	}
}

// gRPC serves a call only once its client has said that no second request will follow.
func TestAWholeRequestThatIsNeverEndedGivesUpItsClaim(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	conn := dial(t, setup{node: newNode(t, nil), memory: memory, stallTimeout: time.Second}.listen(t))
	call, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, larchpb.Larch_Set_FullMethodName)
	check(t, err)
	check(t, call.SendMsg(&larchpb.SetRequest{Key: []byte("k"), Value: make([]byte, command.MaxValueBytes)}))
	eventually(t, "its request is claimed", func() bool { return memory.Requests.Used() > 0 })
	eventually(t, "the claim is given up", func() bool { return memory.Requests.Used() == 0 })
}

func TestAClientThatIgnoresItsWindowCostsNothing(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	c := newCaller(t, setup{node: newNode(t, nil), memory: memory}.listen(t))
	c.begin(100, "", command.MaxValueBytes)
	c.connected()
	if memory.Used() > memory.Limit()/4 {
		t.Errorf("%d bytes are claimed", memory.Used())
	}
}

func TestAStrangerClaimsNothing(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	address := setup{node: newNode(t, nil), memory: memory, guard: func(method string, caller *rpc.Caller) (auth.Session, error) {
		if caller.Token != "token" {
			return refuseAll(method, caller)
		}
		return auth.Session{}, nil
	}}.listen(t)
	behind, stranger := newCaller(t, address), newCaller(t, address)
	behind.begin(1, "token", windowBytes)
	eventually(t, "its request is claimed", func() bool { return memory.Requests.Used() > 0 })
	before := memory.Used()
	stranger.begin(300, "none", command.MaxValueBytes)
	stranger.connected()
	if !behind.connected() || memory.Used() != before {
		t.Fatalf("a stranger took the claims from %d bytes to %d, or had a client disconnected", before, memory.Used())
	}
}

func TestLargeRequestsWaitTheirTurn(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	var held peak
	address := setup{memory: memory, node: newNode(t, func(c *command.Call) {
		held.note(memory.Requests.Used())
		answer(c, command.Result{Found: true})
	})}.listen(t)
	large := &larchpb.SetRequest{Key: []byte("k"), Value: make([]byte, command.MaxValueBytes)}
	var calls errgroup.Group
	for range 10 {
		api := larchpb.NewLarchClient(dial(t, address))
		for range 4 {
			calls.Go(func() error { _, err := api.Set(t.Context(), large); return err })
		}
	}
	check(t, calls.Wait())
	held.Lock()
	defer held.Unlock()
	if held.bytes < command.MaxValueBytes || held.bytes > memory.Requests.Limit() {
		t.Errorf("at most %d bytes were claimed", held.bytes)
	}
}

func TestRefusedCallsLeaveNothingBehind(t *testing.T) {
	const calls, mostBytesEach = 10_000, 100
	api := larchpb.NewLarchClient(dial(t, setup{node: newNode(t, nil), guard: refuseAll, stallTimeout: time.Hour}.listen(t))) // one connection makes them all
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	before := live()
	for range calls {
		if _, err := api.Exists(ctx, largeKey); status.Code(err) != codes.Unauthenticated {
			t.Fatal(err)
		}
	}
	if each := (live() - before) / calls; each > mostBytesEach {
		t.Errorf("each left %d bytes", each)
	}
}

func TestACallEndsAtItsDeadline(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	others := memory.Replies.Ask(memory.Replies.Limit(), nil)
	defer others.Release()
	node := newNode(t, func(c *command.Call) { answer(c, command.Result{Value: string(make([]byte, 100_000))}) })
	api := larchpb.NewLarchClient(dial(t, setup{node: node, memory: memory}.listen(t)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := api.Get(ctx, largeKey); status.Code(err) != codes.DeadlineExceeded {
		t.Fatal(err)
	}
	eventually(t, "it has left the queue for memory", func() bool { return !memory.Contended() })
}
