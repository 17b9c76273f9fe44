package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// This file drives raft. Its storage writes are asynchronous: a Ready's entries go to the log's
// buffer at once, and the messages that promise them wait in a LogWrite until the log has synced.
// Raft's own queue of committed entries is not used. The dispatcher takes those from the log.

const (
	maxMessageBytes  = 512 << 10
	maxInflightBytes = 1 << 20
)

// LogWrite is what waits for the log to be durable.
type LogWrite struct {
	Replica  *Replica
	Messages []Message       // promises to other replicas
	own      []*pb.Message   // and to ourselves
	raft     *raft.RawNode   // for which own is meant
	end      raftlog.EntryID // of its entries, if a leader wrote them
	voted    bool            // it has a vote of ours
}

// Awaited reports whether the replica needs w back.
func (w *LogWrite) Awaited() bool { return len(w.own) > 0 || w.end.Index != 0 || w.voted }

// Synced implements raftlog.Waiter.
func (w *LogWrite) Synced() { w.Replica.host.Synced(w) }

func (r *Replica) startRaft() { r.raft, r.mayBeReady = r.newRaft(), true }

// newRaft makes a RawNode from the log. No entry that has been dispatched may be a change that is still to be applied.
func (r *Replica) newRaft() *raft.RawNode {
	node, err := raft.NewRawNode(raftConfig(r.self, r.dispatcher.last, storage{r.log, r.desc}))
	if err != nil {
		panic(fmt.Sprintf("%v: %v", r.desc, err))
	}
	return node
}

func raftConfig(self keyspace.ReplicaID, applied uint64, log raft.Storage) *raft.Config {
	return &raft.Config{
		ID: uint64(self), Applied: applied, Storage: log, Logger: quietLogger,
		ElectionTick: quorumTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: 256, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxOfferedBytes,
		AsyncStorageWrites:       true, PreVote: true, CheckQuorum: true,
		StepDownOnRemoval: true, DisableProposalForwarding: true,
		// Raft cannot read our changes, so it cannot tell which of them leaves a joint configuration. proposeAdmin allows
		// one at a time.
		DisableConfChangeValidation: true,
	}
}

// rawNode returns raft, after leaving either fast path. Whoever may be on one asks raft for nothing in any other way.
func (r *Replica) rawNode() *raft.RawNode {
	if r.followerFast.active() {
		r.followerFast.leave()
	} else if r.leaderFast.active() {
		r.leaderFast.leave()
	}
	return r.raft
}

func (r *Replica) step(m *pb.Message) {
	_ = r.rawNode().Step(m) // it fails only for a reply from a replica that is no longer a member
	r.mayBeReady = true
}

// moveToTerm makes us a follower of nobody in a later term.
func (r *Replica) moveToTerm(term uint64) {
	r.step(forgeLaterTerm(term))
	r.processReady()
}

// reportApplied lets raft know that no change of members is pending up to the applied index.
func (r *Replica) reportApplied() {
	r.step(forgeApplied(r.applied.Index))
}

// processReady carries out whatever raft wants done, and has what is committed applied.
func (r *Replica) processReady() {
	if r.mayBeReady && r.raft.HasReady() {
		r.handleReady(r.raft.Ready())
	}
	r.mayBeReady = false
	r.publish()
	r.recordClock()
	r.dispatcher.dispatchCommitted()
}

func (r *Replica) handleReady(rd raft.Ready) {
	voted := false
	if hs := rd.HardState; hs != nil {
		if hs.GetCommit() < r.log.Commit {
			panic(fmt.Sprintf("%v: raft takes the commit index back from %d to %d", r.desc, r.log.Commit, hs.GetCommit()))
		}
		voted = hs.GetTerm() != r.log.Term || hs.GetVote() != r.log.Vote
		r.log.Term, r.log.Vote, r.log.Commit = hs.GetTerm(), hs.GetVote(), hs.GetCommit()
	}
	if ss := rd.SoftState; ss != nil {
		r.changeRole(ss.RaftState == raft.StateLeader, keyspace.ReplicaID(ss.Lead), rd.Entries)
	}
	r.publish()

	var candidacy []*pb.Message
	for _, m := range rd.Messages {
		switch m.GetType() {
		case pb.MsgVote:
			// Raft would let this go before our own vote is durable. We could then win
			// a term, lose power, win it again, and write two entries at one index.
			candidacy = append(candidacy, m)
		case pb.MsgStorageAppend:
			r.persist(m.Entries, voted, append(m.Responses, candidacy...))
		}
	}
	// The log now shows every entry that the rest can refer to.
	for _, m := range rd.Messages {
		switch m.GetType() {
		case pb.MsgVote, pb.MsgStorageAppend:
		case pb.MsgStorageApply: // the dispatcher applies its entries, and reportApplied answers; see maxOfferedBytes
		case pb.MsgSnap:
			r.snapshotWanted(keyspace.ReplicaID(m.GetTo()))
		case pb.MsgApp:
			r.leadership.sendAppend(m)
		default:
			if !answersForgedLeader(m) {
				r.host.Send(r.wrap(m))
			}
		}
	}
}

// changeRole notes a change of role or of leader. A new leader has appended the first entry of its term.
func (r *Replica) changeRole(leads bool, leader keyspace.ReplicaID, appended []*pb.Entry) {
	r.election.leaderChanging(leader)
	if r.leader = leader; leader != 0 {
		r.succession = nil
	}
	if !leads && r.leadership != nil {
		r.leadership = nil
		r.proposer.deposed()
	} else if leads && r.leadership == nil {
		r.leadership = newLeadership(r, appended[len(appended)-1].GetIndex())
		r.event(observe.Elected)
	}
}

func (r *Replica) publish() {
	p := published{term: r.log.Term, leader: r.leader}
	switch r.role() {
	case recovering:
		p.term = 0
	case leading:
		p.reads = r.leadership.readState()
	}
	if p != r.published {
		r.published = p
		r.host.Publish(p.term, r.nodeOf(p.leader), p.reads)
	}
}

func (r *Replica) wrap(m *pb.Message) Message {
	out := r.message(Raft, keyspace.ReplicaID(m.GetTo()))
	out.Raft = m
	switch m.GetType() {
	case pb.MsgHeartbeatResp:
		m.Commit = new(r.log.Commit) // so that the leader knows when it may quiesce
	case pb.MsgVoteResp:
		out.End, out.Age, out.Number = r.log.Last(), r.clock.age(r.now), r.backlogBytes()
	case pb.MsgApp, pb.MsgHeartbeat:
		out.Number, out.Boot = r.trimmer.floor, r.Boot
		out.Needed = r.leadership.needs(keyspace.ReplicaID(m.GetTo()))
	}
	return out
}

// persist logs entries and a changed vote, and holds back responses until they and all before them are durable.
func (r *Replica) persist(entries []*pb.Entry, voted bool, responses []*pb.Message) {
	var waiter raftlog.Waiter
	if len(responses) > 0 {
		w := &LogWrite{Replica: r, own: responses[:0], raft: r.raft, voted: voted && r.log.Vote != 0}
		if w.voted {
			r.election.unsynced++
		}
		for _, m := range responses {
			switch {
			case m.GetTo() == uint64(r.self):
				w.own = append(w.own, m)
			case r.isEarlyVote(m):
				r.giveEarlyVote(m)
			case onlyTellsTerm(m):
				// We refuse that leader's term checks already, so it must hear why, even if our disk never syncs again.
				r.host.Send(r.wrap(m))
			case m.GetType() == pb.MsgPreVoteResp && !r.host.Health().Stalled:
				// It promises nothing. If it waited for a slow sync, we might stand meanwhile, and split the vote.
				r.host.Send(r.wrap(m))
			default:
				w.Messages = append(w.Messages, r.wrap(m))
			}
		}
		if r.leadership != nil && len(entries) > 0 {
			w.end = raftlog.EntryID{Index: entries[len(entries)-1].GetIndex(), Term: r.log.Term}
		}
		waiter = w
	}
	if len(entries) > 0 && entries[0].GetIndex() <= r.log.Last().Index {
		r.event(observe.LogOverwritten)
	}
	r.write(entries, voted, waiter)
	if slices.ContainsFunc(entries, entry.MayChangeDescriptor) {
		r.lastDescriptorChange, r.handover = max(r.lastDescriptorChange, entries[len(entries)-1].GetIndex()), Handover{r.clock.since}
	}
}

// onlyTellsTerm reports whether m is raft's answer to a leader of an earlier term, which promises nothing.
func onlyTellsTerm(m *pb.Message) bool {
	return m.GetType() == pb.MsgAppResp && m.GetIndex() == 0 && !m.GetReject()
}

func (r *Replica) write(entries []*pb.Entry, voted bool, waiter raftlog.Waiter) {
	switch {
	case !slices.ContainsFunc(entries, func(e *pb.Entry) bool { return len(e.Data) > 0 }):
	case r.leadership != nil:
		r.clock.propose(entries[len(entries)-1].GetIndex(), r.now)
	default:
		r.clock.inherit(r.now)
	}
	if slices.ContainsFunc(entries, entry.IsAdmin) {
		r.lastAdmin = max(r.lastAdmin, entries[len(entries)-1].GetIndex())
	}
	r.recordClock()
	if len(entries) > 0 || voted {
		r.log.Append(entries, waiter)
	} else if waiter != nil {
		r.log.Barrier(waiter) // a new commit index alone is not worth a record
	}
}

// LogSynced takes back a LogWrite whose messages have been sent.
func (r *Replica) LogSynced(w *LogWrite) {
	if w.voted {
		r.election.voteSynced()
	}
	ours := r.leadership != nil && w.end.Term == r.log.Term
	if ours {
		r.rawNode() // which must not find a copy that the fast path has not counted
		r.leadership.noteSynced(w.end.Index)
	}
	switch {
	case w.raft != nil && w.raft == r.raft:
		for _, m := range w.own {
			r.step(m)
		}
	case ours: // it was appended on the fast path, which we have since left
		r.step(forgeAcknowledgement(r.self, r.log.Term, w.end.Index))
	}
	r.syncedAsPredecessor(w.end)
}
