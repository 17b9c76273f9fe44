package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Committed entries that nobody is waiting for are batched this far before they are applied.
// Together they find the range's memory in the processor's cache, and wake fewer workers.
const (
	applyBatchBytes = 24 << 10
	applyBatchTime  = 200 * time.Millisecond
)

// followerFastPath takes the leader's next entries and acknowledges them, without raft. It drops the
// RawNode altogether, and makes a new one as soon as there is anything to decide. Entries come by Follow, in a
// round, or in a step if the leader has sent them through raft.
//
// This is safe because all of a follower's state is in its log, apart from who leads. A new RawNode
// starts from that log, as after a restart, and one heartbeat tells it the leader. Unlike after a restart,
// it may take for stable some entries that have yet to be synced. That does no harm, since persist holds back every
// acknowledgement and vote until all before it is synced, and LogSynced drops what was meant for an earlier RawNode.
//
// While it is active:
//
//   - The term and the vote cannot change. It takes messages only from the leader that
//     it knows, in the present term, and only heartbeats and appends.
//   - No entry is overwritten. An append must follow on from the last entry, by index and
//     by term, which is Raft's own check that the two logs match up to there.
//   - The commit index never passes the last entry that is known to match the leader's. After an append that is the
//     append's last. A heartbeat's commit index has been capped by the leader at what we have acknowledged.
//   - An acknowledgement leaves only when the log has synced its entries.
//   - The members cannot change. It is entered only when every split and change of members in
//     the log has been applied, and it takes no entry that may be one. So a new RawNode, which
//     gets its members from the applied descriptor, has the right ones.
//
// A replica that is recovering, or has not yet caught up since, never enters it.
type followerFastPath struct {
	r          *Replica
	batchBytes int64         // the weight of the entries taken since the last were dispatched
	dispatchAt time.Duration // zero if none of them is committed
}

func (p *followerFastPath) active() bool { return p.r.raft == nil && p.r.leadership == nil }

// tryEnter lets go of raft, if nothing is under way.
func (p *followerFastPath) tryEnter() {
	r := p.r
	steady := r.leadership == nil && r.leader != 0 && !r.election.isTransferee() && !r.mayBeReady && !r.proposer.waiting()
	if !r.NoFastPath && steady && r.log.Recovery == raftlog.Normal && r.applied.Index >= r.lastDescriptorChange {
		r.raft = nil
	}
}

// leave makes a new RawNode, which follows the leader that we do.
func (p *followerFastPath) leave() {
	r := p.r
	r.startRaft()
	p.endBatch()
	r.step(forgeLeader(r.leader, r.log.Term))
	r.processReady() // raft reports only changes, so it must have reported this leader before it can report losing it
}

// take deals with a message if that needs no decision, and reports whether it did.
func (p *followerFastPath) take(m *Message) bool {
	switch {
	case !p.suits(m):
		return false
	case p.r.CrossCheck:
		rafts := p.raftsOutcome(m.Raft)
		acknowledged := p.extend(m.Raft)
		p.check(rafts, p.r.log.Last(), acknowledged)
	default:
		p.extend(m.Raft)
	}
	return true
}

// suits reports whether a message is our leader's heartbeat, or its next entries of writes.
func (p *followerFastPath) suits(m *Message) bool {
	in := m.Raft
	if !p.isLeader(m.From, in.GetTerm()) {
		return false
	}
	if in.GetType() == pb.MsgHeartbeat {
		return in.GetCommit() <= p.r.log.Last().Index
	}
	return in.GetType() == pb.MsgApp && p.followsOn(raftlog.EntryID{Index: in.GetIndex(), Term: in.GetLogTerm()}) &&
		!slices.ContainsFunc(in.Entries, entry.MayChangeDescriptor)
}

// isLeader reports whether the fast path is following that replica, in that term.
func (p *followerFastPath) isLeader(sender keyspace.ReplicaID, term uint64) bool {
	return p.active() && sender == p.r.leader && term == p.r.log.Term
}

func (p *followerFastPath) followsOn(previous raftlog.EntryID) bool {
	return previous == p.r.log.Last()
}

// Follow adds our leader's next entry to a round. If it reports false, a step must take the entry's Message instead.
func (r *Replica) Follow(round *Round, from *Envelope, e *NextEntry) bool {
	p, previous := &r.followerFast, raftlog.EntryID{Index: e.Index - 1, Term: e.Term}
	if !p.isLeader(e.From, e.Term) || from.Boot != r.election.leaderBoot || !p.followsOn(previous) {
		return false
	}
	var rafts outcome
	if r.CrossCheck {
		rafts = p.raftsOutcome(e.Message(*from).Raft)
	}
	r.SetTime(round.now)
	r.election.hearLeader(from.Boot, e.Floor)
	r.log.Commit = max(r.log.Commit, e.Commit)
	r.dispatcher.dispatchCommitted()
	r.clock.inherit(r.now)
	r.recordClock()
	p.batchBytes += raftlog.WeightOf(e.Data)

	id := raftlog.EntryID{Index: r.log.Last().Index + 1, Term: r.log.Term}
	round.add(r.log, e.Data, Item{Range: e.Range, From: r.self, To: r.leader, EntryID: id})
	if r.CrossCheck {
		p.check(rafts, id, id.Index)
	}
	return true
}

// extend takes a message that follows on, and returns the index that it will acknowledge, if any.
func (p *followerFastPath) extend(in *pb.Message) uint64 {
	r := p.r
	if in.GetType() == pb.MsgHeartbeat {
		r.log.Commit = max(r.log.Commit, in.GetCommit())
		if r.log.Commit > r.dispatcher.last {
			p.dispatchAt = r.now // a leader sends heartbeats when no entries are flowing, so the batch will not grow
		}
		r.host.Send(r.wrap(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), To: in.From, Term: in.Term}))
		return 0
	}
	end := r.log.Last().Index + uint64(len(in.Entries))
	r.log.Commit = max(r.log.Commit, min(in.GetCommit(), end))
	p.batchBytes += raftlog.Weight(in.Entries)
	promise := r.wrap(&pb.Message{Type: pb.MsgAppResp.Enum(), To: in.From, Term: in.Term, Index: &end})
	r.write(in.Entries, false, &LogWrite{Replica: r, Messages: []Message{promise}})
	return end
}

// holdsBack is told that there are committed entries, and reports whether they should wait for more.
func (p *followerFastPath) holdsBack() bool {
	switch {
	case !p.active():
		return false
	case p.r.log.ID() == keyspace.DirectoryRange:
		p.dispatchAt = p.r.now // its followers feed their nodes' maps and tokens
	case p.dispatchAt == 0:
		p.dispatchAt = p.r.now + applyBatchTime
	}
	return !p.overdue()
}

// overdue reports whether the batch of committed entries is large or old enough.
func (p *followerFastPath) overdue() bool {
	return p.dispatchAt != 0 && (p.r.now >= p.dispatchAt || p.batchBytes >= applyBatchBytes)
}

func (p *followerFastPath) endBatch() { p.batchBytes, p.dispatchAt = 0, 0 }
