package clientapi_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// These tests spell out the numbers of internal/server/README.md.

func TestAConnectionHasFewCallsWithSmallHeaders(t *testing.T) {
	const most, excess = 1024, 16
	address := setup{node: newNode(t, nil)}.listen(t)
	conn, err := net.Dial("tcp", address)
	check(t, err)
	defer conn.Close()
	io.WriteString(conn, http2.ClientPreface)
	frame, err := http2.NewFramer(nil, conn).ReadFrame()
	check(t, err)
	for setting, want := range map[http2.SettingID]uint32{http2.SettingMaxConcurrentStreams: 0, http2.SettingMaxHeaderListSize: 16 << 10} {
		if got, _ := frame.(*http2.SettingsFrame).Value(setting); got != want {
			t.Errorf("%v is %d", setting, got)
		}
	}

	// These calls send no request, so none ends. A client that was holding some back would never return from opening them.
	shared, refused := dial(t, address), atomic.Int64{}
	for range most + excess {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		call, err := shared.NewStream(ctx, &grpc.StreamDesc{}, larchpb.Larch_Exists_FullMethodName)
		check(t, err)
		go func() {
			if status.Code(call.RecvMsg(&larchpb.FoundResponse{})) == codes.Aborted {
				refused.Add(1)
			}
		}()
	}
	eventually(t, "just the excess is refused", func() bool { return refused.Load() == excess })
}

func TestAStreamsHelloAndMessagesAreBounded(t *testing.T) {
	address := setup{node: newNode(t, nil), stallTimeout: time.Hour}.listen(t)
	if s := openStream(t, address, strings.Repeat("t", 4<<10-3)); s.welcome.Status != command.Done {
		t.Errorf("a hello of 4 KiB is answered %+v", s.welcome)
	}
	conn, err := net.Dial("tcp", address)
	check(t, err)
	defer conn.Close()
	conn.Write(stream.Hello{Token: strings.Repeat("t", 4<<10)}.Append([]byte(stream.Magic)))
	if welcome, err := stream.NewReader(conn).Welcome(); err == nil {
		t.Errorf("a larger one is answered %+v", welcome)
	}

	s := openStream(t, address, "")
	_, err = s.conn.Write(binary.LittleEndian.AppendUint32(nil, 13<<18+1<<10))
	check(t, err)
	s.awaitEnd()
}

func TestCallsBeyondTheirShareAreRefused(t *testing.T) {
	const calls = 128
	memory, kept := budget.New(16<<20), make(chan *command.Call, calls)
	api := larchpb.NewLarchClient(dial(t, setup{node: newNode(t, func(c *command.Call) { kept <- c }), memory: memory}.listen(t)))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var refused atomic.Int64
	for range calls {
		go func() {
			if _, err := api.Exists(ctx, largeKey); status.Code(err) == codes.Aborted {
				refused.Add(1)
			}
		}()
	}
	eventually(t, "each is served or refused", func() bool { return len(kept)+int(refused.Load()) >= calls })
	if share := 16 << 20 / 16; len(kept) < 2 || len(kept) > 2+share/(16<<10) {
		t.Errorf("%d calls were let in", len(kept))
	}
}

// Each sends a whole window unasked, and then waits for the memory of the rest.
func TestALargeSetTakesFiveTimesTheShareOfACall(t *testing.T) {
	const calls, share = 128, 16 << 20 / 16
	memory := budget.New(16 << 20)
	c := newCaller(t, setup{node: newNode(t, nil), memory: memory}.listen(t))
	c.begin(calls, "", windowBytes)
	if !c.connected() {
		t.Fatal("the connection was closed")
	}
	if kept := calls - c.refused.Load(); kept < 2 || kept > 2+share/(80<<10) {
		t.Errorf("%d calls were let in", kept)
	}
}

func TestScansWithTheLongestBoundsDoNotBreakAFullConnection(t *testing.T) {
	const calls = 128
	kept, failures := make(chan *command.Call, 4*calls), make(chan error, calls)
	api := larchpb.NewLarchClient(dial(t, setup{node: newNode(t, func(c *command.Call) { kept <- c }), memory: budget.New(16 << 20)}.listen(t)))
	for range calls {
		go func() {
			_, err := api.Scan(t.Context(), &larchpb.ScanRequest{Start: []byte(strings.Repeat("a", 1<<10)), End: []byte(strings.Repeat("b", 1<<10))})
			failures <- err
		}()
	}
	for range calls / 4 {
		if err := <-failures; status.Code(err) != codes.Aborted {
			t.Fatal(err)
		}
	}
}

func TestReadsOfARangeThatIsDownHoldNoMemory(t *testing.T) {
	const waiting = 40
	var down atomic.Bool
	down.Store(true)
	value := command.Result{Found: true, Value: strings.Repeat("v", 100_000)}
	node := newNode(t, func(c *command.Call) {
		switch {
		case c.Key == "down" && down.Load():
			c.Finish(command.Unavailable)
		case c.Commands[0].Op == command.Get && c.Commands[0].Fits(len(value.Value)):
			answer(c, value)
		case c.Commands[0].Op == command.Get:
			answer(c, command.Result{More: true, N: int64(len(value.Value))})
		default:
			answer(c, command.Result{})
		}
	})
	var begun atomic.Int64
	api := larchpb.NewLarchClient(dial(t, setup{node: node, memory: budget.New(smallNodeBytes), guard: func(string, *rpc.Caller) (auth.Session, error) {
		begun.Add(1)
		return auth.Session{}, nil
	}}.listen(t)))
	ended := make(chan error, waiting)
	for range waiting {
		go func() { _, err := api.Get(t.Context(), &larchpb.KeyRequest{Key: []byte("down")}); ended <- err }()
	}
	eventually(t, "they have all come", func() bool { return begun.Load() == waiting })
	_, err := api.Get(t.Context(), &larchpb.KeyRequest{Key: []byte("up")})
	if check(t, err); len(ended) > 0 {
		t.Fatal("a read of a healthy range waited until others had been given up")
	}
	down.Store(false)
	for range waiting {
		check(t, <-ended)
	}
}

func TestOnlyAConnectionThatNeverCallsIsEndedForBeingIdle(t *testing.T) {
	const timeout = time.Second
	address := setup{stallTimeout: timeout}.listen(t)
	caller, silent := dial(t, address), dial(t, address)
	eventually(t, "a call is answered", func() bool {
		_, err := larchpb.NewLarchClient(caller).Topology(t.Context(), &larchpb.TopologyRequest{})
		return status.Code(err) == codes.Aborted
	})
	silent.Connect()
	time.Sleep(3 * timeout) // more than slowclient.MaxIdleLooks
	eventually(t, "the silent one is closed", func() bool { return silent.GetState() == connectivity.Idle })
	if state := caller.GetState(); state != connectivity.Ready {
		t.Errorf("the one that has called is %v", state)
	}
}

// overlongKey sends one beside some other calls, to a node that had so many bytes left for calls.
func overlongKey(t *testing.T, beside, leftBytes int) error {
	memory, begun := budget.New(budget.AmpleBytes), make(chan *command.Call, 8)
	others := memory.Calls.Open(0)
	others.Force(budget.AmpleBytes/16 - leftBytes)
	defer others.Close()
	api := larchpb.NewLarchClient(dial(t, setup{node: newNode(t, func(c *command.Call) { begun <- c }), memory: memory}.listen(t)))
	for range beside {
		go api.StockGet(t.Context(), &larchpb.KeyRequest{Key: []byte("k")})
		defer answer(<-begun, command.Result{})
	}
	_, err := api.StockGet(t.Context(), &larchpb.KeyRequest{Key: make([]byte, 3000)})
	return err
}

func TestAnOverlongKeyNeedsNoWholeWindowToGetItsError(t *testing.T) {
	if err := overlongKey(t, 2, 128<<10); status.Code(err) != codes.InvalidArgument {
		t.Errorf("it got %v", err)
	}
}

func TestAnOverlongKeyGetsAnErrorThoughCallsHaveNoMemoryLeft(t *testing.T) {
	if err := overlongKey(t, 1, 0); status.Code(err) != codes.Aborted {
		t.Errorf("it got %v", err)
	}
}

func TestOneUnfinishedCallEndsABusyConnection(t *testing.T) {
	const timeout = 600 * time.Millisecond
	node := newNode(t, func(c *command.Call) { answer(c, command.Result{}) })
	conn := dial(t, setup{node: node, stallTimeout: timeout}.listen(t))
	began := time.Now()
	call, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, larchpb.Larch_Set_FullMethodName)
	check(t, err)
	large := &larchpb.SetRequest{Key: []byte("k"), Value: make([]byte, 100_000)}
	check(t, call.SendMsg(large))
	var ended atomic.Bool
	go func() {
		call.RecvMsg(&larchpb.SetResponse{})
		ended.Store(true)
	}()
	eventually(t, "it is closed", func() bool {
		larchpb.NewLarchClient(conn).Set(t.Context(), large)
		return ended.Load()
	})
	if took := time.Since(began); took < timeout {
		t.Errorf("it was closed after %v", took)
	}
}
