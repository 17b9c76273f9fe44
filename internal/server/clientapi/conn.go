package clientapi

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/peer"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/server/auth"
	"github.com/larchkv/larch/internal/server/slowclient"
)

const (
	// allowanceBytes is what a connection's calls may take whatever the others do. Any first call fits.
	allowanceBytes = 2 * callBytes
	// maxIdleLooks is for how many of the slowclient.Watcher's looks one call may keep a claim, and move no byte.
	// It catches a client that leaves some calls unread while it keeps the connection busy with others.
	maxIdleLooks = 60

	// A stranger has freeReads, which are ample for a call. After those, the port's strangers
	// share one read in each readInterval, and one byte that must be decoded in each byteInterval.
	freeReads                  = 64
	readInterval, byteInterval = 25 * time.Microsecond, 200 * time.Nanosecond
	// turnWork, counted likewise, is what any connection may read before it makes way.
	turnWork = 128 * readInterval
)

// Meter has l's connections claim their memory from b, and closes those whose clients stall.
func Meter(l net.Listener, b *budget.Budget, stalls *slowclient.Watcher) net.Listener {
	return &listener{Listener: l, budget: b, stalls: stalls, turnstile: slowclient.NewTurnstile()}
}

type listener struct {
	net.Listener
	budget    *budget.Budget
	stalls    *slowclient.Watcher
	strangers slowclient.Throttle
	turnstile slowclient.Turnstile
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw, gate: gate.Of(raw), strangers: &l.strangers, turnstile: l.turnstile, account: l.budget.Calls.Open(allowanceBytes), calls: map[uint32]*grpcCall{}}
	c.requests, c.replies = newQuota(&l.budget.Requests), newQuota(&l.budget.Replies)
	c.unwatch = l.stalls.Watch(raw, c.look, func() { raw.Close() })
	return c, nil
}

// conn is a gRPC connection, and the memory that its calls hold.
type conn struct {
	net.Conn
	gate              *gate.Gate
	unwatch           func()
	requests, replies quota
	sizes

	stranger      atomic.Bool // its latest call was refused at its headers, or it needs a token and has made none
	strangerReads int         // since it became one; only its reader uses this
	strangers     *slowclient.Throttle
	work          time.Duration // in this turn; likewise
	turnstile     slowclient.Turnstile

	mu       sync.Mutex
	account  budget.Account
	calls    map[uint32]*grpcCall // by HTTP/2 stream; nil once closed
	latest   uint32               // the stream whose headers were read last
	bodiless bool                 // and they ended it
	moved    uint64               // bytes of messages, both ways
	caller   auth.Session         // of its latest call
	unknown  bool                 // that had no valid token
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
	c.unwatch()
	c.mu.Lock()
	for id := range c.calls {
		c.end(id)
	}
	c.calls = nil
	c.mu.Unlock()
	return c.Conn.Close()
}

// throttle follows each read, which brought so many bytes to decode. It reports whether that ended a turn.
func (c *conn) throttle(bytes int) (turnOver bool) {
	work := readInterval + time.Duration(bytes)*byteInterval
	if c.work += work; c.work >= turnWork {
		c.work, turnOver = 0, true
		c.turnstile.Pass()
	}
	switch {
	case !c.stranger.Load():
		c.strangerReads = 0
	case c.strangerReads < freeReads:
		c.strangerReads++
	default:
		c.strangers.Wait(work)
	}
	return turnOver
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
		k.begin(0)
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
	c.moved += uint64(len(p))
	if k := c.calls[stream]; k != nil && !k.receive(p) {
		c.Conn.Close()
	}
}

func (c *conn) dataOut(stream uint32, p []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.moved += uint64(len(p))
	if k := c.calls[stream]; k != nil {
		k.written, k.idleLooks = k.written+len(p), 0
	}
}

func (c *conn) look() (stall slowclient.Stall, moved uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gate.Drained() {
		c.Conn.Close()
	}
	if len(c.calls) == 0 && (c.latest == 0 || c.unknown || c.caller.Revoked()) {
		return slowclient.Unwelcome, c.moved
	}
	for _, k := range c.calls {
		if k.caller.Revoked() {
			return slowclient.Unwelcome, c.moved
		}
		unread, unfinished := k.queued > k.written, len(k.kept) > 0 && !k.finished
		switch {
		case unfinished, unread && c.replies.own.Used() > 0:
			stall = slowclient.Shared
		case unread:
			stall = max(stall, slowclient.Private)
		default:
			continue
		}
		k.idleLooks++
		if k.idleLooks > maxIdleLooks {
			c.Conn.Close()
		}
	}
	return stall, c.moved
}
