package reactor

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/slowclient"
)

const (
	// A turn reads at most readBytes from the socket, even if they complete no request, and writes at most twice writeBytes.
	readBytes, writeBytes = 64 << 10, 128 << 10
	// maxReads is how often a turn reads through TLS, whose records may bring one byte each.
	maxReads = 256
	// keptBytes is the largest buffer for replies that is used again.
	keptBytes = 8 << 10
)

// errUnasked ends a connection whose client has TLS answer it, as a change of keys does, and does not read. No budget counts those answers.
var errUnasked = errors.New("reading the connection left more to write")

// Conn is one client's connection.
type Conn struct {
	Socket *poller.Conn
	// Stream is the Socket, unless Greet has had it made Secure. After Greet it never waits.
	Stream net.Conn
	// Secured is the earliest that anything can have been sent through TLS, or zero.
	Secured time.Time
	// Any goroutine may HangUp, which ends the Context. It does not wait.
	Context context.Context
	HangUp  context.CancelFunc
	Inbox   Inbox

	reactor *Reactor
	lane    atomic.Pointer[lane] // for its next turn
	// wakes counts those that no finished turn has covered. While it is not zero, the connection is in a lane or a batch.
	wakes        atomic.Int64
	coveredWakes int64         // by the present turn
	next         *Conn         // in its lane
	queuedAt     time.Duration // in that, since the epoch

	mu               sync.Mutex // held for a turn
	protocol         Protocol
	batch            *batch // nil between turns
	now              time.Time
	open             bool   // it has turns
	reading, writing bool   // it waits for the socket
	reads            int    // in this turn
	replies          []byte // the latest
	written          int    // of those

	leaveUnproven atomic.Pointer[func()] // nil unless it is in an Unproven
}

func newConn(ctx context.Context, socket net.Conn, r *Reactor) *Conn {
	c := &Conn{Socket: poller.NewConn(socket), reactor: r}
	c.Stream, c.Inbox.conn = c.Socket, c
	c.lane.Store(&r.ordinary)
	c.Context, c.HangUp = context.WithCancel(ctx)
	return c
}

// Wake asks for a turn that begins after this call. Any goroutine may call it, and it does not wait.
func (c *Conn) Wake() {
	if c.wakes.Add(1) == 1 {
		c.lane.Load().add(c)
	}
}

// endTurn sends a connection that has been woken during its turn to the back of its lane.
func (c *Conn) endTurn() {
	if c.wakes.Add(-c.coveredWakes) > 0 {
		c.lane.Load().add(c)
	}
}

// endLastTurn is endTurn, unless the connection has been woken during its turn.
func (c *Conn) endLastTurn() (ended bool) { return c.wakes.CompareAndSwap(c.coveredWakes, 0) }

// chooseLane follows a turn, which may have been used up.
func (c *Conn) chooseLane(usedUp bool) {
	lane := &c.reactor.ordinary
	welcome := c.protocol.Welcome()
	if welcome {
		c.endProbation()
	}
	switch {
	case !welcome:
		lane = &c.reactor.strangers
	case usedUp:
		lane = &c.reactor.busy
	}
	if c.lane.Load() != lane {
		c.lane.Store(lane)
	}
}

// endProbation takes the connection out of its Unproven, if it is in one.
func (c *Conn) endProbation() {
	if leave := c.leaveUnproven.Load(); leave != nil {
		c.leaveUnproven.Store(nil)
		(*leave)()
	}
}

// Now returns a time at which the present turn had not yet begun. It is for the Protocol, during a turn.
func (c *Conn) Now() time.Time { return c.now }

// Submit is for the Protocol, during a turn. It passes calls on together with those of other connections, with no
// lock held, and before this connection's next turn. It does not keep the slice. to must be comparable.
func (c *Conn) Submit(to command.Submitter, calls []*command.Call) {
	backlogMillis := c.backlogMillis()
	for _, call := range calls {
		call.BacklogMillis = backlogMillis
	}
	c.batch.add(to, calls)
}

// Weigh is for the Protocol, after it has submitted a call that stands for so many more. They are then work for a long
// task, and not for whoever polls the sockets.
func (c *Conn) Weigh(moreCalls int) { c.batch.calls += moreCalls }

// Admit is for the Protocol, during a turn. It reports whether the node takes on a command that it would have to route.
// If not, the Protocol refuses the command at once, which costs a small part of an answer. That invites a retry, so a
// command that has been here for the id window is let in, to be judged as any such is.
func (c *Conn) Admit(rank command.Rank, cameBy gate.Arrival) bool {
	b := c.batch
	if b.door == nil {
		if b.door = c.reactor.door.Load(); b.door == nil {
			return true
		}
		b.quota = b.door.Admission.Open(admission.Routing, b.door.UnderWay())
	}
	b.asked++
	if b.quota.Take(admission.Arrival{Rank: rank, BacklogMillis: c.backlogMillis()}) {
		return true
	}
	return c.Socket.Gate.Verdict(command.Overloaded, cameBy) == command.Stale
}

func (c *Conn) backlogMillis() uint16 {
	return uint16(min(c.Socket.Backlog(c.now).Milliseconds(), math.MaxUint16))
}

// Secure is for Greet. It does the handshake of TLS, and puts that into the Stream unless it fails.
func (c *Conn) Secure(config *tls.Config) (tls.ConnectionState, error) {
	return c.SecureBy(c.reactor.tls, config)
}

// SecureBy is Secure for a Protocol whose handshakes are not to wait behind those of the others.
func (c *Conn) SecureBy(server *certs.Server, config *tls.Config) (tls.ConnectionState, error) {
	secured := server.Accept(c.Socket, config)
	err := secured.Handshake()
	if err == nil {
		c.Stream, c.Secured = securedStream{secured, c}, secured.Answered()
	}
	return secured.ConnectionState(), err
}

// securedStream ends a turn after maxReads.
type securedStream struct {
	*certs.Conn
	owner *Conn
}

func (s securedStream) Read(b []byte) (int, error) {
	if s.owner.reads == maxReads {
		return 0, poller.ErrTurnOver
	}
	s.owner.reads++
	return s.Conn.Read(b)
}

func (c *Conn) watch(p *poller.Poller) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.chooseLane(false)
	err := p.Watch(c.Socket, c)
	c.open = err == nil
	return err
}

func (c *Conn) turn(b *batch, now time.Time) {
	c.coveredWakes = c.wakes.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.open {
		return
	}
	c.batch, c.now = b, now
	err := c.write()
	if err == nil {
		err = c.read()
	}
	c.batch, c.reading = nil, err == poller.ErrNotReady
	c.chooseLane(err == poller.ErrTurnOver)
	switch err {
	case nil, poller.ErrNotReady:
	case poller.ErrTurnOver:
		c.Wake()
	default:
		c.open = false
		c.HangUp()
	}
}

func (c *Conn) read() error {
	unsent := c.Socket.Unsent()
	c.Socket.Allow(readBytes)
	c.reads = 0
	err := c.protocol.Read()
	if c.Socket.Unsent() > unsent {
		return errUnasked
	}
	return err
}

// write sends the replies that have gathered, once the socket has taken the last.
func (c *Conn) write() error {
	if err := c.writeSome(); err != nil || c.writing {
		return err
	}
	c.replies, c.written, c.writing = c.protocol.Replies(c.replies[:0]), 0, true
	return c.writeSome()
}

func (c *Conn) writeSome() error {
	if done, err := c.Socket.Flush(); !done || !c.writing {
		return err
	}
	if rest := c.replies[c.written:]; len(rest) > 0 {
		n, err := c.Stream.Write(rest[:min(len(rest), writeBytes)])
		c.written += n
		if err != nil || c.Socket.Unsent() > 0 {
			return err
		}
	}
	c.writing = c.written < len(c.replies)
	if c.writing {
		c.Wake()
		return nil
	}
	if cap(c.replies) > keptBytes {
		c.replies = nil
	}
	c.protocol.Sent()
	return nil
}

func (c *Conn) look() (_ slowclient.Stall, moved uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.open {
		return slowclient.None, 0
	}
	if !c.protocol.Welcome() {
		return slowclient.Unwelcome, 0
	}
	return c.protocol.Stall(c.reading, c.writing), c.Socket.Moved()
}

func (c *Conn) close() {
	c.HangUp()
	c.endProbation()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = false
	c.protocol.Close()
	c.Socket.Close()
}
