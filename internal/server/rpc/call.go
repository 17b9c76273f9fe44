package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/server/callers"
)

const (
	// Calls beyond maxCallsPerConnection are refused.
	maxCallsPerConnection = 1024
	// callBytes is what a call takes, with a goroutine if it needs one.
	callBytes = 16 << 10
	// SmallBytes is the size up to which a request, or a reply, is counted with its call.
	SmallBytes = 2 << 10
)

// Call is one gRPC call. Its exported fields never change, and the others are guarded by its connection's lock.
type Call struct {
	Session  auth.Session // of its caller
	Stamp    ticks.Tick   // of its headers
	cameBy   gate.Arrival // likewise
	Deadline time.Time    // zero if it has none

	began    time.Time // when its headers were read
	conn     *conn
	stream   uint32
	method   *method
	metadata metadata.MD // nil for a Command

	// The call's memory is given back once it is closed, and no longer being served.
	closed  bool         // its stream is
	serving bool         // a goroutine or a command.Submitter has it
	bytes   int          // in the connection's account
	kept    *Reservation // for its reply, or nil
	// listed is set once anything but the connection's map and its Inbox has pointed to the call.
	// Such a call is never used again.
	listed    bool
	idleLooks int

	requestState
	replyState

	cancel  context.CancelFunc // nil unless it has a goroutine
	changed *sync.Cond         // nil unless that may wait for a request, or for a reply to leave

	routed     command.Call      // a Command's; whoever serves the call has it meanwhile
	unprepared error             // why that was never submitted, if so
	submitter  command.Submitter // to which it went, unless it has gone again
	withdrawn  atomic.Bool       // the stream was closed meanwhile; this needs no lock
	oneCall    [1]*command.Call
	oneCommand [1]command.Command
	oneResult  [1]command.Result
	briefReply [48]byte
}

var spareCalls = sync.Pool{New: func() any { return new(Call) }}

// newCall returns an open call, which has so many bytes of the account.
func (c *conn) newCall(stream uint32, m *method, bytes int) *Call {
	k := spareCalls.Get().(*Call)
	k.conn, k.stream, k.method, k.bytes, k.receiveWindow = c, stream, m, bytes, windowBytes
	c.calls[stream] = k
	c.counted++
	return k
}

// claim takes bytes from the account, if they are to be had. A connection's only call always has its headers and its
// window, which are counted with the connection.
func (c *conn) claim(bytes int, alone bool) bool {
	if alone {
		c.account.Force(bytes)
	}
	return alone || c.account.Try(bytes)
}

// reset closes the stream of a client that has broken its rules.
func (k *Call) reset(code http2.ErrCode) {
	k.conn.framer.WriteRSTStream(k.stream, code)
	k.close()
}

// close follows the last frame of k's stream.
func (k *Call) close() {
	delete(k.conn.calls, k.stream)
	k.closed, k.received, k.unsent = true, nil, nil
	k.stopWaiting()
	if k.cancel != nil {
		k.cancel()
	}
	if k.serving {
		k.withdrawn.Store(true)
	} else {
		k.free()
	}
}

// endService follows the return of whoever has served k.
func (k *Call) endService() {
	if k.serving = false; k.closed {
		k.free()
	}
}

func (k *Call) free() {
	if k.bytes == 0 {
		panic("the memory of a gRPC call was given back twice")
	}
	k.conn.account.Release(k.bytes)
	k.conn.counted, k.bytes = k.conn.counted-1, 0
	k.large.Release()
	k.kept.Release()
}

func (k *Call) signal() {
	if k.changed != nil {
		k.changed.Broadcast()
	}
}

// verdict returns the status with which to end a call of a method, which may be nil. Every status passes through here,
// so no refusal escapes the gate's verdict. The code Aborted is the one that invites a retry.
func (c *conn) verdict(m *method, cameBy gate.Arrival, err error) *status.Status {
	s := statusOf(err)
	refusesWrite := s.Code() == codes.Aborted && m != nil && m.command != nil && m.command.Writes()
	if refusesWrite && c.isOld(cameBy) {
		return statusOf(c.server.cfg.Stale)
	}
	return s
}

// isOld reports whether a write may have been here for the id window.
func (c *conn) isOld(cameBy gate.Arrival) bool {
	return c.Socket.Gate.Verdict(command.Unavailable, cameBy) == command.Stale
}

// Gate returns the gate of k's connection.
func (k *Call) Gate() *gate.Gate { return k.conn.Socket.Gate }

// UntilDrain returns a context that also ends when k's server begins to drain.
func (k *Call) UntilDrain(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	forget := context.AfterFunc(k.conn.server.drainBegun, cancel)
	return ctx, func() {
		forget()
		cancel()
	}
}

// NoteIfSlow reports a finished command of k's to the slow log, if it was slow. It is the first of 1 + moreKeys.
func (k *Call) NoteIfSlow(c *command.Call, moreKeys int, began, now time.Time) {
	if took := now.Sub(began); callers.Slow(took) && len(c.Commands) > 0 {
		slow := callers.CommandOf(c, k.Session.Credential(), took)
		slow.MoreKeys = moreKeys
		k.conn.listed.NoteSlow(now, &slow)
	}
}

// Sizes returns what k's connection has seen of values.
func (k *Call) Sizes() *Sizes { return &k.conn.sizes }

// Claim is for k's goroutine. It adds to the call's memory for as long as that lasts, if the connection may have more.
func (k *Call) Claim(bytes int) bool {
	if bytes <= SmallBytes {
		return true
	}
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	if !k.conn.account.Try(bytes) {
		return false
	}
	k.bytes += bytes
	return true
}

// MostClaimable is for k's goroutine. It returns about what Claim would grant if nobody else had anything.
func (k *Call) MostClaimable() int {
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	return k.conn.account.Most()
}

// ReserveReply is for k's goroutine. It waits for the memory of a large reply, and returns nil if ctx ends first.
func (k *Call) ReserveReply(ctx context.Context, bytes int) *Reservation {
	if k.kept != nil { // only this goroutine sets it
		panic("a gRPC call waits for memory while it keeps some, and so may wait for itself")
	}
	q := k.conn.replies
	r := &Reservation{own: q.own.Await(bytes, ctx.Done())}
	if r.own != nil {
		r.pooled = q.pool.Await(bytes, ctx.Done())
	}
	if r.pooled == nil {
		r.Release()
		return nil
	}
	return r
}

// Keep is for k's goroutine. It holds so much of a reservation until the call has ended, and so its replies have left.
func (k *Call) Keep(r *Reservation, bytes int) {
	r.pooled.Keep(bytes)
	r.own.Keep(bytes)
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	k.kept = r
}

// QuotaDivisor divides a pool into what one connection may hold, or wait for.
const QuotaDivisor = 16

// quota is the part of a pool that one connection may use. It keeps the connection from filling the pool, or its queue.
type quota struct{ own, pool *budget.Pool }

func newQuota(pool *budget.Pool) quota {
	return quota{budget.NewPool(pool.Limit() / QuotaDivisor), pool}
}

// Reservation is a claim that counts against both a connection's quota and the node's pool.
type Reservation struct{ own, pooled *budget.Claim }

// Release may be repeated, and r may be nil.
func (r *Reservation) Release() {
	if r != nil {
		r.pooled.Release()
		r.own.Release()
	}
}
