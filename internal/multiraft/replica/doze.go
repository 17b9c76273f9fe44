package replica

import (
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Nearly all that a follower ever does is to take the next entries from the
// leader that it knows, and raft makes several messages of each. But all
// of a follower's state is in its log, apart from who leads. So a follower in
// good standing dozes: it drops its RawNode, extends its log by itself, and makes
// a new RawNode as soon as there is anything to decide.
//
// While it dozes its term, its vote and its members cannot change, no entry is
// overwritten, and none that it has yet to apply is a split or a change of members.

// Committed entries that nobody is waiting for gather this far before they are applied.
// Together they find the range's memory in the processor's cache, and wake fewer workers.
const (
	gatherBytes = 24 << 10
	gatherTime  = 200 * time.Millisecond
)

// dozer is what a dozing follower has gathered.
type dozer struct {
	gathered int64         // the weight of the entries taken since the last were handed over
	handAt   time.Duration // zero if none of them is committed
}

func (r *Replica) dozing() bool { return r.raft == nil }

// doze lets go of raft, if nothing is under way.
func (r *Replica) doze() {
	following := r.leadership == nil && r.leader != 0 && !r.summoned() && !r.stirred
	if following && r.log.Recovery == raftlog.Normal && r.applied.Index >= r.structural && !r.waiting() {
		r.raft = nil
	}
}

// awaken makes a new RawNode, which follows the leader that we do.
func (r *Replica) awaken() {
	r.startRaft()
	r.dozer = dozer{}
	r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(r.leader)), Term: new(r.log.Term), Context: reminder})
	r.drain() // raft reports only changes, so it must have reported this leader before it can report losing it
}

// reminder marks the heartbeat by which a new RawNode learns its leader, so that the answer is not sent.
var reminder = []byte{0}

// takeDozing deals with a message if that needs no decision, and reports whether it did.
func (r *Replica) takeDozing(m *Message) bool {
	switch {
	case !r.followsOn(m):
		return false
	case r.CrossCheck:
		rafts := r.raftsOutcome(m.Raft)
		r.checkDozed(rafts, r.extend(m.Raft))
	default:
		r.extend(m.Raft)
	}
	return true
}

// followsOn reports whether a message is our leader's heartbeat, or its next entries of writes.
func (r *Replica) followsOn(m *Message) bool {
	in, last := m.Raft, r.log.Last()
	if m.From != r.leader || in.GetTerm() != r.log.Term {
		return false
	}
	if in.GetType() == pb.MsgHeartbeat {
		return in.GetCommit() <= last.Index
	}
	return in.GetType() == pb.MsgApp && last == raftlog.EntryID{Index: in.GetIndex(), Term: in.GetLogTerm()} &&
		!slices.ContainsFunc(in.Entries, entry.MayChangeDescriptor)
}

// extend takes a message that follows on, and returns the index that it will acknowledge, if any.
func (r *Replica) extend(in *pb.Message) uint64 {
	if in.GetType() == pb.MsgHeartbeat {
		r.log.Commit = max(r.log.Commit, in.GetCommit())
		r.host.Send(r.wrap(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), To: in.From, Term: in.Term}))
		return 0
	}
	end := r.log.Last().Index + uint64(len(in.Entries))
	r.log.Commit = max(r.log.Commit, min(in.GetCommit(), end))
	r.gathered += raftlog.Weight(in.Entries)
	r.write(in.Entries, false, r.acknowledge(end))
	return end
}

// acknowledgement is a Write with room for its one message: the promise to the leader that we have some entries.
type acknowledgement struct {
	Write
	message     [1]Message
	raft        pb.Message
	term, index uint64
}

var spareAcknowledgements = sync.Pool{New: func() any { return new(acknowledgement) }}

func (r *Replica) acknowledge(index uint64) *acknowledgement {
	a := spareAcknowledgements.Get().(*acknowledgement)
	a.term, a.index = r.log.Term, index
	a.raft.Type, a.raft.Term, a.raft.Index = appendResponse, &a.term, &a.index
	a.message[0] = r.message(Raft, r.leader)
	a.message[0].Raft, a.Replica, a.Messages = &a.raft, r, a.message[:]
	return a
}

// Synced implements raftlog.Waiter.
func (a *acknowledgement) Synced() {
	a.Write.Synced() // it is not Awaited, so the host has done with it
	spareAcknowledgements.Put(a)
}

var appendRequest, appendResponse = pb.MsgApp.Enum(), pb.MsgAppResp.Enum()

// gather reports whether committed entries should wait for more.
func (r *Replica) gather() bool {
	if r.desc.IsDirectory() {
		r.handAt = r.now // its followers feed their nodes' maps and tokens
	} else if r.handAt == 0 {
		r.handAt = r.now + gatherTime
	}
	return !r.overdue()
}

// overdue reports whether committed entries have gathered enough.
func (r *Replica) overdue() bool {
	return r.handAt != 0 && (r.now >= r.handAt || r.gathered >= gatherBytes)
}
