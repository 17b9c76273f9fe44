// Package resp is the Redis port: any key, for an ordinary Redis client.
//
// A connection's commands run concurrently and are answered in order. Those on
// one key take effect in the order sent, because the connection has at most one
// request for a key in flight or in doubt; see pipeline.
//
// Every command gets one reply, and nothing else is ever sent, except for an
// error that is the last thing on a connection which we are closing.
//
// Each connection has two goroutines, one that reads and one that writes, and
// nothing else is spent per command. A connection claims its memory from the
// node's budget, and is read no further while it waits for that; see purse. It is
// closed only if its client stalls; see package stall.
package resp

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/auth"
	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/route"
	"github.com/larchkv/larch/internal/stall"
)

// Defaults for Config.
const (
	DefaultMaxConnections = 10_000
	DefaultMaxAnswerBytes = 32 << 20
)

// acceptRetry is the wait after a failed accept, which usually means that file descriptors ran out.
const acceptRetry = 50 * time.Millisecond

// Node is the parts of a member of a cluster that the port leads to.
type Node struct {
	// Router must hand back a write that ended Unknown in such a state that
	// submitting it again cannot apply it twice, as a route.Router does.
	Router interface {
		command.Submitter
		route.Source
	}
	// Date returns the cluster time at which what has just been read may have arrived.
	Date func() time.Duration
}

// Config is what a Server needs. Zero limits stand for the defaults.
type Config struct {
	Gate    *auth.Gate  // nil lets everyone in
	TLS     *tls.Config // nil for plain TCP
	Logger  *slog.Logger
	Version string // Larch's own, for INFO

	MaxConnections int
	Budget         *budget.Budget
	// MaxAnswerBytes bounds the answer to an MGET, a RANGE or a STOCK.HOLDS.
	MaxAnswerBytes int
	// Patience is how long a client may take to authenticate, to go on with a
	// command that it has begun, or to take some of its replies.
	Patience time.Duration
}

// Server serves Redis clients.
type Server struct {
	cfg        Config
	node       atomic.Pointer[Node] // nil until Open
	started    time.Time
	stalls     *stall.Watcher
	running    sync.WaitGroup
	turnedAway atomic.Uint64
	loaders    atomic.Int32 // connections; see loader

	mu        sync.Mutex
	listeners []net.Listener
	conns     map[*conn]struct{}
	accepted  int64
	closed    bool
}

// New returns a Server with no listener.
func New(cfg Config) *Server {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	cfg.MaxAnswerBytes = cmp.Or(cfg.MaxAnswerBytes, DefaultMaxAnswerBytes)
	cfg.Budget = cmp.Or(cfg.Budget, budget.New(budget.AmpleBytes))
	cfg.Patience = cmp.Or(cfg.Patience, stall.DefaultPatience)
	return &Server{cfg: cfg, started: time.Now(), stalls: stall.NewWatcher(cfg.Budget, cfg.Patience), conns: map[*conn]struct{}{}}
}

// Open lets commands through. Until then each is answered TRYAGAIN.
func (s *Server) Open(n Node) { s.node.Store(&n) }

// Serve accepts from l until it or the Server is closed, and then returns nil.
func (s *Server) Serve(l net.Listener) error {
	s.mu.Lock()
	s.listeners = append(s.listeners, l)
	if s.closed {
		l.Close()
	}
	s.mu.Unlock()
	for failing := false; ; {
		raw, err := l.Accept()
		switch {
		case err == nil:
			s.admit(raw)
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			if !failing {
				s.cfg.Logger.Warn("the Redis port cannot accept connections", "error", err)
			}
			time.Sleep(acceptRetry)
		}
		failing = err != nil
	}
}

// TurnedAway counts the connections that were closed for being too many.
func (s *Server) TurnedAway() uint64 { return s.turnedAway.Load() }

func (s *Server) admit(raw net.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || len(s.conns) >= s.cfg.MaxConnections {
		if !s.closed && s.cfg.TLS == nil {
			// A new socket's buffer is empty, so this does not wait.
			raw.Write([]byte("-ERR max number of clients reached; use fewer connections, or another node\r\n"))
		}
		s.turnedAway.Add(1)
		raw.Close()
		return
	}
	s.accepted++
	c := newConn(s, raw, s.accepted)
	s.conns[c] = struct{}{}
	s.running.Go(func() {
		c.serve()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
	})
}

// Connections counts the open connections.
func (s *Server) Connections() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

// Close closes the listeners and every connection. Commands in flight may still take effect.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	for _, l := range s.listeners {
		l.Close()
	}
	for c := range s.conns {
		c.close()
	}
	s.mu.Unlock()
	s.running.Wait()
}
