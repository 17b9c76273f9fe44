package replica

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
)

// A replica that has been away gets the log in seconds, but may need minutes to apply it. Raft can elect it meanwhile,
// and must if it has the longest log. It could answer nothing until it had applied everything. So each vote says how
// much its voter has yet to apply, and a leader that is far behind passes the range on to one that is much less so.
// Each such transfer at least halves the backlog, so the leadership cannot go round.

// leastYieldedBytes is the backlog from which applying it would take longer than a transfer.
const leastYieldedBytes = 256 << 10

// backlogBytes is the size of the entries in the log that have yet to be applied.
func (r *Replica) backlogBytes() uint64 { return uint64(r.log.BytesAfter(r.applied.Index)) }

// backlogs has those of the voters that have answered our candidacy in one term. A node of format 10 gives zero.
type backlogs struct {
	term  uint64
	bytes map[keyspace.ReplicaID]uint64
}

func (b *backlogs) hear(r *Replica, vote *Message) {
	if vote.Raft.GetTerm() != r.log.Term || r.backlogBytes() < leastYieldedBytes {
		return
	}
	if b.term != r.log.Term {
		*b = backlogs{r.log.Term, map[keyspace.ReplicaID]uint64{}}
	}
	b.bytes[vote.From] = vote.Number
}

// yieldToReadier begins a transfer if this leader cannot serve for its backlog, and a voter could much sooner.
func (l *leadership) yieldToReadier() {
	r, heard := l.r, &l.r.election.backlogs
	if heard.term != r.log.Term || r.applied.Index >= l.first {
		return
	}
	for i := range l.followers {
		f := &l.followers[i]
		bytes, hasVoted := heard.bytes[f.Replica]
		isReadier := hasVoted && bytes < l.backlogBytes/2
		if isReadier && !r.host.Neighbour(f.Node).Ailing() && l.eligible(f) {
			if l.beginTransfer(f); l.transferring() {
				r.event(observe.TransferForBacklog)
			}
			return
		}
	}
}
