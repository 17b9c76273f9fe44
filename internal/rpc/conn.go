package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/peer"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/stall"
)

const (
	// allowanceBytes is what a connection's calls may take whatever the others do. Any first call fits.
	allowanceBytes = streamBytes
	// maxProbes Gets may go with the least room before any has shown how large the connection's
	// values are. Each may cost the leader a read of the largest value, for nothing.
	maxProbes = 2
	// poolShare divides a pool into what one connection may hold, or wait for.
	poolShare = 16
	// maxIdleLooks is for how many of the stall.Watcher's looks one call may keep a claim, and move no byte.
	// It catches a client that leaves some calls unread while it keeps the connection busy with others.
	maxIdleLooks = 60
)

// Meter has l's connections claim their memory from b, and closes those whose clients stall.
func Meter(l net.Listener, b *budget.Budget, stalls *stall.Watcher) net.Listener {
	return &listener{l, b, stalls}
}

type listener struct {
	net.Listener
	budget *budget.Budget
	stalls *stall.Watcher
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw, from: l, account: l.budget.Calls.Open(allowanceBytes), calls: map[uint32]*call{}}
	c.requests.open(&l.budget.Requests)
	c.replies.open(&l.budget.Replies)
	c.watched = stall.Conn{Socket: raw, Debt: c.debt, Close: func() { c.Close() }}
	l.stalls.Add(&c.watched)
	return c, nil
}

// conn is a client's connection, and the memory that its calls hold.
type conn struct {
	net.Conn
	from              *listener
	watched           stall.Conn
	requests, replies share

	mu       sync.Mutex
	account  budget.Account
	guess    budget.Guess
	probes   int              // Gets that went before any value had been seen; negative once one has
	calls    map[uint32]*call // by HTTP/2 stream; nil once closed
	latest   uint32           // the stream whose headers were read last
	bodiless bool             // and they ended it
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
	c.from.stalls.Remove(&c.watched)
	c.mu.Lock()
	for id := range c.calls {
		c.end(id)
	}
	c.calls = nil
	c.mu.Unlock()
	return c.Conn.Close()
}

// valueRoom returns the room to claim for the connection's next value.
func (c *conn) valueRoom() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.probes == maxProbes {
		return command.MaxValueBytes
	}
	if c.probes >= 0 {
		c.probes++
	}
	return c.guess.Room()
}

func (c *conn) sawValue(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.guess.Saw(bytes)
	c.probes = -1
}

func (c *conn) frameIn(f http2.FrameHeader) {
	if f.Type == http2.FrameData && !f.Flags.Has(http2.FlagDataEndStream) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch k := c.calls[f.StreamID]; {
	case f.Type == http2.FrameRSTStream:
		c.end(f.StreamID)
	case f.Type == http2.FrameHeaders:
		c.latest, c.bodiless = f.StreamID, f.Flags.Has(http2.FlagHeadersEndStream)
	case f.Type == http2.FrameData && k != nil:
		k.finished = true
		k.wake()
	}
}

func (c *conn) frameOut(f http2.FrameHeader) {
	if f.Type == http2.FrameRSTStream || f.Type == http2.FrameHeaders && f.Flags.Has(http2.FlagHeadersEndStream) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.end(f.StreamID)
	}
}

func (c *conn) dataIn(stream uint32, p []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k := c.calls[stream]; k != nil && !k.receive(p) {
		c.Conn.Close()
	}
}

func (c *conn) dataOut(stream uint32, p []byte) {
	c.mu.Lock()
	var due []func()
	if k := c.calls[stream]; k != nil {
		k.written, k.idleLooks = k.written+len(p), 0
		due = k.takeDue()
	}
	c.mu.Unlock()
	for _, done := range due {
		done()
	}
}

func (c *conn) debt() (debt stall.Debt) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.calls {
		unread, unfinished := k.queued > k.written, k.request != nil && k.left > 0
		switch {
		case unfinished, unread && c.replies.holders.Load() > 0:
			debt = stall.Shared
		case unread:
			debt = max(debt, stall.Private)
		default:
			continue
		}
		if k.idleLooks++; k.idleLooks > maxIdleLooks {
			c.Conn.Close()
		}
	}
	return debt
}

// share is one connection's way into a pool. It keeps the connection from filling the pool, or its queue.
type share struct {
	pool    *budget.Pool
	bytes   int
	turns   *semaphore.Weighted
	holders atomic.Int32
}

func (s *share) open(pool *budget.Pool) {
	s.pool, s.bytes = pool, pool.Limit()/poolShare
	s.turns = semaphore.NewWeighted(int64(s.bytes))
}

// lease is a claim that was made through a share.
type lease struct {
	*budget.Claim
	end func()
}

// await returns nil if ctx ends first.
func (s *share) await(ctx context.Context, bytes int) *lease {
	weight := int64(min(bytes, s.bytes))
	if s.turns.Acquire(ctx, weight) != nil {
		return nil
	}
	claim := s.pool.Await(bytes, ctx.Done())
	if claim == nil {
		s.turns.Release(weight)
		return nil
	}
	s.holders.Add(1)
	return &lease{claim, sync.OnceFunc(func() {
		claim.Release()
		s.holders.Add(-1)
		s.turns.Release(weight)
	})}
}

// release may be repeated, and l may be nil.
func (l *lease) release() {
	if l != nil {
		l.end()
	}
}
