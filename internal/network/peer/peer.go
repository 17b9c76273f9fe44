// Package peer is how the parts of one node talk to their counterparts on
// another: one-way messages, addressed by node id and topic.
//
// Messages may be lost, delayed or reordered, and except on the Forward lane
// repeated. Every protocol above is safe under all of that, and retries for
// itself. Package transport carries them over TCP; the simulator has its own.
//
// A node is heard only by those who have it on record at the address where it listens.
// A sender anywhere else may be running on a copy of its folder. So may one whose past they refuse: see Registry.
package peer

import "github.com/larchkv/larch/internal/base/keyspace"

// Format is the version of the handshake, in which nodes learn each other's builds. Raising it would end rolling
// upgrades. Package formats has the versions of all that they say afterwards.
const Format = 11

// MaxMessageBytes bounds one message.
const MaxMessageBytes = 16 << 20

// Topic says which part of a node a message is for. The numbers are part of the wire format.
type Topic uint8

// The topics.
const (
	Heartbeat      Topic = iota + 1 // node liveness
	Replica                         // between the replicas of one range
	ReadIndex                       // a leader checks, for its reads, that it still leads
	Snapshot                        // a range's state, in chunks
	Directory                       // changes to the directory, passed from node to node
	Placement                       // a receiver's consent to a move
	Request                         // commands forwarded to a leader
	Reply                           // and their answers
	CatchUp                         // like Replica, for old entries that a follower missed
	Readiness                       // a node that has started asks whether it has caught up
	Relay                           // requests and replies that go round a dead link
	RelayConsensus                  // and likewise the messages of the other two lanes
	RelayBulk
	Round       // the next entries of many ranges, from their leader
	RoundSynced // and the acknowledgements of those
	Saves       // a leader's saves, which followers install in place of executing its entries
	Merge       // the leader of two neighbours asks their replicas whether they can merge
	topics
)

// Lane is a connection of its own, so that one kind of traffic does not queue behind another.
type Lane uint8

// The lanes.
const (
	Consensus Lane = iota // small, and must be prompt
	Bulk                  // large, and can wait
	Forward               // on behalf of clients
	Lanes
)

// Lane returns the lane on which t travels.
func (t Topic) Lane() Lane {
	switch t {
	case Snapshot, Directory, CatchUp, RelayBulk, Saves:
		return Bulk
	case Request, Reply, Relay:
		return Forward
	default:
		return Consensus
	}
}

// Borrowed reports whether the memory of a message on t is used again once its Handler has returned.
func (t Topic) Borrowed() bool { return t == Round || t == RoundSynced || t == ReadIndex || t == Saves }

// Network sends messages to other nodes.
type Network interface {
	// Send copies message and returns at once. If too much is already queued for
	// that node, or it is known to be unreachable, the message is dropped and Send
	// returns false. True promises nothing.
	Send(to keyspace.NodeID, topic Topic, message []byte) bool
}

// A Registry tells a Network where the nodes are, and which of them to hear. Its methods do not block.
type Registry interface {
	// Address returns where a node listens, or "" if that is not known.
	Address(keyspace.NodeID) string
	// Past returns what this node says of its folder whenever it connects to another.
	Past(to keyspace.NodeID) []byte
	// VetPast says why a node that connects with that past must not be heard, if it must not.
	// It is not asked of a node that has another address on record, but it is of one that is not known.
	VetPast(from keyspace.NodeID, past []byte) error
}

// Buffered is a Network that holds what it is sent for a while.
type Buffered interface {
	// AfterSending calls done when the messages so far sent to a node on a topic take memory no longer.
	AfterSending(to keyspace.NodeID, topic Topic, done func())
}

// Handler takes a message, which it must not change, and may keep unless its topic is Borrowed. It runs on a
// network reader, so it must wait for neither a disk nor a queue. An error
// means that the message was malformed.
type Handler func(from keyspace.NodeID, message []byte) error

// Mux hands what arrives to the parts of a node. They all register before the network starts.
type Mux struct {
	handlers [topics]Handler
	resets   []func(keyspace.NodeID)
}

// Handle registers the handler for a topic.
func (m *Mux) Handle(topic Topic, h Handler) { m.handlers[topic] = h }

// OnReset registers f to hear of Reset.
func (m *Mux) OnReset(f func(keyspace.NodeID)) { m.resets = append(m.resets, f) }

// Deliver is called by the network for each message. Unknown topics are ignored.
func (m *Mux) Deliver(from keyspace.NodeID, topic Topic, message []byte) error {
	if topic >= topics || m.handlers[topic] == nil {
		return nil
	}
	return m.handlers[topic](from, message)
}

// Reset is called by the network when a node's connection breaks or is refused,
// which is the first sign of a dead process. Closing an idle one is no reset.
func (m *Mux) Reset(node keyspace.NodeID) {
	for _, f := range m.resets {
		f(node)
	}
}
