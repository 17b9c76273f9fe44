package replica

import (
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A voter that recovers holds out for the best log that it hears of. If that log's owner is not going to be elected, the
// voter copies the end of that log, with no leader to send it. There are three cases:
//
//   - The survey waits for some member. The best log's disk may be lost or rolled back meanwhile, and all would then hold
//     out for entries that nobody has.
//   - The best log is a learner's (see survey.logCounts).
//   - It is a witness's (see witness.go). Nothing says so, but its owner has long failed to be elected.
//
// The copying is what a late append of some leader's could have done, but for the acknowledgement, which is not sent. It
// is safe because the voter's log only becomes more up to date. By Raft's own argument, such a log has every entry of
// ours that is committed, or ever will be.

// askForTail asks those who will not be elected, if we hold out for entries that we lack.
func (r *Replica) askForTail() {
	if r.recovery.mayVoteFor(r.log.Last()) {
		return
	}
	for _, member := range r.desc.Members {
		mayBeWitness := r.recovery.stranded() && member.Node == r.recovery.bound.seenAt
		if (member.Learner || mayBeWitness) && member.Replica != r.self {
			r.requestTail(member.Replica)
		}
	}
}

// askForNamedTail asks for the entries that an answer to our survey has named. It asks ever more seldom while that brings
// nothing, since the replies may be queued at their sender.
func (r *Replica) askForNamedTail(answer *Message) {
	s := r.recovery.survey
	sender, _ := s.members.Member(answer.From)
	hasBetterLog := answer.SeenAt == 0 && s.logCounts(sender) && r.log.Last().Before(answer.End)
	if hasBetterLog && r.now >= s.mayAskForTailAt[answer.From] {
		s.mayAskForTailAt[answer.From] = r.now + (r.now-s.tailGrewAt)/2
		r.requestTail(answer.From)
	}
}

func (r *Replica) requestTail(from keyspace.ReplicaID) {
	m := r.message(TailRequest, from)
	m.End, m.Number = r.log.Last(), r.log.Commit
	r.host.Send(m)
}

// offerTail sends the next entries that a member lacks, unless a leader is spreading them anyway.
func (r *Replica) offerTail(request *Message) {
	r.processReady()
	r.sendTail(request)
}

func (r *Replica) sendTail(request *Message) {
	last, after := r.log.Last(), r.sharedWith(request)
	hasNext := r.log.Base().Index <= after && after < last.Index
	if r.isServedWithout(request.From) || !request.End.Before(last) || !hasNext {
		return
	}
	m := request.Reply(Tail)
	m.Raft = forgeAppend(r.log, last.Term, after, last.Index)
	if after >= r.log.Commit {
		m.Needed = health.NoReserve // no other member may have these, and then no leader can be elected without them
	}
	r.sendWithoutLeading(m)
}

// sharedWith returns an index up to which the sender of a TailRequest should have our log. Raft checks that it does.
func (r *Replica) sharedWith(request *Message) uint64 {
	term, _ := r.log.TermAt(r.log.Commit)
	switch {
	case r.logHas(request.End):
		return request.End.Index
	case request.End.Before(raftlog.EntryID{Index: r.log.Commit, Term: term}):
		return request.Number
	}
	return max(r.log.Commit, request.Number)
}

// isServedWithout reports whether the range has a leader, and a quorum in reach apart from one member.
func (r *Replica) isServedWithout(member keyspace.ReplicaID) bool {
	return r.leader != 0 && r.desc.HasQuorum(func(m keyspace.Member) bool {
		return m.Replica == r.self || m.Replica != member && r.host.Neighbour(m.Node).Live
	})
}

// takeTail logs entries that make our log more up to date, and asks their sender for the next.
func (r *Replica) takeTail(m *Message) {
	r.processReady()
	entries, survey := m.Raft.GetEntries(), r.recovery.survey
	if len(entries) == 0 || r.leader != 0 {
		return
	}
	last := entries[len(entries)-1]
	end := raftlog.EntryID{Index: last.GetIndex(), Term: last.GetTerm()}
	// After the survey, an entry of our own term may be a live leader's, and is left for that one to send.
	holdsOut := !r.recovery.mayVoteFor(r.log.Last()) && end.Term < r.log.Term
	if isWanted := survey != nil || holdsOut; !isWanted || !r.log.Last().Before(end) {
		return
	}
	r.step(forgeAppendOfNobody(m.Raft, r.self, r.log.Term))
	r.election.forgetLeader()
	if survey != nil && r.log.Last() == end {
		survey.tailGrewAt = r.now
		r.requestTail(m.From)
	}
}
