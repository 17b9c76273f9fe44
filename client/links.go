package client

import (
	"context"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/network/names"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/routing/seeds"
	"github.com/larchkv/larch/internal/routing/stream"
)

// links is the Client's router.Links: at most one stream to each node, opened on demand.
type links struct {
	client *Client

	streams atomic.Pointer[map[keyspace.NodeID]*link]

	mu        sync.Mutex
	addresses map[keyspace.NodeID]string
}

// all returns the streams. The map never changes, so that calls need no lock to read it.
func (l *links) all() map[keyspace.NodeID]*link {
	if streams := l.streams.Load(); streams != nil {
		return *streams
	}
	return nil
}

// replace gives a node another stream, or none. It needs the lock.
func (l *links) replace(node keyspace.NodeID, s *link) {
	streams := maps.Collect(maps.All(l.all()))
	if streams[node] = s; s == nil {
		delete(streams, node)
	}
	l.streams.Store(&streams)
}

// Send implements router.Links.
func (l *links) Send(node keyspace.NodeID, calls []*command.Call) {
	s := l.all()[node]
	if s == nil {
		s = l.open(node)
	}
	if s != nil {
		s.submit(calls)
		return
	}
	for _, c := range calls {
		router.Unsent(c)
	}
}

// Crawls implements router.Narrow.
func (l *links) Crawls(node keyspace.NodeID) bool {
	s := l.all()[node]
	return s != nil && s.crawls()
}

// Progress implements router.Narrow. It is as of the last call of Crawls.
func (l *links) Progress(node keyspace.NodeID) (movedBytes uint64, arrivingBytes int) {
	if s := l.all()[node]; s != nil {
		return s.moved.Load(), int(s.arrivingBytes.Load())
	}
	return 0, 0
}

// open returns the stream to a node, which may not have connected yet, or nil if there can be none.
func (l *links) open(node keyspace.NodeID) *link {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.client
	if s := l.all()[node]; s != nil || c.ctx.Err() != nil {
		return s
	}
	addr, known := l.addresses[node]
	if !known {
		c.refreshSoon()
		return nil
	}
	ctx, cancel := context.WithCancel(c.ctx)
	s := newLink(c, node)
	s.cancel = cancel
	l.replace(node, s)
	c.running.Go(func() {
		err := s.run(ctx, addr)
		l.mu.Lock()
		l.replace(node, nil)
		l.mu.Unlock()
		s.end(err)
	})
	return s
}

// setAddresses also ends the streams to nodes that have moved, which might otherwise wait long for an answer.
func (l *links) setAddresses(addresses map[keyspace.NodeID]string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for node, s := range l.all() {
		if addr, known := addresses[node]; known && addr != l.addresses[node] {
			s.cancel()
		}
	}
	l.addresses = addresses
}

// close ends every stream. None is opened after it returns.
func (l *links) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.client.cancel()
}

// connectStream returns a connection that is ready for a stream.Hello, and is closed when ctx ends, and its outlet.
func (c *Client) connectStream(ctx context.Context, addr string) (net.Conn, *outlet, error) {
	socket, err := names.Dial(ctx, c.addressMap(addr))
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	conn, err := newOutlet(socket.(*net.TCPConn))
	if err != nil {
		return nil, nil, err
	}
	if _, err := io.WriteString(conn, stream.Magic); err != nil || c.tls == nil {
		return conn, conn, err
	}
	config := c.tls.Clone()
	config.NextProtos = nil
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return tls.Client(conn, config), conn, nil
}

// connect makes a gRPC connection for one use, since a kept one would impose gRPC's own, slower back-off.
func (c *Client) connect(addr string) (*grpc.ClientConn, error) {
	security := insecure.NewCredentials()
	if c.tls != nil {
		security = credentials.NewTLS(c.tls)
	}
	given, dialled := seeds.Split(addr)
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, pageTimeout)
		defer cancel()
		socket, err := names.Dial(ctx, c.addressMap(dialled))
		if err != nil {
			return nil, err
		}
		return watchedConn{socket}, nil
	}
	return grpc.NewClient("passthrough:///"+given, grpc.WithTransportCredentials(security), grpc.WithDisableRetry(), grpc.WithContextDialer(dial))
}

// watchedConn fails, and so ends its calls, once nothing has come for pageTimeout.
type watchedConn struct{ net.Conn }

func (c watchedConn) Read(b []byte) (int, error) {
	c.SetReadDeadline(time.Now().Add(pageTimeout))
	return c.Conn.Read(b)
}

func (c *Client) withToken(ctx context.Context) context.Context {
	if c.token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.token)
}
