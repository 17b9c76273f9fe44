// Package relay takes messages round a dead link, by a detour of one hop through a node that reaches both ends.
//
// It lies beneath all that nodes say to each other, and passes on whole messages without reading them. So the two ends
// deal with each other as over a link of their own, and a write keeps its nonce and its stamp. A message takes one way
// only, and is never repeated.
//
// When a node seems silent, it is pinged both directly and through a neighbour. Forwarded requests take the detour only
// while the detour answers and the direct link does not, so a node that is simply dead is refused as promptly as it
// would be without a relay. Replies go back the way that the last request came.
//
// All other messages, heartbeats and Raft's included, take the detour once the link has been dead for severedAfter.
// They must not escape the checks that a connection's handshake makes of its sender. So each ping repeats that
// handshake, and those messages are taken only from the process whose ping has passed it.
package relay

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	// pingPeriod is how long a node may owe an answer before it is pinged, and the least time between pings.
	pingPeriod = 200 * time.Millisecond
	// A detour that has brought no pong for doubtAfter is tried against others, and after detourLasts it is given up.
	doubtAfter, detourLasts = 3 * pingPeriod, 2 * time.Second
	// severedAfter leaves time for a link to mend, and for leaderships to leave its ends, which is all that most ranges need.
	severedAfter = 10 * time.Second
	// reconnectTime is how long the links to a node may take to come back after a partition. Each waits for its own dial.
	reconnectTime = 2 * time.Second
)

// topics has the topic on which each lane's messages are relayed.
var topics = [peer.Lanes]peer.Topic{peer.Consensus: peer.RelayConsensus, peer.Bulk: peer.RelayBulk, peer.Forward: peer.Relay}

// A relayed message is a leg, a node, a kind and a body. These are the two legs of a detour.
const (
	onward  byte = iota + 1 // to the node in between; the message names its recipient
	arrived                 // to the recipient; the message names its sender
)

type kind byte

const (
	request kind = iota + 1
	reply
	ping  // its sender's run, address and past
	pong  // the run that pinged
	other // its sender's run, a topic and a message
)

// Neighbours is what a liveness.Tracker knows.
type Neighbours interface {
	All() map[keyspace.NodeID]liveness.Neighbour
	OnChange(func(keyspace.NodeID))
	Boot() uint64 // this node's own run
}

// Config is what a Network needs.
type Config struct {
	Self     keyspace.NodeID
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Addr     string // where this node listens
	Registry peer.Registry
	Removed  func(keyspace.NodeID) bool // whether a node has left the cluster
}

// Network is a peer.Network that wraps another, and adds the detours.
type Network struct {
	// Mux gets the topics Request, Reply and Heartbeat, whichever way they came. It hears of a connection's reset only
	// if calls were using that connection. Other topics go to Config.Mux.
	Mux peer.Mux

	cfg        Config
	neighbours Neighbours
	routes     sync.Map // keyspace.NodeID to *route
	// detoursEnd is when the latest detour lapses. After that, DeadLinks need not visit a route to every node.
	detoursEnd atomic.Int64
}

// route is how we deal with one node. A way is the node in between, or zero for the direct link.
type route struct {
	node    keyspace.NodeID
	severed atomic.Bool   // every topic takes the detour
	vetted  atomic.Uint64 // its run whose latest ping passed the handshake

	mu       sync.Mutex
	detour   keyspace.NodeID // see way
	foundAt  time.Duration   // since when there has been one
	provenAt time.Duration   // when the detour last brought a pong
	back     keyspace.NodeID // the way that its last request came
	asked    debt            // a reply, by any way
	pinged   debt            // a pong, by the direct link
	pingAt   time.Duration   // the earliest time for the next
	watched  bool            // it is pinged by a timer
}

// debt is an answer that a node owes.
type debt struct {
	owed  bool
	since time.Duration
}

func (d *debt) incur(now time.Duration) {
	if !d.owed {
		*d = debt{true, now}
	}
}

func (d debt) overdue(now time.Duration) bool { return d.owed && now >= d.since+pingPeriod }

// way returns the node through which requests go, or zero if they take the direct link.
func (r *route) way(now time.Duration) keyspace.NodeID {
	if now >= r.provenAt+detourLasts {
		return 0
	}
	return r.detour
}

// New registers with Mux, so it must be called before that starts.
func New(cfg Config) *Network {
	n := &Network{cfg: cfg}
	cfg.Mux.Handle(peer.Request, func(from keyspace.NodeID, message []byte) error { return n.take(from, 0, request, message) })
	cfg.Mux.Handle(peer.Reply, func(from keyspace.NodeID, message []byte) error { return n.take(from, 0, reply, message) })
	cfg.Mux.Handle(peer.Heartbeat, func(from keyspace.NodeID, message []byte) error { return n.Mux.Deliver(from, peer.Heartbeat, message) })
	for _, topic := range topics {
		cfg.Mux.Handle(topic, func(from keyspace.NodeID, message []byte) error { return n.receive(from, topic, message) })
	}
	cfg.Mux.OnReset(n.reset)
	return n
}

// Follow must come before the neighbours start.
func (n *Network) Follow(neighbours Neighbours) {
	n.neighbours = neighbours
	neighbours.OnChange(n.neighbourChanged)
}

func (n *Network) route(node keyspace.NodeID) *route {
	r, known := n.routes.Load(node)
	if !known {
		r, _ = n.routes.LoadOrStore(node, &route{node: node})
	}
	return r.(*route)
}

// Send implements peer.Network.
func (n *Network) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	if topic.Lane() != peer.Forward {
		return n.sendOther(n.route(to), topic, message)
	}
	r, now := n.route(to), n.cfg.Runtime.Now()
	r.mu.Lock()
	way, k, doubted := r.back, reply, false
	if topic == peer.Request {
		r.asked.incur(now)
		way, k = r.way(now), request
		doubted = way != 0 || r.asked.overdue(now)
	}
	r.mu.Unlock()
	if doubted {
		n.ping(r)
	}
	if way == 0 {
		return n.cfg.Network.Send(to, topic, message)
	}
	return n.send(to, way, k, message)
}

// sendOther sends a message that is neither a request nor a reply. It leaves pinging to watch, since a ping asks the
// Registry, and the sender may be holding the node's locks.
func (n *Network) sendOther(r *route, topic peer.Topic, message []byte) bool {
	var way keyspace.NodeID
	if r.severed.Load() {
		r.mu.Lock()
		way = r.way(n.cfg.Runtime.Now())
		r.severed.Store(way != 0 && r.severed.Load())
		r.mu.Unlock()
	}
	if way == 0 {
		return n.cfg.Network.Send(r.node, topic, message)
	}
	b := append(wire.Fixed(encode(onward, r.node, other, nil), n.neighbours.Boot()), byte(topic))
	return n.cfg.Network.Send(way, topics[topic.Lane()], append(b, message...))
}

// AfterSending implements peer.Buffered, for replies.
func (n *Network) AfterSending(to keyspace.NodeID, topic peer.Topic, done func()) {
	r := n.route(to)
	r.mu.Lock()
	direct := r.back == 0
	r.mu.Unlock()
	if network, ok := n.cfg.Network.(peer.Buffered); ok && direct {
		network.AfterSending(to, topic, done)
	} else {
		done() // the transport claims memory of its own for what is relayed
	}
}

func (n *Network) send(to, way keyspace.NodeID, k kind, body []byte) bool {
	if way == 0 {
		return n.cfg.Network.Send(to, peer.Relay, encode(arrived, n.cfg.Self, k, body))
	}
	return n.cfg.Network.Send(way, peer.Relay, encode(onward, to, k, body))
}

func encode(leg byte, node keyspace.NodeID, k kind, body []byte) []byte {
	const headerBytes = 8
	b := wire.Uint(append(make([]byte, 0, headerBytes+len(body)), leg), node)
	return append(append(b, byte(k)), body...)
}

var errMalformed = errors.New("a relayed message is malformed")

func (n *Network) receive(from keyspace.NodeID, topic peer.Topic, message []byte) error {
	in := wire.Read(message)
	leg, node, k := in.Byte(), keyspace.NodeID(in.Uint()), kind(in.Byte())
	switch {
	case in.Err() != nil || node == 0 || node == n.cfg.Self:
		return errMalformed
	case leg == onward:
		n.cfg.Network.Send(node, topic, encode(arrived, from, k, in.Rest()))
		return nil
	case node == from:
		return n.take(node, 0, k, in.Rest())
	}
	return n.take(node, from, k, in.Rest())
}

// take deals with a message that has come from a node by some way.
func (n *Network) take(from, way keyspace.NodeID, k kind, body []byte) error {
	r, in := n.route(from), wire.Read(body)
	switch k {
	case request:
		r.hear(way, k, n.cfg.Runtime)
		return n.Mux.Deliver(from, peer.Request, body)
	case reply:
		r.hear(way, k, n.cfg.Runtime)
		return n.Mux.Deliver(from, peer.Reply, body)
	case ping:
		run, addr, past := in.Fixed(), in.Text(), in.Bytes()
		if in.Err() != nil || way != 0 && (addr != n.cfg.Registry.Address(from) ||
			n.cfg.Registry.VetPast(from, past) != nil) {
			r.vetted.CompareAndSwap(run, 0)
			break
		}
		r.vetted.Store(run)
		n.send(from, way, pong, wire.Fixed(nil, run))
	case pong:
		if in.Fixed() == n.neighbours.Boot() {
			r.hear(way, k, n.cfg.Runtime)
		}
		if way != 0 {
			n.detoursEnd.Store(int64(n.cfg.Runtime.Now() + detourLasts))
		}
	case other:
		run, topic := in.Fixed(), peer.Topic(in.Byte())
		if run != 0 && run == r.vetted.Load() && in.Err() == nil && !slices.Contains(topics[:], topic) {
			return n.cfg.Mux.Deliver(from, topic, in.Rest())
		}
	}
	return in.Err()
}

func (r *route) hear(way keyspace.NodeID, k kind, rt sched.Runtime) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case k == request:
		r.back = way
	case k == reply:
		r.asked = debt{}
	case k == pong && way == 0:
		r.detour, r.pinged = 0, debt{}
		r.severed.Store(false)
	case k == pong && r.pinged.overdue(rt.Now()):
		now := rt.Now()
		if r.way(now) == 0 {
			r.foundAt = now
		}
		r.detour, r.provenAt = way, now
		r.severed.Store(now >= r.foundAt+severedAfter)
	}
}

// ping tries the direct link and one detour, unless that has only just been done.
func (n *Network) ping(r *route) {
	now := n.cfg.Runtime.Now()
	r.mu.Lock()
	due, detour := now >= r.pingAt, r.detour
	if due {
		r.pingAt = now + pingPeriod
		r.pinged.incur(now)
	}
	if now >= r.provenAt+doubtAfter {
		detour = 0
	}
	r.mu.Unlock()
	if !due {
		return
	}
	greeting := wire.Bytes(wire.Bytes(wire.Fixed(nil, n.neighbours.Boot()), n.cfg.Addr), n.cfg.Registry.Past(r.node))
	n.send(r.node, 0, ping, greeting)
	if detour == 0 {
		detour = n.anyNeighbour(r.node)
	}
	if detour != 0 {
		n.send(r.node, detour, ping, greeting)
	}
}

// anyNeighbour draws one whose own link is live, or returns zero.
func (n *Network) anyNeighbour(but keyspace.NodeID) keyspace.NodeID {
	var live []keyspace.NodeID
	for node, neighbour := range n.neighbours.All() {
		if neighbour.Live && node != but && !n.route(node).severed.Load() {
			live = append(live, node)
		}
	}
	if len(live) == 0 {
		return 0
	}
	slices.Sort(live)
	return live[n.cfg.Runtime.Random()%uint64(len(live))]
}

// neighbourChanged begins to ping a neighbour that has fallen silent, to find a dead link before a call needs it.
func (n *Network) neighbourChanged(node keyspace.NodeID) {
	r := n.route(node)
	r.mu.Lock()
	watched := r.watched
	r.watched = true
	r.mu.Unlock()
	if !watched {
		n.watch(r)
	}
}

func (n *Network) watch(r *route) {
	r.mu.Lock()
	neighbour, known := n.neighbours.All()[r.node]
	silent := known && (!neighbour.Live || r.severed.Load())
	r.watched = silent
	r.mu.Unlock()
	if silent {
		n.ping(r)
		n.cfg.Runtime.After(2*pingPeriod, func() { n.watch(r) })
	}
}

// reset passes on the end of a connection, unless the calls to its node do not use it.
func (n *Network) reset(node keyspace.NodeID) {
	if !n.route(node).detoured(n.cfg.Runtime.Now()) {
		n.Mux.Reset(node)
	}
}

func (r *route) detoured(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.way(now) != 0
}

// reconnecting reports whether the node has only just answered by the detour, so that its direct answer may yet follow.
// A node that has paused answers both pings at once, in either order. One that no way has reached must first be dialled.
func (r *route) reconnecting(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if wasAway := r.foundAt >= r.pinged.since+detourLasts; wasAway {
		return now < r.foundAt+reconnectTime
	}
	return now < r.foundAt+pingPeriod
}

// DeadLinks returns the nodes that answer only through another, in order. It leaves out those that have been removed,
// since no range needs them. They keep their detours, by which they may hear of their removal.
//
// It also leaves out the links that are only crowded, which may have a detour too but still carry heartbeats, and those
// that are reconnecting. Otherwise a restart or the end of a partition would make every leader step down. A node that
// is no neighbour sends no heartbeats, so its link counts as crowded until it is severed.
func (n *Network) DeadLinks() (nodes []keyspace.NodeID) {
	now := n.cfg.Runtime.Now()
	if int64(now) >= n.detoursEnd.Load() {
		return nil
	}
	for _, r := range n.routes.Range {
		if r := r.(*route); r.detoured(now) && !n.cfg.Removed(r.node) && n.isDead(r, now) {
			nodes = append(nodes, r.node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

func (n *Network) isDead(r *route, now time.Duration) bool {
	neighbour, hasHeartbeats := n.neighbours.All()[r.node]
	return r.severed.Load() || hasHeartbeats && !neighbour.Live && !r.reconnecting(now)
}

// HasDeadLink reports whether there are DeadLinks.
func (n *Network) HasDeadLink() bool { return len(n.DeadLinks()) > 0 }
