// Package transport carries package peer's messages over TCP.
//
// A node dials one connection for each peer and lane that it sends on, and only
// sends on it; all that comes back is an acknowledgement of the bytes read. Many messages
// share a checksummed frame and a system call, which the worker that ends a round makes itself if it need not wait.
//
// A message is written to at most one connection, once, so none is ever
// repeated. When a connection ends, what it had queued is dropped. Send never
// waits, and the bytes queued for each connection are bounded.
//
// A connection that is broken or refused is reported as a Reset, since it is
// the first sign of a dead process. When one only goes silent, all those to its node are
// replaced, without a Reset. A new connection must first carry a large greeting. So over a
// link that loses large packets and passes small ones, no heartbeat gets through to hide the fault.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/names"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/network/watchdog"
)

const (
	defaultIdleTimeout = 30 * time.Second
	// complaintPeriod keeps a misconfigured or hostile peer from flooding the log.
	complaintPeriod = 5 * time.Second
	// maxWaitingHandshakes is more than a cluster has nodes. A stranger that is displaced goes on waiting.
	maxWaitingHandshakes = 512
)

// Config is what a Network needs.
type Config struct {
	Cluster   uint64
	Node      keyspace.NodeID
	Advertise string // where others can reach this node
	// Address says where a node listens, or "" if it does not know. A dialler that gives any other address is refused.
	Address func(keyspace.NodeID) string
	// Past and VetPast, if set, are those of a peer.Registry.
	Past    func(keyspace.NodeID) []byte
	VetPast func(keyspace.NodeID, []byte) error

	Mux    *peer.Mux
	Logger *slog.Logger

	// Budget has the memory for what waits to be sent. Nil means that of an ample node.
	Budget *budget.Budget
	// Defer says when a link is to write, given for how long it has not; see pace.Links. Nil means at once.
	Defer func(link sched.Waker, idle time.Duration)
	// Join runs the delivery of a frame; see sched.Runtime. Nil means just that.
	Join func(sched.Task)
	// IdleTimeout closes a connection that carries nothing. Zero means 30 seconds.
	IdleTimeout time.Duration
	// Dial, if set, replaces plain TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS, if set, makes the settings for either end of one connection.
	// They must refuse any certificate but a node's.
	TLS func() *tls.Config
}

// Network is a peer.Network over TCP.
type Network struct {
	cfg      Config
	created  time.Time
	watchdog *watchdog.Watchdog
	tls      *certs.Server
	started  chan struct{}
	remotes  sync.Map // keyspace.NodeID to *remote

	ctx      context.Context
	stop     context.CancelFunc
	stopping sync.Mutex // orders enter and stop
	running  sync.WaitGroup

	quietUntil atomic.Int64
}

// New returns a Network that queues what it is sent until Start.
func New(cfg Config) *Network {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.IdleTimeout = cmp.Or(cfg.IdleTimeout, defaultIdleTimeout)
	cfg.Budget = cmp.Or(cfg.Budget, budget.New(budget.AmpleBytes))
	if cfg.Defer == nil {
		cfg.Defer = func(link sched.Waker, _ time.Duration) { link.Wake() }
	}
	if cfg.Join == nil {
		cfg.Join = sched.Task.Run
	}
	if cfg.Dial == nil {
		cfg.Dial = names.Dial
	}
	n := &Network{
		cfg: cfg, tls: certs.NewServer(maxWaitingHandshakes), watchdog: watchdog.NewOnNode(watchPeriod),
		created: time.Now(), started: make(chan struct{}),
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	return n
}

// Start begins to dial, and to take the peers that arrive at port.
// Every handler must have been registered with the Mux by now.
func (n *Network) Start(port *Port) {
	close(n.started)
	port.network.Store(n)
}

// Close ends every connection. Once it returns, the Mux is not called again.
func (n *Network) Close() {
	n.stopping.Lock()
	n.stop()
	n.stopping.Unlock()
	n.running.Wait()
}

// Send implements peer.Network.
func (n *Network) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	return len(message) <= peer.MaxMessageBytes && n.remote(to).links[topic.Lane()].send(topic, message)
}

// AfterSending implements peer.Buffered.
func (n *Network) AfterSending(to keyspace.NodeID, topic peer.Topic, done func()) {
	n.remote(to).links[topic.Lane()].afterSending(done)
}

// Usage counts the messages that Send has taken, and the connections that this node has dialled or is dialling.
func (n *Network) Usage() (messages uint64, connections int) {
	for _, r := range n.remotes.Range {
		for _, l := range r.(*remote).links {
			l.mu.Lock()
			messages += l.messages
			if l.running {
				connections++
			}
			l.mu.Unlock()
		}
	}
	return messages, connections
}

func (n *Network) now() time.Duration { return time.Since(n.created) }

// enter counts a goroutine that Close must wait for, unless it is too late.
func (n *Network) enter() bool {
	n.stopping.Lock()
	defer n.stopping.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.running.Add(1)
	return true
}

func (n *Network) complain(message string, attributes ...any) {
	now, until := n.now(), n.quietUntil.Load()
	if n.ctx.Err() == nil && int64(now) >= until && n.quietUntil.CompareAndSwap(until, int64(now+complaintPeriod)) {
		n.cfg.Logger.Warn(message, attributes...)
	}
}

// remote is another node.
type remote struct {
	id    keyspace.NodeID
	links [peer.Lanes]*link
}

func (n *Network) remote(id keyspace.NodeID) *remote {
	known, ok := n.remotes.Load(id)
	if !ok {
		r := &remote{id: id}
		for lane := range peer.Lanes {
			r.links[lane] = &link{network: n, to: r, lane: lane, alarm: pace.NewAlarm(), account: n.cfg.Budget.Outbox.Open(keptBytes)}
		}
		known, _ = n.remotes.LoadOrStore(id, r)
	}
	return known.(*remote)
}

// endSessions ends all the connections to a node, of which one has gone silent.
func (r *remote) endSessions() {
	for _, l := range r.links {
		l.mu.Lock()
		if l.session != nil {
			l.session.end(errSilent)
		}
		l.mu.Unlock()
	}
}

// heardFrom notes that the node has dialled us. It is up, so our answers should not wait for a back-off.
func (r *remote) heardFrom() {
	for _, l := range r.links {
		l.mu.Lock()
		l.backOff = 0
		l.mu.Unlock()
	}
}
