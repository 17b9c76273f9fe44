package replica

import (
	"time"
	"unsafe"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// The fast paths serve many ranges together. A round's entries go to each peer in one message and to the log in one
// record, and one message acknowledges them. Those messages are only lists: each item stands for exactly one of Raft's
// messages, about one range, and means the same by itself. So nothing is remembered of a round once it has been sent,
// and an item that a fast path cannot take is turned into its Message and given to raft.

// Envelope is what all the items of one message have in common.
type Envelope struct {
	Node  keyspace.NodeID // at the other end; not encoded
	Stamp fence.Stamp
	Boot  uint64 // of the sender
}

// Append encodes e. The items follow it, to the end of the message.
func (e *Envelope) Append(b []byte) []byte { return wire.Uint(e.Stamp.Append(b), e.Boot) }

// ReadEnvelope decodes the beginning of a message from a node.
func ReadEnvelope(from keyspace.NodeID, in *wire.Reader) Envelope {
	return Envelope{Node: from, Stamp: fence.ReadStamp(in), Boot: in.Uint()}
}

// Item names an entry, and the replicas between which word of it passes. Both are in the entry's term.
// By itself it is an acknowledgement: the sender has that entry, and all before it, on disk.
type Item struct {
	Range    keyspace.RangeID
	From, To keyspace.ReplicaID
	raftlog.EntryID
}

// Append encodes it.
func (it *Item) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, it.Range), it.From), it.To)
	return wire.Uint(wire.Uint(b, it.Term), it.Index)
}

// Read decodes what Append wrote.
func (it *Item) Read(in *wire.Reader) {
	it.Range, it.From, it.To = keyspace.RangeID(in.Uint()), keyspace.ReplicaID(in.Uint()), keyspace.ReplicaID(in.Uint())
	it.Term, it.Index = in.Uint(), in.Uint()
	if it.Term == 0 || it.From == it.To { // raft would take it for a message of its own
		in.Fail()
	}
}

// Acknowledgement returns the message for which it stands.
func (it *Item) Acknowledgement(from Envelope) *Message {
	return it.message(from, &pb.Message{Type: pb.MsgAppResp.Enum(), Index: new(it.Index)})
}

func (it *Item) message(from Envelope, m *pb.Message) *Message {
	m.From, m.To, m.Term = new(uint64(it.From)), new(uint64(it.To)), new(it.Term)
	return &Message{Kind: Raft, Node: from.Node, Stamp: from.Stamp, Range: it.Range, From: it.From, To: it.To, Raft: m}
}

// NextEntry is a leader's append of one entry of writes, which follows an entry of the same term.
type NextEntry struct {
	Item
	Commit uint64 // less than the Index
	Floor  uint64 // up to which the follower may trim its log
	Data   []byte
}

// Append encodes e.
func (e *NextEntry) Append(b []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Uint(e.Item.Append(b), e.Index-e.Commit), e.Index-e.Floor), e.Data)
}

// Read decodes what Append wrote. The Data is part of the input.
func (e *NextEntry) Read(in *wire.Reader) {
	e.Item.Read(in)
	e.Commit, e.Floor, e.Data = e.Index-in.Uint(), e.Index-in.Uint(), in.Bytes()
	if e.Commit >= e.Index || len(e.Data) > raftlog.MaxEntryBytes || !entry.IsWrites(e.Data) {
		in.Fail()
	}
}

// Message returns the one for which e stands. It has a copy of the Data.
func (e *NextEntry) Message(from Envelope) *Message {
	m := e.message(from, &pb.Message{
		Type: pb.MsgApp.Enum(), Index: new(e.Index - 1), LogTerm: new(e.Term), Commit: new(e.Commit),
		Entries: []*pb.Entry{raftlog.NewEntry(e.EntryID, false, append([]byte(nil), e.Data...))},
	})
	m.Number, m.Boot = e.Floor, from.Boot
	return m
}

// Round gathers what the fast paths of many replicas append and send. A replica adds one entry at most. Nothing else
// may then be asked of it until the round's Entries have been given to the log.
type Round struct {
	Entries []raftlog.Next
	// Promises are the acknowledgements that fall due when the log has synced the Entries. A leader's is to itself.
	Promises []Item
	Bytes    int // of the Entries
	// Outboxes are those of the nodes that the round has had to do with. Some may be empty.
	Outboxes []*Outbox

	now          time.Duration
	moment       moment
	shortOfSpace bool
	works        preparedWorks
	byNode       map[keyspace.NodeID]*Outbox
}

// Outbox has a round's entries for one node.
type Outbox struct {
	Node  keyspace.NodeID
	Items []byte // each an encoded NextEntry

	neighbour liveness.Neighbour // as it was when the round first asked
}

// BeginFollowing empties the round, for entries that had arrived by a local time.
func (round *Round) BeginFollowing(now time.Duration) {
	clear(round.Entries)
	round.Entries, round.Promises, round.Bytes, round.now = round.Entries[:0], round.Promises[:0], 0, now
}

// BeginLeading empties the round, for writes that have already arrived.
func (round *Round) BeginLeading(s *Settings, shortOfSpace bool) {
	round.BeginFollowing(s.Runtime.Now())
	round.moment, round.shortOfSpace, round.Outboxes = s.moment(), shortOfSpace, round.Outboxes[:0]
	if round.byNode == nil {
		round.byNode = map[keyspace.NodeID]*Outbox{}
	}
	clear(round.byNode)
}

func (round *Round) add(log *raftlog.Range, data []byte, promise Item) {
	round.Entries = append(round.Entries, raftlog.Next{Range: log, Data: data})
	round.Promises, round.Bytes = append(round.Promises, promise), round.Bytes+len(data)
}

// outbox returns a node's, reusing the memory of an earlier round's.
func (round *Round) outbox(node keyspace.NodeID, host Host) *Outbox {
	if out := round.byNode[node]; out != nil {
		return out
	}
	n := len(round.Outboxes)
	if n == cap(round.Outboxes) || round.Outboxes[:n+1][n] == nil {
		round.Outboxes = append(round.Outboxes, new(Outbox))
	}
	round.Outboxes = round.Outboxes[:n+1]
	out := round.Outboxes[n]
	out.Node, out.Items, out.neighbour, round.byNode[node] = node, out.Items[:0], host.Neighbour(node), out
	return out
}

// Prefetch asks the processor for the memory that the fast paths of some replicas are about to use. A range is
// visited once in some milliseconds, and is never in the cache. Each loop follows pointers that the last has fetched.
func Prefetch(replicas []*Replica) {
	const (
		replicaBytes  = unsafe.Offsetof(Replica{}.election) + unsafe.Offsetof(election{}.campaignAt)
		followerBytes = unsafe.Offsetof(follower{}.catchUp) + unsafe.Offsetof(catchUp{}.after)
	)
	for _, r := range replicas {
		prefetch.Write((*[replicaBytes]byte)(unsafe.Pointer(r)))
	}
	for _, r := range replicas {
		prefetch.Write(r.log)
		if r.leadership != nil {
			prefetch.Write(r.leadership)
			prefetch.Write(unsafe.SliceData(r.proposer.proposals))
			prefetch.Write(unsafe.SliceData(r.clock.undispatched))
		}
	}
	for _, r := range replicas {
		r.log.Prefetch()
		if len(r.proposer.proposals) > 0 {
			r.proposer.proposals[0].prepared.prefetch()
		}
		if l := r.leadership; l != nil {
			for i := range l.followers {
				prefetch.Write((*[followerBytes]byte)(unsafe.Pointer(&l.followers[i])))
			}
		}
	}
}
