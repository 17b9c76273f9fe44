package replica

import (
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A voter that recovers may hold out for a learner's log too (see survey.logCounts). After a power cut that may be the
// best of all, and the learner cannot be elected. So a voter copies the end of that log, with no leader to send it.
//
// That is what a late append of some earlier leader's could have done, but for the acknowledgement, which nobody counts. It is safe
// because the voter's log only becomes more up to date: by Raft's own argument, such a log has every entry of ours that is committed, or ever will be.

// askForTail asks the learners, if we hold out for entries that we lack.
func (r *Replica) askForTail() {
	if r.recovery.mayVoteFor(r.log.Last()) {
		return
	}
	for _, member := range r.desc.Members {
		if member.Learner && member.Replica != r.self {
			m := r.message(TailRequest, member.Replica)
			m.End, m.Number = r.log.Last(), r.log.Commit
			r.host.Send(m)
		}
	}
}

// offerTail sends entries that are not known to be committed. Those that are, some voter has.
func (r *Replica) offerTail(request *Message) {
	r.processReady()
	last, after := r.log.Last(), max(r.log.Commit, request.Number)
	if r.logHas(request.End) {
		after = max(after, request.End.Index)
	}
	if r.leader != 0 || !request.End.Before(last) || after >= last.Index {
		return
	}
	m := request.Reply(Tail)
	m.Needed = health.NoReserve // no leader can be elected without these
	m.Raft = forgeAppend(r.log, last.Term, after, last.Index)
	if raftlog.NeedFetch(m.Raft.Entries) {
		r.host.CatchUp(m, r.log.Fetch(m.Raft.Entries), 0)
	} else {
		r.host.Send(m)
	}
}

func (r *Replica) takeTail(m *Message) {
	r.processReady()
	entries := m.Raft.GetEntries()
	if r.role() != following || r.leader != 0 || r.recovery.mayVoteFor(r.log.Last()) || len(entries) == 0 {
		return
	}
	last := entries[len(entries)-1]
	// An entry of our own term may be a live leader's, and is left for that one to send.
	if end := (raftlog.EntryID{Index: last.GetIndex(), Term: last.GetTerm()}); r.log.Last().Before(end) && end.Term < r.log.Term {
		r.step(forgeAppendOfLeader(m.Raft, r.log.Term))
		r.election.forgetLeader()
	}
}
