package replica

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A replica that has missed a split holds the keys of all the ranges that descend from it, and its node is of no use
// to any of them. Those ranges may need that node to elect their leaders. If only leaders sent entries, each generation
// would therefore wait for a recovery and an election of its own, before the next could even begin.
//
// But committed entries need no leader: they are the same at every replica that has them. So a replica without a
// leader asks its members, and any that has applied a later descriptor sends the entries that it has applied. A child
// asks as soon as its split has made it, so a chain of missed splits and merges replays at a round trip for each link.
//
// This is safe for the same reason as a snapshot from a replica that does not lead. The recipient's log gains only
// committed entries, and loses only those that conflict with them. It first moves to the sender's term, so it ends up
// as a delayed append of some leader's would have left it. It acknowledges nothing, and so may still be recovering.

// missedRequestPeriod is how long a replica waits for missed entries before it may ask all its members again.
const missedRequestPeriod = 500 * time.Millisecond

// AskForMissed has a replica without a leader ask its members for the changes of its range that it may have missed.
func (r *Replica) AskForMissed() {
	if r.leader != 0 || r.now < r.mayAskForMissedAt {
		return
	}
	for _, member := range r.desc.Members {
		if member.Replica != r.self {
			r.requestMissed(member.Replica)
		}
	}
}

func (r *Replica) requestMissed(from keyspace.ReplicaID) {
	request := r.message(MissedRequest, from)
	request.Number, request.End.Index = r.desc.Epoch, r.log.Commit
	r.mayAskForMissedAt = r.now + missedRequestPeriod
	r.host.Send(request)
}

// offerMissed sends the next entries that we have applied to a member whose descriptor is older than ours.
func (r *Replica) offerMissed(request *Message) {
	r.processReady()
	after := request.End.Index
	if request.Number >= r.desc.Epoch || after >= r.applied.Index {
		return
	}
	if after < r.log.Base().Index {
		r.stepMissing(request.From) // a snapshot frees the keys of all the descendants at once
		return
	}
	r.sendMissed(request, after, r.applied.Index)
}

// OfferCommitted answers a MissedRequest for a replica that has been stopped at a merge which it cannot apply. Its log
// must not have passed to another replica.
//
// Only a member that has applied the merge can send it a snapshot, and it may be the only live one with that entry.
func (r *Replica) OfferCommitted(request *Message) {
	if after := request.End.Index; r.log.Base().Index <= after && after < r.log.Commit {
		r.sendMissed(request, after, r.log.Commit)
	}
}

// sendMissed sends the first of the committed entries that come after one index, up to another.
func (r *Replica) sendMissed(request *Message, after, last uint64) {
	reply := request.Reply(Missed)
	reply.Raft = forgeAppend(r.log, r.log.Term, after, last)
	r.sendWithoutLeading(reply)
}

// sendWithoutLeading sends a reply that has a forged append, whose entries may have yet to be fetched.
func (r *Replica) sendWithoutLeading(reply Message) {
	if entries := reply.Raft.Entries; raftlog.NeedFetch(entries) {
		r.host.CatchUp(reply, r.log.Fetch(entries), int(raftlog.Weight(entries)))
	} else {
		r.host.Send(reply)
	}
}

// takeMissed logs and applies committed entries, and asks their sender for the next. Of several members that have
// answered one request, only the first brings news, and so only that one is asked again.
func (r *Replica) takeMissed(m *Message) {
	r.processReady()
	commit := r.log.Commit
	if r.leader != 0 || m.Raft.GetIndex()+uint64(len(m.Raft.Entries)) <= commit {
		return
	}
	r.step(forgeAppendOfNobody(m.Raft, r.self, r.log.Term))
	r.election.forgetLeader()
	if r.log.Commit > commit {
		r.event(observe.MissedEntriesTaken)
		r.requestMissed(m.From)
	}
}
