// Package network carries peer messages between simulated processes, as badly
// as package peer allows: it loses, delays, reorders and repeats them, and cuts
// links in either direction.
package network

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/peer"
)

// MaxNodes bounds node ids.
const MaxNodes = 1023

// Conditions is how the network treats messages on links that are not cut.
type Conditions struct {
	Delay time.Duration // a message takes between a half of this and all of it

	// The chances that a message is lost, sent twice, or held up and overtaken.
	Loss, Repeat, Straggle float64
	// StraggleFor is the longest that a straggler or a repeat is held up.
	StraggleFor time.Duration

	// Drops is the chance that a packet between two regions is dropped, so that TCP must send it again.
	Drops float64
	// Jitter is the most that is added to the delay of a message between two regions.
	Jitter time.Duration
}

// Network joins the nodes of one world.
type Network struct {
	Conditions
	geography.Geography // its round trips come on top of the Conditions
	// LastRequest is when the last of the requests that have been sent so far will have arrived.
	LastRequest time.Duration
	// Lose, if set, picks messages to be lost.
	Lose func(topic peer.Topic, message []byte) bool

	// Addr returns the address at which a node now listens. What is sent to another is lost.
	Addr func(keyspace.NodeID) string

	world  *world.World
	ports  [MaxNodes + 1]*Port
	slow   [MaxNodes + 1]time.Duration // added to all that a node sends
	clones [MaxNodes + 1]*Port
	copies [MaxNodes + 1]*Port   // at addresses of their own
	links  [MaxNodes + 1][]*link // see link

	regions [MaxNodes + 1]string
}

// link is one direction between two nodes.
type link struct {
	cuts           int
	arrival        [peer.Lanes]time.Duration // of the last message that kept its place
	holding        bool
	passHeartbeats bool     // despite holding
	diverted       bool     // to the receiver's clone
	held           []func() // deliveries
}

// link finds or makes one. Most networks have only a few nodes.
func (n *Network) link(from, to keyspace.NodeID) *link {
	for len(n.links[from]) <= int(to) {
		n.links[from] = append(n.links[from], new(link))
	}
	return n.links[from][to]
}

// New returns a network with no nodes.
func New(w *world.World, conditions Conditions) *Network {
	return &Network{Conditions: conditions, Addr: noAddress, world: w}
}

// noAddress suits a test in which nobody moves: every node is then where the others think.
func noAddress(keyspace.NodeID) string { return "" }

// Port is one process's peer.Network.
type Port struct {
	// AddrOf says where the process thinks that a node is.
	AddrOf func(keyspace.NodeID) string
	// Addr is where the process says that it listens.
	Addr string
	// Cluster is the one that the process belongs to. It hears no other's.
	Cluster uint64
	// Nodes, if set, has the past of each process vetted before that is first heard.
	Nodes peer.Registry

	vetted   [MaxNodes + 1]*Port
	network  *Network
	node     keyspace.NodeID
	process  *world.Process
	mux      *peer.Mux
	refusing bool // the process is dead, and its machine says so
}

// Port returns a port that can send. It receives once it is told to Listen.
func (n *Network) Port(node keyspace.NodeID, p *world.Process, mux *peer.Mux) *Port {
	return &Port{AddrOf: noAddress, network: n, node: node, process: p, mux: mux}
}

// Listen makes p the receiver of its node's messages, those on their way included.
func (p *Port) Listen() { p.network.ports[p.node] = p }

// ListenAsClone makes p the receiver of what is diverted from its node.
func (p *Port) ListenAsClone() { p.network.clones[p.node] = p }

// ListenAsCopy makes p the receiver of what is sent to its node at p's address.
func (p *Port) ListenAsCopy() { p.network.copies[p.node] = p }

// Divert has a clone of to receive what from sends, as if from knew only that one's address, or ends that.
func (n *Network) Divert(from, to keyspace.NodeID, diverted bool) {
	n.link(from, to).diverted = diverted
}

func (n *Network) receiver(from, to keyspace.NodeID) *Port {
	if n.link(from, to).diverted {
		return n.clones[to]
	}
	return n.ports[to]
}

// Refuse is a machine's answer once its process is dead: it breaks the connections and accepts no more.
func (n *Network) Refuse(node keyspace.NodeID) {
	if p := n.ports[node]; p != nil && !p.refusing {
		p.refusing = true
		for other := range n.ports {
			n.Reset(node, keyspace.NodeID(other))
		}
	}
}

// Reset tells node to that its connection with from has broken, if word can reach it.
func (n *Network) Reset(from, to keyspace.NodeID) {
	if p := n.ports[to]; p != nil && from != to && n.link(from, to).cuts == 0 {
		p.process.Post(n.Transit()+n.distance(from, to), func() { p.mux.Reset(from) })
	}
}

// Cut loses all that from sends to to, until mend is called.
func (n *Network) Cut(from, to keyspace.NodeID) (mend func()) {
	n.link(from, to).cuts++
	return func() { n.link(from, to).cuts-- }
}

// Parted reports whether the link between two nodes is cut in either direction, so that no call gets an answer.
func (n *Network) Parted(a, b keyspace.NodeID) bool { return n.link(a, b).cuts+n.link(b, a).cuts > 0 }

// Slow delays all that a node sends to its peers, until mend is called.
func (n *Network) Slow(node keyspace.NodeID, by time.Duration) (mend func()) {
	n.slow[node] += by
	return func() { n.slow[node] -= by }
}

// Hold keeps back all that from sends to to, and delivers it on release, even over a cut.
func (n *Network) Hold(from, to keyspace.NodeID) (release func()) {
	l := n.link(from, to)
	l.holding = true
	return func() {
		for _, deliver := range l.held {
			n.world.After(0, deliver)
		}
		l.holding, l.passHeartbeats, l.held = false, false, nil
	}
}

// PassHeartbeats exempts heartbeats from a Hold, so that the sender is not taken for dead.
func (n *Network) PassHeartbeats(from, to keyspace.NodeID) { n.link(from, to).passHeartbeats = true }

// Overtake lets what from sends next pass what is held, as a new connection passes an old one.
func (n *Network) Overtake(from, to keyspace.NodeID) { n.link(from, to).holding = false }

// Transit draws the time that a message takes if nothing holds it up.
func (n *Network) Transit() time.Duration { return n.world.Between(n.Delay/2, n.Delay) }

// Lag draws the further time for which a message is held up, which is usually none.
func (n *Network) Lag() time.Duration {
	if !n.world.Chance(n.Straggle) {
		return 0
	}
	return n.world.Spread(n.Delay, n.StraggleFor)
}

// Send implements peer.Network.
func (p *Port) Send(to keyspace.NodeID, topic peer.Topic, message []byte) bool {
	n, w := p.network, p.network.world
	if !p.process.Alive() {
		return false
	}
	if to == 0 || to == p.node || len(message) > peer.MaxMessageBytes {
		w.Failf("n%d sent %d bytes on topic %d to n%d", p.node, len(message), topic, to)
	}
	w.AddToDigest(message)
	receiver, reaches := p.route(to)
	if !reaches {
		return true
	}
	l := n.link(p.node, to)
	if l.cuts > 0 || w.Chance(n.Loss) || n.Lose != nil && n.Lose(topic, message) {
		return true
	}
	listening := receiver()
	if listening != nil && listening.refusing {
		return false
	} else if listening != nil && !listening.hears(p) {
		return true
	}
	message = slices.Clone(message)
	deliver := func() {
		if r := receiver(); listening != nil || r != nil && r.hears(p) { // nothing comes without a handshake
			n.deliver(p.node, r, topic, message)
		}
	}
	if l.holding && !(l.passHeartbeats && topic == peer.Heartbeat) {
		l.held = append(l.held, deliver)
		return true
	}
	arrival := &l.arrival[topic.Lane()]
	far := n.distance(p.node, to) + n.jitter(p.node, to) + n.resending(p.node, to)
	*arrival = max(*arrival, w.Now()+n.Transit()+far+n.slow[p.node])
	at := *arrival + n.Lag()
	if topic == peer.Request || topic == peer.Relay {
		n.LastRequest = max(n.LastRequest, at)
	}
	w.After(at-w.Now(), deliver)
	if topic.Lane() != peer.Forward && w.Chance(n.Repeat) {
		w.After(n.distance(p.node, to)+w.Spread(n.Delay, n.StraggleFor), deliver)
	}
	return true
}

// hears stands for the handshake.
func (p *Port) hears(from *Port) bool {
	onRecord := p.AddrOf(from.node)
	if p.Cluster != from.Cluster || onRecord != "" && onRecord != from.Addr {
		return false
	}
	if p.vetted[from.node] != from && p.Nodes != nil && p.Nodes.VetPast(from.node, from.Nodes.Past(p.node)) != nil {
		return false
	}
	if onRecord != from.Addr {
		return false
	}
	p.vetted[from.node] = from
	return true
}

// route reports whether a node is where p thinks, and returns how to find the process that is there when a message arrives.
func (p *Port) route(to keyspace.NodeID) (receiver func() *Port, reaches bool) {
	n, addr := p.network, p.AddrOf(to)
	if n.copies[to] != nil && n.copies[to].Addr == addr {
		return func() *Port { return n.copies[to] }, true
	}
	return func() *Port { return n.receiver(p.node, to) }, addr == n.Addr(to)
}

func (n *Network) deliver(from keyspace.NodeID, p *Port, topic peer.Topic, message []byte) {
	if p == nil {
		return
	}
	p.process.Post(0, func() {
		if err := p.mux.Deliver(from, topic, message); err != nil {
			n.world.Failf("n%d could not read a message from n%d on topic %d: %w", p.node, from, topic, err)
		}
	})
}
