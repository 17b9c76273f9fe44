package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/auth"
	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/call"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/nonblock"
	"github.com/larchkv/larch/internal/poller"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/stall"
	"github.com/larchkv/larch/internal/stream"
)

// unsentBytes is what a stream's socket may hold for a client that does not read. No budget counts that memory.
const unsentBytes = 128 << 10

// Streams serves the Go client; see package stream.
type Streams struct {
	// Node returns nil until the node has joined a cluster.
	Node func() *Node
	// TLS is nil if streams are in the clear.
	TLS *tls.Config
	// Authorize finds out who opens a stream, and fails if it is nobody known. If it is nil, anyone may do anything.
	Authorize func(state *tls.ConnectionState, token string) (Permit, error)
	Budget    *budget.Budget
	Stalls    *stall.Watcher
}

// Serve accepts streams until l is closed, and then ends them all.
func (s Streams) Serve(l net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	// Streams are read at the beginning of a round. None is watched before the node is a member.
	sockets := poller.New(func(w sched.Waker) { s.Node().Beat.Next(w) })
	defer sockets.Close()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	for {
		socket, err := l.Accept()
		if err != nil {
			return
		}
		running.Go(func() { s.serve(ctx, poller.NewConn(socket), sockets) })
	}
}

// serve greets a client, and returns when its stream has broken, or it has stopped asking and has all its answers.
func (s Streams) serve(ctx context.Context, socket *poller.Conn, sockets *poller.Poller) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer socket.Close()
	context.AfterFunc(ctx, func() { socket.Conn.Close() }) // in case it is still being greeted

	st := &session{conn: socket, hangUp: hangUp, requests: &s.Budget.Requests, account: s.Budget.Spare.Open(0)}
	v, ok := s.greet(st)
	if !ok {
		return
	}
	pool := &s.Budget.Replies
	st.serial = sched.NewSerial(v.Workers, st.turn)
	st.watched = stall.Conn{Socket: socket, Debt: st.debt, Close: hangUp}
	st.server = call.NewServer(call.ServerConfig{
		Runtime: v.Runtime, Desk: v.Desk, Beat: v.Beat, Host: v.Host, Locate: v.Router.Locate, Permit: v.judge,
		Pool: pool, PoolBytes: pool.Limit() / poolShare, Wake: st.serial,
	})
	defer st.close()
	nonblock.LimitUnsent(socket, unsentBytes)
	if sockets.Watch(socket, st.serial) != nil {
		return
	}
	defer s.Stalls.Watch(&st.watched)()
	v.Beat.Enter()
	defer v.Beat.Leave()
	st.serial.Wake()
	<-ctx.Done()
}

// greet gives a session its reader and writer, and reports whether its client is welcome.
func (s Streams) greet(st *session) (_ visit, ok bool) {
	st.conn.SetDeadline(time.Now().Add(handshakeTimeout))
	defer st.conn.SetDeadline(time.Time{})
	conn, state, ok := s.secure(st.conn)
	if !ok {
		return visit{}, false
	}
	st.in, st.out = stream.NewReader(conn), stream.NewWriter(conn)
	hello, err := st.in.Hello()
	if err != nil {
		return visit{}, false
	}
	v, welcome := s.admit(&state, hello)
	st.out.Welcome(welcome)
	return v, st.out.Flush() == nil && welcome.Status == command.Done
}

// secure reads the magic, and returns the connection to use from then on.
func (s Streams) secure(socket net.Conn) (_ net.Conn, _ tls.ConnectionState, ok bool) {
	magic := make([]byte, len(stream.Magic))
	_, err := io.ReadFull(socket, magic)
	if ok = err == nil && string(magic) == stream.Magic; !ok || s.TLS == nil {
		return socket, tls.ConnectionState{}, ok
	}
	conn := tls.Server(socket, s.TLS)
	err = conn.Handshake()
	return conn, conn.ConnectionState(), err == nil
}

func (s Streams) admit(state *tls.ConnectionState, hello stream.Hello) (v visit, _ stream.Welcome) {
	if v.Node = s.Node(); v.Node == nil { // and so knows no tokens either
		return v, stream.Welcome{Status: command.Unavailable, Reason: notJoined}
	}
	if s.Authorize != nil {
		var err error
		if v.permit, err = s.Authorize(state, hello.Token); err != nil {
			return v, stream.Welcome{Status: auth.StatusOf(err), Reason: err.Error(), Cluster: v.Cluster, Node: v.ID}
		}
	}
	return v, stream.Welcome{Status: command.Done, Cluster: v.Cluster, Node: v.ID}
}
