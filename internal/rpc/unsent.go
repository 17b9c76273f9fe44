package rpc

import (
	"context"
	"math"
	"net"
	"runtime"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/command"
)

// gRPC takes a reply at once, and keeps it for as long as the client leaves the
// call's window shut. All that it tells us is when it frees the reply's buffer. So
// large replies go in buffers of our own, charged to their connection until then.
const (
	// meteredBytes is the least that is charged. gRPC does not report on buffers of up to 1 KiB.
	meteredBytes = 2 << 10
	// maxUnsentBytes is what a connection may owe before its plain calls get no more large replies.
	maxUnsentBytes = 32 << 20
)

// Meter gives each of l's connections an account of the replies that it has not taken, and the
// requests that it has not finished. When all together owe too much, the one longest behind is closed.
func Meter(l net.Listener) net.Listener { return &listener{Listener: l} }

type listener struct {
	net.Listener
	backlogs backlogs
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw}
	c.backlog = backlog{all: &l.backlogs, evict: func() { go c.Close() }}
	return c, nil
}

type conn struct {
	net.Conn

	mu                    sync.Mutex
	unsent, unread, calls int
	backlog               backlog
	closed                bool
}

// address leads from a call to its connection, of which gRPC shows nothing else.
type address struct {
	net.Addr
	conn *conn
}

func (c *conn) LocalAddr() net.Addr { return address{c.Conn.LocalAddr(), c} }

func connOf(ctx context.Context) *conn {
	p, _ := peer.FromContext(ctx)
	return p.LocalAddr.(address).conn
}

func (c *conn) Close() error {
	c.mu.Lock()
	c.closed = true
	c.backlog.set(0)
	c.mu.Unlock()
	return c.Conn.Close()
}

// owe adds to what c owes, unless that would then be more than limit.
func (c *conn) owe(bytes, limit int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent+bytes > limit {
		return false
	}
	c.unsent += bytes
	c.account()
	return true
}

// change runs f with c locked, and accounts for what it has done.
func (c *conn) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	c.account()
}

func (c *conn) account() {
	if !c.closed {
		// Data for a call that was refused at its headers is thrown away, so a stranger owes nothing.
		c.backlog.set(c.unsent + min(c.unread, c.calls*maxUnreadBytes))
	}
}

// meterReply refuses a large reply that its connection has no room for. Only reads have large replies.
func meterReply(ctx context.Context, in any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	out, err := handle(ctx, in)
	if _, ours := call.Server.(*service); !ours || err != nil {
		return out, err
	}
	message := out.(proto.Message)
	if proto.Size(message) < meteredBytes {
		return out, nil
	}
	if r := connOf(ctx).charge(message, maxUnsentBytes); r != nil {
		return r, nil
	}
	return nil, failure(command.Overloaded, "too many replies are waiting to be read on this connection")
}

// reply is a message that has been charged for. It is also the pool that its buffer goes back to.
type reply struct {
	mem.BufferPool
	message proto.Message
	size    int
	settle  func() // ends the charge, once
}

// charge returns what to send in message's place, or nil if c would owe more than limit.
func (c *conn) charge(message proto.Message, limit int) *reply {
	size := proto.Size(message)
	if !c.owe(size, limit) {
		return nil
	}
	r := &reply{mem.DefaultBufferPool(), message, size, sync.OnceFunc(func() { c.owe(-size, math.MaxInt) })}
	// If a call is cancelled just as its reply is queued, gRPC leaves the buffer to the collector.
	runtime.AddCleanup(r, func(settle func()) { settle() }, r.settle)
	return r
}

func (r *reply) Put(buf *[]byte) {
	r.settle()
	r.BufferPool.Put(buf)
}

// codec is gRPC's own, which also knows a reply.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	r, charged := v.(*reply)
	if !charged {
		return c.CodecV2.Marshal(v)
	}
	buf := r.Get(r.size)
	_, err := proto.MarshalOptions{}.MarshalAppend((*buf)[:0], r.message)
	if r.message = nil; err != nil {
		r.Put(buf)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buf, r)}, nil
}
