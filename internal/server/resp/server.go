// Package resp is the Redis port: any key, for an ordinary Redis client.
//
// A connection's commands run concurrently and are answered in order. Those on
// one key take effect in the order sent, because the connection has at most one
// request for a key in flight or with an unknown outcome; see pipeline.
//
// A pipeline is begun as it arrives, and each command has one deadline; see deadlines. The port does not try to
// recognise a command that a library has sent again: a write is safe to repeat only if it has an id.
//
// Every command gets one reply, and nothing else is ever sent, except for an
// error that is the last thing on a connection which we are closing.
//
// A connection is served in turns; see package reactor. It claims its memory from the
// node's budget, and is read no further while it waits for that; see connQuota. The exception
// is a client that sends without reading; see unread.go. A client that stalls is disconnected;
// see package slowclient.
package resp

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/reactor"
)

// Defaults for Config.
const (
	DefaultMaxConnections = 10_000
	DefaultMaxAnswerBytes = 32 << 20
	// DefaultTimeout outlasts an election, and ends before the three seconds for which most versions of go-redis wait.
	DefaultTimeout = 2500 * time.Millisecond
)

// Node is the parts of a member of a cluster that the port uses.
type Node struct {
	// Router must hand back a write that ended Unknown in such a state that
	// submitting it again cannot apply it twice, as a router.Router does.
	Router interface {
		command.Submitter
		router.Source
	}
	// Glance is router.Router's, or nil.
	Glance func(router.Reads, command.Credential)
	// Cluster is the cluster's id. INFO shows it, so that a client with several addresses can keep to one cluster.
	Cluster uint64
	// Ticks returns what the node has heard of the ticks and the id window, which is zero at first. INFO shows both,
	// so that a client can date its writes and end its retries in time.
	Ticks func() ticks.Reading
	// Addresses returns where the Redis ports of the cluster's nodes are taken to be. INFO shows them, so that a client
	// can tell a lone survivor from a stranger.
	Addresses func() []string
}

// Config is what a Server needs. Zero limits stand for the defaults.
type Config struct {
	Gate    *auth.Gate     // nil lets everyone in
	TLS     *tls.Config    // nil for plain TCP
	Version string         // Larch's own, for INFO
	Callers *callers.Board // the node's, which its other APIs share; nil for one of the port's own

	MaxConnections int
	// MakeRoom, if set, is asked to close another connection for a caller who finds that many, and says if it has.
	MakeRoom func(caller net.Addr) bool
	Budget   *budget.Budget
	// MaxAnswerBytes bounds the answer to an MGET, a RANGE or a STOCK.HOLDS.
	MaxAnswerBytes int
	// Timeout is how long a command may wait while nothing on its connection moves; see deadlines.
	Timeout time.Duration
	// PlainCounters allows INCR, DECR, INCRBY and DECRBY. They have no id, so each copy that a library sends counts.
	PlainCounters bool
}

// Server serves Redis clients.
type Server struct {
	cfg     Config
	node    atomic.Pointer[Node] // nil until Open
	started time.Time

	accepted, connections atomic.Int64
	commands              atomic.Int64 // that have been read
	turnedAway            atomic.Uint64
	loaders               atomic.Int32 // connections; see loader

	drainBegun context.Context // ends when Drain is called
	beginDrain context.CancelFunc
}

// New returns a Server with no connections.
func New(cfg Config) *Server {
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	cfg.MaxAnswerBytes = cmp.Or(cfg.MaxAnswerBytes, DefaultMaxAnswerBytes)
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.Budget = cmp.Or(cfg.Budget, budget.New(budget.AmpleBytes))
	cfg.Callers = cmp.Or(cfg.Callers, new(callers.Board))
	s := &Server{cfg: cfg, started: time.Now()}
	s.drainBegun, s.beginDrain = context.WithCancel(context.Background())
	return s
}

// Open lets commands through. Until then each is answered TRYAGAIN.
func (s *Server) Open(n Node) { s.node.Store(&n) }

// Accept is for a reactor.Reactor to Serve, from one listener.
func (s *Server) Accept(client *reactor.Conn) reactor.Protocol {
	full := s.Connections() >= s.cfg.MaxConnections
	if full && (s.cfg.MakeRoom == nil || !s.cfg.MakeRoom(client.Socket.RemoteAddr())) {
		if s.cfg.TLS == nil {
			// A new socket's buffer is empty, so this does not wait.
			client.Socket.Write([]byte("-ERR max number of clients reached; use fewer connections, or another node\r\n"))
		}
		s.turnedAway.Add(1)
		client.Socket.Gate.NoteKeptOut()
		return nil
	}
	s.connections.Add(1)
	c := &conn{Conn: client, server: s, acceptedAt: time.Now()}
	s.accepted.Add(1)
	c.listed = s.cfg.Callers.Open(callers.Redis, client.Socket)
	c.session = session{id: c.listed.Info().ID, login: nobody}
	c.pipeline = pipeline{inbox: &c.Inbox, connQuota: connQuota{
		budget: s.cfg.Budget, account: s.cfg.Budget.TryPool.Open(allowanceBytes), maxAnswer: s.cfg.MaxAnswerBytes, granted: client.Wake,
	}}
	c.spool.account = s.cfg.Budget.TryPool.Open(allowanceBytes)
	c.pipeline.timeout, c.pipeline.gate = s.cfg.Timeout, client.Socket.Gate
	c.forgetDrain = context.AfterFunc(s.drainBegun, client.Wake)
	return c
}

// TurnedAway counts the connections that were closed for being too many.
func (s *Server) TurnedAway() uint64 { return s.turnedAway.Load() }

// Connections counts the open connections.
func (s *Server) Connections() int { return int(s.connections.Load()) }
