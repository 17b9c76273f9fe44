package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Kind says what a Message is. The numbers are part of the wire format.
type Kind uint8

// Each kind lists the fields of Message that it uses.
const (
	Raft             Kind = iota + 1 // Raft; from a leader also its Boot, Needed, and Number, up to which followers may trim; with a vote, End, Age, and in Number the voter's backlog
	Missing                          // the replica addressed has no state on its node; Number is 1 if room is kept for its snapshot
	Removed                          // Descriptor, which proves that the recipient has been removed from the range
	RecoveryRequest                  // Number, to be echoed, or zero for no response; End, which I have applied; Term, to move to first
	RecoveryResponse                 // Number, Term, End, SeenAt, Descriptor, Normal, Waived, Incarnations, Age
	Checksum                         // Number is the sum of the state at End
	Diverged                         // the recipient's state differs from the majority's
	TailRequest                      // End, my last entry; Number, my commit index
	Tail                             // Raft, an append of entries that no leader sends: see offerTail
	MissedRequest                    // Number, my descriptor's epoch; End, whose Index is my commit index
	Missed                           // Raft, an append of committed entries that no leader sends: see offerMissed
	Stranded                         // like Missing, but the sender has a merge in its log: see OfferCommitted
	KeysWanted                       // Descriptor, of a dismissed state that keeps out a snapshot; it goes to a node, and to no replica
	KeysHeld                         // Descriptor, of a running replica that has some of those keys
	Checksumming                     // End, whose checksum the sender is still at work on; from format 11

	// These are from format 12.

	ShortcutWanted // the sender has a long backlog, and would take a snapshot in its place
	RespiteWanted  // the sender's log is too large, and it would rather take no entries
	Respite        // Number, the leader's term; see grantRespite
)

// Message goes from one replica of a range to another.
type Message struct {
	Kind         Kind
	Node         keyspace.NodeID // at the other end; not encoded
	Range        keyspace.RangeID
	From, To     keyspace.ReplicaID
	Stamp        fence.Stamp        // for the host to set, and to check
	Incarnations fence.Incarnations // likewise, if the message TellsIncarnations or ChangesMembers

	Raft       *pb.Message
	Number     uint64
	Boot       uint64
	Age        time.Duration // the least that the entries up to End can have; see rangeClock
	Term       uint64
	End        raftlog.EntryID
	SeenAt     keyspace.NodeID // whose log ended there, if the sender only passes that on
	Descriptor *keyspace.Descriptor
	Needed     health.Shortage      // the worst at which the recipient should still take the entries
	Normal     bool                 // the sender is not recovering itself
	Waived     []keyspace.ReplicaID // the members whose answers the sender does without
}

// Reply returns a message of the given kind that goes back the way m came.
func (m *Message) Reply(kind Kind) Message {
	return Message{Kind: kind, Range: m.Range, From: m.To, To: m.From, Node: m.Node}
}

// ReplyRemoved tells m's sender of a descriptor that proves its removal.
func (m *Message) ReplyRemoved(proof *keyspace.Descriptor) Message {
	reply := m.Reply(Removed)
	reply.Descriptor = proof
	return reply
}

// ExpectsReply reports whether m's sender is waiting to hear from its recipient.
func (m *Message) ExpectsReply() bool {
	t := m.Raft.GetType()
	return m.Kind == RecoveryRequest || t == pb.MsgApp || t == pb.MsgHeartbeat || t == pb.MsgPreVote || t == pb.MsgVote
}

// TellsIncarnations reports whether the host must add what it knows of the members' incarnations: see package fence.
// The messages of a recovery may have them too, but as the replica gave them.
func (m *Message) TellsIncarnations() bool { return m.Raft.GetType() == pb.MsgVoteResp }

// ChangesMembers reports whether m carries a change of members, with which incarnations go too.
func (m *Message) ChangesMembers() bool {
	return slices.ContainsFunc(m.Raft.GetEntries(), func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
}

// Append encodes m. Raft's messages get an encoding of our own, which decodes
// with two allocations where protobuf takes a dozen.
func (m *Message) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(append(b, byte(m.Kind)), m.Range), m.From), m.To)
	b = wire.Uint(m.Incarnations.Append(m.Stamp.Append(b)), m.Number)
	switch m.Kind {
	case Raft, Tail, Missed:
		b = appendRaft(wire.Int(wire.Uint(b, m.Boot), m.Needed), m.Raft)
		if m.Raft.GetType() == pb.MsgVoteResp {
			b = wire.Int(wire.Uint(wire.Uint(b, m.End.Index), m.End.Term), m.Age)
		}
	case RecoveryResponse:
		b = wire.List(b, m.Waived, func(id keyspace.ReplicaID, b []byte) []byte { return wire.Uint(b, id) })
		b = wire.Uint(wire.Uint(wire.Uint(b, m.Term), m.End.Index), m.End.Term)
		return wire.Uint(wire.Int(wire.Bool(m.Descriptor.Append(b), m.Normal), m.Age), m.SeenAt)
	case RecoveryRequest, TailRequest, MissedRequest:
		return wire.Uint(wire.Uint(wire.Uint(b, m.Term), m.End.Index), m.End.Term)
	case Checksum, Checksumming:
		return wire.Uint(b, m.End.Index)
	case Removed, KeysWanted, KeysHeld:
		return m.Descriptor.Append(b)
	}
	return b
}

func appendRaft(b []byte, m *pb.Message) []byte {
	b = wire.Uint(wire.Uint(append(b, byte(m.GetType())), m.GetTerm()), m.GetLogTerm())
	b = wire.Uint(wire.Uint(b, m.GetIndex()), m.GetCommit())
	b = wire.Bytes(wire.Uint(wire.Bool(b, m.GetReject()), m.GetRejectHint()), m.Context)
	b = wire.Len(b, len(m.Entries))
	for _, e := range m.Entries {
		b = wire.Bytes(wire.Bool(wire.Uint(b, e.GetTerm()), e.GetType() == pb.EntryConfChange), e.Data)
	}
	return b
}

// decoded is a message with the memory for all that raft's message points to.
type decoded struct {
	Message
	raft                               pb.Message
	term, logTerm, index, commit, hint uint64
	kind                               pb.MessageType
	reject                             bool
	one                                [1]*pb.Entry
}

// Decode reads a message from a node. It may share memory with data.
func Decode(from keyspace.NodeID, data []byte) (*Message, error) {
	r := wire.Read(data)
	d := new(decoded)
	m := &d.Message
	m.Kind, m.Range, m.Node = Kind(r.Byte()), keyspace.RangeID(r.Uint()), from
	m.From, m.To = keyspace.ReplicaID(r.Uint()), keyspace.ReplicaID(r.Uint())
	m.Stamp, m.Incarnations, m.Number = fence.ReadStamp(&r), fence.ReadIncarnations(&r), r.Uint()
	switch m.Kind {
	case Raft, Tail, Missed:
		m.Boot, m.Needed = r.Uint(), health.Shortage(r.Int())
		if d.readRaft(&r, len(data)); d.kind == pb.MsgVoteResp {
			m.End.Index, m.End.Term, m.Age = r.Uint(), r.Uint(), time.Duration(r.Int())
		}
	case RecoveryResponse:
		m.Waived = readReplicas(&r)
		m.Term, m.End.Index, m.End.Term, m.Descriptor = r.Uint(), r.Uint(), r.Uint(), keyspace.ReadDescriptor(&r)
		m.Normal, m.Age, m.SeenAt = r.Bool(), time.Duration(r.Int()), keyspace.NodeID(r.Uint())
	case RecoveryRequest, TailRequest, MissedRequest:
		m.Term, m.End.Index, m.End.Term = r.Uint(), r.Uint(), r.Uint()
	case Checksum, Checksumming:
		m.End.Index = r.Uint()
	case Removed, KeysWanted, KeysHeld:
		m.Descriptor = keyspace.ReadDescriptor(&r)
	case Missing, Diverged, Stranded, ShortcutWanted, RespiteWanted, Respite:
	default:
		r.Fail()
	}
	return m, r.Err()
}

func readReplicas(r *wire.Reader) (ids []keyspace.ReplicaID) {
	for n := r.Len(); n > 0 && r.Err() == nil; n-- { // wire.ReadList would move every message's reader to the heap
		ids = append(ids, keyspace.ReplicaID(r.Uint()))
	}
	return ids
}

func (d *decoded) readRaft(r *wire.Reader, messageBytes int) {
	d.kind, d.term, d.logTerm, d.index, d.commit = pb.MessageType(r.Byte()), r.Uint(), r.Uint(), r.Uint(), r.Uint()
	d.reject, d.hint = r.Bool(), r.Uint()
	m := &d.raft
	m.Type, m.From, m.To, m.Term, m.LogTerm = &d.kind, (*uint64)(&d.From), (*uint64)(&d.To), &d.term, &d.logTerm
	m.Index, m.Commit, m.Reject, m.RejectHint = &d.index, &d.commit, &d.reject, &d.hint
	m.Context, m.Entries, d.Raft = r.Bytes(), d.one[:0], m
	for i, n := uint64(1), uint64(r.Len()); i <= n && r.Err() == nil; i++ {
		id := raftlog.EntryID{Index: d.index + i, Term: r.Uint()}
		change, data := r.Bool(), r.Bytes()
		if len(data) > raftlog.MaxEntryBytes {
			r.Fail()
		}
		m.Entries = append(m.Entries, raftlog.NewEntry(id, change, wire.Keep(data, messageBytes)))
	}
	switch d.kind {
	case pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgTimeoutNow,
		pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		if d.term == 0 { // raft would take it for one of its own
			r.Fail()
		}
	default:
		r.Fail()
	}
}
