package clientapi_test

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/server/auth"
	"github.com/larchkv/larch/internal/server/clientapi"
	"github.com/larchkv/larch/internal/server/slowclient"
	larchpb "github.com/larchkv/larch/proto"
)

func refuseAll(ctx context.Context, _ *tap.Info) (context.Context, error) {
	return ctx, status.Error(codes.Unauthenticated, "NOAUTH")
}

func TestAConnectionWithoutAValidTokenIsClosed(t *testing.T) {
	token, record, err := auth.Issue("till", auth.Grant{Role: auth.Write})
	check(t, err)
	var current atomic.Value
	current.Store(record)
	gate := &auth.Gate{Record: func(string) command.Record { return command.Record{Value: current.Load().(string)} }}
	admitted := make(chan struct{}, 1)
	address := setup{node: newNode(t, nil), stallTimeout: 300 * time.Millisecond, guard: func(ctx context.Context, call *tap.Info) (context.Context, error) {
		session, err := gate.Login(nil, call.Header.Get("authorization")[0])
		if err != nil {
			return refuseAll(ctx, call)
		}
		admitted <- struct{}{}
		return auth.WithSession(ctx, session), nil
	}}.listen(t)
	stranger, thief := newCaller(t, address), newCaller(t, address)
	stranger.begin(1, "none", 0)
	thief.begin(1, token, 0)
	<-admitted
	awaitClosed := func(c *caller) {
		select {
		case <-c.pongs:
		case <-time.After(20 * time.Second):
			t.Fatal("a connection without a valid token stays open")
		}
	}
	awaitClosed(stranger)
	if !thief.connected() {
		t.Fatal("a connection with a valid token was closed")
	}
	current.Store(auth.Revoked(record))
	awaitClosed(thief)
}

func TestStrangersShareAFewReads(t *testing.T) {
	const calls, mostPerSecond = 10_000, 20_000
	c, began := newCaller(t, setup{node: newNode(t, nil), guard: refuseAll}.listen(t)), time.Now()
	c.begin(calls, "none", 0)
	if c.connected() && time.Since(began) < calls*time.Second/mostPerSecond {
		t.Errorf("%d calls were refused in %v", calls, time.Since(began))
	}
}

// flood is a listener whose connections are in a channel, and each have frames without end.
type flood struct {
	net.Listener
	conns chan net.Conn
	reads atomic.Int64
}

func (f *flood) Accept() (net.Conn, error) {
	select {
	case c := <-f.conns:
		return c, nil
	default:
		return f.Listener.Accept()
	}
}

type floodingConn struct {
	net.Conn
	from    *flood
	pending []byte
}

func (c *floodingConn) Write(b []byte) (int, error) { return len(b), nil }

func (c *floodingConn) Read(b []byte) (int, error) {
	if len(c.pending) == 0 {
		c.pending = []byte{0, 0, 5, byte(http2.FramePriority), 0, 0, 0, 0, 1, 0, 0, 0, 0, 0}
	}
	n := copy(b, c.pending)
	c.pending = c.pending[n:]
	c.from.reads.Add(1)
	return n, c.SetDeadline(time.Time{}) // which fails once it is closed
}

// The test's goroutine stands for Raft's, and counts the frames that are read each time that it makes way.
func TestFewBusyConnectionsAreAheadOfRaft(t *testing.T) {
	const connections, mostFrames = 32, 512
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	f, memory := &flood{Listener: listener, conns: make(chan net.Conn, connections)}, budget.New(smallNodeBytes)
	for range connections {
		end, _ := net.Pipe()
		f.conns <- &floodingConn{end, f, append([]byte(http2.ClientPreface), 0, 0, 0, byte(http2.FrameSettings), 0, 0, 0, 0, 0)}
	}
	server := grpc.NewServer(clientapi.ServerOptions(nil)...)
	defer server.Stop()
	go server.Serve(clientapi.Meter(f, memory, slowclient.NewWatcher(memory, time.Hour)))
	eventually(t, "they are all busy", func() bool { return len(f.conns) == 0 && f.reads.Load() > connections*mostFrames })
	frames := make([]int64, 9)
	for i := range frames {
		f.reads.Store(0)
		runtime.Gosched()
		frames[i] = f.reads.Load()
	}
	if slices.Sort(frames); frames[len(frames)/2] > mostFrames {
		t.Errorf("so many frames went first: %d", frames)
	}
}

func TestAReadThatWaitedForMemoryIsJudgedAgain(t *testing.T) {
	var revoked atomic.Bool
	memory := budget.New(smallNodeBytes)
	node := newNode(t, func(c *command.Call) { answer(c, command.Result{Found: true, Value: string(make([]byte, 100_000))}) })
	api := larchpb.NewLarchClient(dial(t, setup{node: node, memory: memory, authorize: func(context.Context) (clientapi.Permit, error) {
		return func(*command.Request) (command.Status, string) {
			if revoked.Load() {
				return command.Unauthenticated, "revoked"
			}
			return command.Done, ""
		}, nil
	}}.listen(t)))
	hog, ended := memory.Replies.Ask(memory.Replies.Limit(), func() {}), make(chan error)
	go func() { _, err := api.Get(t.Context(), largeKey); ended <- err }()
	eventually(t, "it waits for memory", memory.Contended)
	revoked.Store(true)
	hog.Release()
	if err := <-ended; status.Code(err) != codes.Unauthenticated {
		t.Errorf("it ended with %v", err)
	}
}
