package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

const (
	// allowanceBytes is what a connection's calls may take whatever the others do.
	allowanceBytes = 2 * callBytes
	// lingerTime lets a client finish sending, so that a reset does not destroy our last frames.
	lingerTime = time.Second
)

// phase is how near a connection is to its end. It only rises.
type phase int

const (
	open phase = iota
	// warned means that the client has been told to go away, and sent a ping. Calls that precede the answer are served.
	warned
	// finishing means that the client has been told which call was the last.
	finishing
	// closing means that nothing more is served, and the last output is being written.
	closing
	// lingering means that it has been, and the client is awaited to hang up.
	lingering
)

var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n', 'i', 'n', 'g'}

// conn is the reactor.Protocol of one client.
type conn struct {
	*reactor.Conn
	server            *Server
	spare             *transport.Spare // nil if it has an ordinary place
	listed            *callers.Client
	forgetDrain       func() bool
	forgetWarning     func() bool
	requests, replies quota
	sizes             Sizes

	// mu guards the rest, and the calls. It is held for each part of a turn, and briefly by the calls' goroutines.
	mu      sync.Mutex
	framer  *http2.Framer
	in      input
	out     output
	phase   phase
	account budget.Account

	calls      map[uint32]*Call // whose streams are open
	counted    int              // those, and any others that are still being served
	lastStream uint32           // that the client has begun
	unclaimed  []*Call          // whose large requests wait for memory, oldest first
	answered   []*command.Call  // swapped with the Inbox's

	greeted time.Time
	called  bool   // some call has had valid headers
	caller  Caller // of the latest call
	// turnedAway says that the Guard refused that call, and unknown that this was for want of a valid token.
	turnedAway, unknown bool
}

// Accept is for a reactor.Reactor to Serve.
func (s *Server) Accept(client *reactor.Conn) reactor.Protocol {
	if s.drainBegun.Err() != nil {
		return nil
	}
	s.connections.Add(1)
	b := s.cfg.Budget
	c := &conn{
		Conn: client, server: s, spare: transport.SpareOf(client.Socket.Conn),
		requests: newQuota(&b.Requests), replies: newQuota(&b.Replies), account: b.Calls.Open(allowanceBytes),
		calls: map[uint32]*Call{}, caller: Caller{TLS: new(tls.ConnectionState)},
		listed: s.cfg.Callers.Open(callers.GRPC, client.Socket),
	}
	if c.spare != nil {
		c.spare.OnDisplace(client.HangUp)
	}
	c.forgetDrain = context.AfterFunc(s.drainBegun, client.Wake)
	c.forgetWarning = context.AfterFunc(s.warningOver, client.Wake)
	return c
}

// Greet sets up TLS, and exchanges the prefaces of HTTP/2.
func (c *conn) Greet() bool {
	if c.server.cfg.TLS != nil && !c.secure() {
		return false
	}
	c.framer = http2.NewFramer(&c.out.frames, &c.in.frame)
	c.framer.SetReuseFrames()
	c.in.open()
	c.out.open()

	// The client is told of no limit on its calls. It would hold them back, and they would then look new.
	c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	c.framer.WriteWindowUpdate(0, connWindowBytes-initialWindowBytes)
	_, err := c.Stream.Write(c.out.frames)
	c.out.frames = nil
	preface := make([]byte, len(http2.ClientPreface))
	if err == nil {
		_, err = io.ReadFull(c.Stream, preface)
	}
	c.greeted = time.Now()
	return err == nil && string(preface) == http2.ClientPreface
}

// secure keeps a spare place for operators. Anyone else must find that out before taking the connection for a good one.
func (c *conn) secure() bool {
	server := c.server.tls
	if c.spare != nil {
		server = c.server.spareTLS
	}
	state, err := c.SecureBy(server, c.server.cfg.TLS)
	if c.caller.TLS = &state; err != nil || c.spare == nil {
		return err == nil
	}
	if holder := certs.Holder(&state); holder == certs.Admin || holder == certs.Node {
		c.spare.Keep()
		return true
	}
	return state.NegotiatedProtocol == certs.OperatorProtocol // and then its first call decides; see judge
}

// Read implements reactor.Protocol.
func (c *conn) Read() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.phase >= closing {
		return c.linger()
	}
	c.claimLargeRequests()
	err := c.readFrames()
	c.followDrain()
	if c.hasOutput() && !c.out.writing || c.phase == closing {
		c.Wake()
	}
	return err
}

func (c *conn) followDrain() {
	if c.phase == open && c.server.drainBegun.Err() != nil {
		c.phase = warned
		c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		c.framer.WritePing(false, drainPing)
	}
	if c.phase == warned && c.server.warningOver.Err() != nil {
		c.takeNoMoreCalls()
	}
	if c.phase == finishing && len(c.calls) == 0 {
		c.phase = closing
	}
}

// takeNoMoreCalls follows the answer to drainPing, or the end of the wait for it.
func (c *conn) takeNoMoreCalls() {
	if c.phase == warned {
		c.phase = finishing
		c.framer.WriteGoAway(c.lastStream, http2.ErrCodeNo, nil)
	}
}

// fail ends a connection whose client has broken the protocol.
func (c *conn) fail(code http2.ErrCode) {
	c.closeCalls()
	c.framer.WriteGoAway(c.lastStream, code, nil)
}

func (c *conn) closeCalls() {
	c.phase = max(c.phase, closing)
	for _, k := range c.calls {
		k.close()
	}
}

func (c *conn) linger() error {
	if len(c.out.frames) > 0 || c.out.writing {
		return nil
	}
	if c.phase == closing {
		c.phase = lingering
		c.Stream.(interface{ CloseWrite() error }).CloseWrite()
		time.AfterFunc(lingerTime, c.HangUp)
	}
	if _, err := io.Copy(io.Discard, c.Socket); err != nil {
		return err
	}
	return io.EOF
}

// Welcome implements reactor.Protocol. No connection that has made a call is ended for being idle. After a pause it
// only seems so, and its client would send anew what was on its way.
func (c *conn) Welcome() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.calls) > 0 || c.called && !c.unknown && !c.caller.Known.Revoked()
}

// Stall implements reactor.Protocol. It also ends a connection that its gate wants closed.
func (c *conn) Stall(_, writing bool) (stall slowclient.Stall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Socket.Gate.Drained() {
		c.HangUp()
	}
	if writing {
		stall = slowclient.Private
	}
	for _, k := range c.calls {
		if k.overdueUnserved() {
			k.end(errDeadline)
			c.Wake()
			continue
		}
		unread, unfinished := len(k.unsent) > 0, k.awaitsClient()
		switch {
		case k.Session.Revoked():
			return slowclient.Unwelcome
		case unfinished && k.large != nil, unread && c.replies.own.Used() > 0, writing && k.large != nil:
			stall = slowclient.Shared
		case unread:
			stall = max(stall, slowclient.Private)
		case unfinished: // it keeps nobody waiting, but has memory without which others' calls are refused
		default:
			continue
		}
		if k.idleLooks++; k.idleLooks > slowclient.MaxIdleLooks {
			c.HangUp()
		}
	}
	return stall
}

// Close implements reactor.Protocol. A call that is being served keeps its memory until that is over.
func (c *conn) Close() {
	c.server.connections.Add(-1)
	c.listed.Close()
	c.forgetDrain()
	c.forgetWarning()
	c.mu.Lock()
	c.closeCalls()
	c.mu.Unlock()
	c.Inbox.Close(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.collect()
	})
}
