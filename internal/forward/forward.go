// Package forward carries calls from the node that was asked to the node that leads.
//
// It never retries: that is the router's business. It sends each call at most
// once, and says truly whether one that failed can have arrived. A message is
// a dateline.Line and one frame; see package frame. A reply's line has only
// the Boot and the time of the node that served.
package forward

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/route"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/wire"
)

// Config is what Links need.
type Config struct {
	Self    keyspace.NodeID
	Runtime sched.Runtime
	Desk    dateline.Desk
	Network peer.Network
	Mux     *peer.Mux
	Host    command.Submitter // serves the ranges led here
	Budget  *budget.Budget    // nil means that of an ample node

	// Locate, if set, completes redirects for ranges of which Host knows nothing.
	// It is route.Router's Locate.
	Locate func(*command.Request) *keyspace.Descriptor
}

// Links is a node's route.Links. It also serves the Links of other nodes.
type Links struct {
	cfg     Config
	senders sched.Pool // of replies

	mu    sync.RWMutex
	links map[keyspace.NodeID]*link
}

// link is our dealings with one other node, both ways.
type link struct {
	asker
	server
}

// New registers with Mux, so it must be called before the network starts.
func New(cfg Config) *Links {
	cfg.Budget = cmp.Or(cfg.Budget, budget.New(budget.AmpleBytes))
	l := &Links{cfg: cfg, senders: cfg.Runtime.Pool("forward", 1), links: map[keyspace.NodeID]*link{}}
	cfg.Mux.Handle(peer.Request, func(from keyspace.NodeID, message []byte) error {
		return l.open(message, l.link(from).serve)
	})
	cfg.Mux.Handle(peer.Reply, func(from keyspace.NodeID, message []byte) error {
		return l.open(message, l.link(from).settle)
	})
	cfg.Mux.OnReset(func(node keyspace.NodeID) { l.link(node).lose((*frame.Ledger).Drain) })
	sched.Every(cfg.Runtime, route.AttemptLimit, l.sweep)
	return l
}

// Send implements route.Links. Calls for this node go straight to its Host.
func (l *Links) Send(node keyspace.NodeID, calls []*command.Call) {
	if node == l.cfg.Self {
		l.cfg.Host.Submit(calls)
		return
	}
	l.link(node).ask(calls)
}

func (l *Links) link(node keyspace.NodeID) *link {
	l.mu.RLock()
	k := l.links[node]
	l.mu.RUnlock()
	if k != nil {
		return k
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if k = l.links[node]; k == nil {
		k = new(link)
		// Tags start at random, so that a reply meant for this node's last run matches nothing.
		k.asker.ledger = frame.NewLedger(l.cfg.Runtime.Random() >> 1)
		k.asker.post = post{cfg: &l.cfg, to: node, topic: peer.Request}
		k.server.post = post{cfg: &l.cfg, to: node, topic: peer.Reply}
		k.server.sender = sched.NewSerial(l.senders, k.flush)
		k.server.bulky = newBulky(&k.server, l.senders)
		l.links[node] = k
	}
	return k
}

// sweep gives up on calls for which no router is waiting any more.
func (l *Links) sweep() {
	l.mu.RLock()
	nodes := slices.Sorted(maps.Keys(l.links))
	l.mu.RUnlock()
	for _, node := range nodes {
		l.link(node).lose((*frame.Ledger).Sweep)
	}
}

// open hands a message's parts to use.
func (l *Links) open(message []byte, use func(dateline.Line, []byte) error) error {
	r := wire.Read(message)
	line := dateline.Line{Boot: r.Fixed()}
	line.Sent, line.Least, line.Heard = time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())
	if line.Deadline = time.Duration(r.Int()); r.Err() != nil {
		return r.Err()
	}
	l.cfg.Desk.Clock.Observe(line.Sent)
	return use(line, r.Rest())
}

// post sends frames to one node on one topic.
type post struct {
	cfg   *Config
	to    keyspace.NodeID
	topic peer.Topic
}

var spareMessages = sync.Pool{New: func() any { return new([]byte) }}

func (p post) send(line dateline.Line, entries []byte) bool {
	message := spareMessages.Get().(*[]byte)
	defer spareMessages.Put(message)
	b := wire.Int(wire.Int(wire.Int(wire.Fixed((*message)[:0], line.Boot), line.Sent), line.Least), line.Heard)
	*message = append(wire.Int(b, line.Deadline), entries...)
	return p.cfg.Network.Send(p.to, p.topic, *message)
}
