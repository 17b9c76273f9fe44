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
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/nonblock"
	"github.com/larchkv/larch/internal/pace"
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
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	for {
		socket, err := l.Accept()
		if err != nil {
			return
		}
		running.Go(func() { s.serve(ctx, socket) })
	}
}

func (s Streams) serve(ctx context.Context, socket net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { socket.Close() })

	socket.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, state, ok := s.secure(socket)
	if !ok {
		return
	}
	in := stream.NewReader(conn)
	hello, err := in.Hello()
	if err != nil {
		return
	}
	out := stream.NewWriter(conn)
	v, welcome := s.admit(&state, hello)
	if out.Welcome(welcome); welcome.Status != command.Done {
		out.Flush()
		return
	}
	socket.SetDeadline(time.Time{})
	nonblock.LimitUnsent(socket, unsentBytes)

	st := &session{visit: v, ctx: ctx, hangUp: hangUp, wake: pace.NewAlarm(), account: s.Budget.Spare.Open(0), pinged: true}
	st.room.L, st.watched = &st.mu, stall.Conn{Socket: socket, Debt: st.debt, Close: hangUp}
	st.shares.open(s.Budget)
	s.Stalls.Add(&st.watched)
	defer s.Stalls.Remove(&st.watched)
	st.serve(in, out)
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
