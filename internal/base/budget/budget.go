// Package budget is the memory that a node has for requests and replies.
// Whoever is about to use some claims it first, and is slowed if there is none.
//
// A connection works ahead, on many commands at once, only with memory that is
// to be had without waiting: see Account. Failing that it has one command at a
// time, and waits its turn for that one's memory: see Pool. Three rules keep
// this free of deadlock:
//
//   - Nobody waits for a TryPool, so its memory may be held while waiting for anything.
//   - The pools are taken in order: Requests, Replies, and then another node's Peers.
//   - Nobody who waits for a pool holds a part of it that cannot be released meanwhile.
//
// A reply's size is not known beforehand. So a read carries a reply size limit, which is the memory that has been
// claimed for it, and is told what it needs if that is too little: see command.Command.
//
// The package starts no goroutine and reads no clock.
package budget

const (
	// Each part of a Budget is one in so many of the node's memory.
	tryPoolShare  = 16
	requestsShare = 32
	repliesShare  = 16
	peersShare    = 32
	callsShare    = 16
	outboxShare   = 32

	// AmpleBytes is the memory beyond which a node's budget grows no more: longer queues would only add delay.
	AmpleBytes = 4 << 30
)

// Budget is one node's memory for requests and replies, divided by use.
type Budget struct {
	TryPool  TryPool // for clients' commands and replies, when they need not wait
	Calls    TryPool // for gRPC calls, which cannot be made to wait, and are refused
	Requests Pool    // for a large command, from before it is read until it is answered
	Replies  Pool    // for a large reply, from before it is asked for until the client has it
	Peers    Pool    // likewise for a large reply to another node
	Outbox   TryPool // for Raft's messages, while they wait for a slow node
}

// New returns the budget of a node with that much memory in all.
func New(memoryBytes int64) *Budget {
	total, b := int(min(memoryBytes, AmpleBytes)), new(Budget)
	b.TryPool.limit, b.Calls.limit, b.Outbox.limit = total/tryPoolShare, total/callsShare, total/outboxShare
	b.Requests.limit, b.Replies.limit, b.Peers.limit = total/requestsShare, total/repliesShare, total/peersShare
	return b
}

// Used returns the bytes that are claimed.
func (b *Budget) Used() int {
	return b.TryPool.Used() + b.Calls.Used() + b.Requests.Used() + b.Replies.Used() + b.Peers.Used() + b.Outbox.Used()
}

// Limit returns the bytes that can be claimed.
func (b *Budget) Limit() int {
	return b.TryPool.limit + b.Calls.limit + b.Requests.limit + b.Replies.limit + b.Peers.limit + b.Outbox.limit
}

// Waiting counts the claims that await their turn.
func (b *Budget) Waiting() int { return b.Requests.Waiting() + b.Replies.Waiting() + b.Peers.Waiting() }

// Contended reports whether any client is waiting for memory that other clients hold.
func (b *Budget) Contended() bool { return b.Requests.Waiting()+b.Replies.Waiting() > 0 }
