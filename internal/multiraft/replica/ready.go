package replica

import (
	"bytes"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Write is what waits for the log to be durable.
type Write struct {
	Replica  *Replica
	Messages []Message       // promises to other replicas
	own      []*pb.Message   // and to ourselves
	raft     *raft.RawNode   // for which own is meant
	end      raftlog.EntryID // of its entries, if a leader wrote them
}

// Awaited reports whether the replica needs w back.
func (w *Write) Awaited() bool { return len(w.own) > 0 || w.end.Index != 0 }

// Synced implements raftlog.Waiter.
func (w *Write) Synced() { w.Replica.host.Synced(w) }

// Work is committed entries for the apply worker, and what came of them.
type Work struct {
	Replica   *Replica
	Entries   []*pb.Entry
	Fetch     *raftlog.Fetch // if not nil, its entries replace Entries
	Proposals []Proposal     // the entries that were proposed here, in order
	Weight    int64          // of Entries
	Leading   bool
	Recovery  raftlog.Recovery // a split's child inherits it
	Committed time.Duration

	// The apply worker fills in the rest.

	Ranges  []*keyspace.Descriptor // each new descriptor, in order
	Refused []uint64               // the indexes of refused orders
	Due     time.Duration          // see apply.Machine.Due
}

// Proposal is an entry of writes, and the calls that wait for it.
type Proposal struct {
	raftlog.EntryID
	Calls    []*command.Call
	proposed time.Duration
}

// drain carries out whatever raft wants done, and has what is committed applied.
func (r *Replica) drain() {
	if r.stirred && r.raft.HasReady() {
		r.carryOut(r.raft.Ready())
	}
	r.stirred = false
	r.publish()
	r.handOver()
}

func (r *Replica) carryOut(rd raft.Ready) {
	voted := false
	if hs := rd.HardState; hs != nil {
		voted = hs.GetTerm() != r.log.Term || hs.GetVote() != r.log.Vote
		r.log.Term, r.log.Vote, r.log.Commit = hs.GetTerm(), hs.GetVote(), hs.GetCommit()
	}
	if ss := rd.SoftState; ss != nil {
		r.becomes(ss.RaftState, keyspace.ReplicaID(ss.Lead), rd.Entries)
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
		case pb.MsgVote, pb.MsgStorageAppend, pb.MsgStorageApply:
		case pb.MsgSnap:
			r.sendSnapshot(keyspace.ReplicaID(m.GetTo()))
		case pb.MsgApp:
			r.sendAppend(m)
		default:
			if !bytes.Equal(m.Context, reminder) {
				r.host.Send(r.wrap(m))
			}
		}
	}
}

func (r *Replica) wrap(m *pb.Message) Message {
	out := r.message(Raft, keyspace.ReplicaID(m.GetTo()))
	out.Raft = m
	switch m.GetType() {
	case pb.MsgHeartbeatResp:
		m.Commit = new(r.log.Commit) // so that the leader knows when it may sleep
	case pb.MsgApp, pb.MsgHeartbeat:
		out.Number, out.Boot = r.floor, r.Boot
	}
	return out
}

// persist logs entries and a changed vote, and holds back responses until they and all before them are durable.
func (r *Replica) persist(entries []*pb.Entry, voted bool, responses []*pb.Message) {
	var waiter raftlog.Waiter
	if len(responses) > 0 {
		w := &Write{Replica: r, own: responses[:0], raft: r.raft}
		for _, m := range responses {
			if m.GetTo() == uint64(r.self) {
				w.own = append(w.own, m)
			} else {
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
	if slices.ContainsFunc(entries, entry.MayChangeDescriptor) {
		r.structural = max(r.structural, entries[len(entries)-1].GetIndex())
	}
	r.write(entries, voted, waiter)
}

func (r *Replica) write(entries []*pb.Entry, voted bool, waiter raftlog.Waiter) {
	if slices.ContainsFunc(entries, func(e *pb.Entry) bool { return len(e.Data) > 0 }) {
		r.stampedAt = r.now
	}
	if len(entries) > 0 || voted {
		r.log.Append(entries, waiter)
	} else if waiter != nil {
		r.log.Barrier(waiter) // a new commit index alone is not worth a record
	}
}

// Durable takes back a Write whose messages have been sent.
func (r *Replica) Durable(w *Write) {
	ours := r.leadership != nil && w.end.Term == r.log.Term
	if ours {
		r.synced = w.end.Index
	}
	switch {
	case w.raft != nil && w.raft == r.raft:
		for _, m := range w.own {
			r.step(m)
		}
	case ours && r.coasting():
		r.commitCoasted()
	case ours:
		r.tellOfAcknowledgement(r.self, r.synced)
	}
}

// handOver gives the apply worker the committed entries, as far as it has room.
// They need not be on our own disk yet: a restart discards a log that ends before its state.
func (r *Replica) handOver() {
	if r.handed == r.log.Commit || r.dozing() && r.gather() || r.applying >= r.ApplyBytes {
		return
	}
	w := r.newWork(r.log.Entries(r.handed+1, r.log.Commit+1, uint64(r.ApplyBytes)))
	if w.Proposals = r.takeCommitted(); r.handed == r.log.Commit {
		r.dozer = dozer{}
	}
	r.host.Apply(w)
}

func (r *Replica) newWork(entries []*pb.Entry) *Work {
	w := &Work{Replica: r, Entries: entries, Leading: r.leadership != nil, Recovery: r.log.Recovery, Committed: r.now}
	if raftlog.NeedFetch(entries) {
		w.Fetch = r.log.Fetch(entries)
		r.event(observe.LogFetched)
	}
	if w.Fetch != nil || slices.ContainsFunc(entries, entry.MayChangeDescriptor) {
		// Record the commit ahead of anything that a child logs. If a crash then
		// forgets the split, the parent replays it without needing a leader.
		r.log.Append(nil, nil)
	}
	w.Weight = raftlog.Weight(entries)
	r.applying += w.Weight
	r.handed = entries[len(entries)-1].GetIndex()
	return w
}

// Retire stops a replica whose state is about to be erased or replaced, and first has
// it apply the splits that its log holds. The keys that those give to children are not
// the parent's to discard: this copy may be one of the children's majority, or their last.
//
// child, unless zero, is known to have been born. So its split is committed, whether or not we were told.
func (r *Replica) Retire(child keyspace.RangeID) {
	r.drain()
	r.Stop()
	for _, e := range r.log.Entries(r.log.Commit+1, r.log.Last().Index+1, math.MaxUint64) {
		if entry.CreatesChild(e, child) {
			r.log.Commit = e.GetIndex()
		}
	}
	r.applyUpTo(min(r.log.Commit, r.structural))
}

// ForceCommit stops the replica, and has every entry in its log applied, committed
// or not. It is for an operator who has given up on the range's majority.
func (r *Replica) ForceCommit() {
	r.drain()
	r.Stop()
	r.log.Commit = r.log.Last().Index
	r.applyUpTo(r.log.Commit)
}

func (r *Replica) applyUpTo(index uint64) {
	for r.handed < index {
		r.host.Apply(r.newWork(r.log.Entries(r.handed+1, index+1, uint64(r.ApplyBytes))))
	}
}

// Applied takes back a Work that has been applied.
func (r *Replica) Applied(w *Work) {
	last := w.Entries[len(w.Entries)-1]
	r.applied, r.due = raftlog.EntryID{Index: last.GetIndex(), Term: last.GetTerm()}, w.Due
	for _, d := range w.Ranges {
		r.adopt(d)
	}
	if r.applying -= w.Weight; !r.dozing() && !r.coasting() {
		r.tellOfApplied()
	}
	r.concludeOrders(w.Refused)
	r.dispelDoubt()
}

// tellOfApplied lets raft know that no change of members is pending up to the applied index.
func (r *Replica) tellOfApplied() {
	applied := []*pb.Entry{{Index: new(r.applied.Index)}}
	r.step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: applied})
}

// adopt takes on a descriptor that has been applied.
func (r *Replica) adopt(d *keyspace.Descriptor) {
	if change := confChange(r.desc, d); change != nil {
		r.rouse().ApplyConfChange(change)
		r.event(observe.MembersChanged)
		if gone := keyspace.ReplicaID(change.GetNodeId()); d.Removed(gone) && r.leadership != nil {
			r.host.Send(r.message(Removed, gone))
		}
	}
	r.desc = d
	r.strangers = slices.DeleteFunc(r.strangers, func(m keyspace.Member) bool { return m.Replica < d.NextReplica })
	if r.leadership != nil {
		r.muster()
	}
}

func (r *Replica) publish() {
	s := standing{term: r.log.Term, leader: r.leader}
	if r.inquiry != nil {
		s.term = 0
	}
	if r.leadership != nil {
		s.reign = r.currentReign()
	}
	if s != r.published {
		r.published = s
		r.host.Publish(s.term, r.nodeOf(s.leader), s.reign)
	}
}
