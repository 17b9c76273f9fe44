package replica

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Status describes a replica.
type Status struct {
	Range   *keyspace.Descriptor
	Replica keyspace.ReplicaID
	Term    uint64
	Leader  keyspace.NodeID // zero if none is known
	Leading bool            // this replica leads, and has a majority in reach

	// The four log indexes, in ascending order, and the log's end.
	Truncated, Durable, Applied, Committed, Last uint64
	LastTerm                                     uint64

	// Waiting lists the nodes that a replica whose disk may be old is waiting to hear from.
	Waiting    []keyspace.NodeID
	Recovering bool       // it is waiting, or has not yet caught up since
	Amnesiac   bool       // it is recovering, and is known to have lost something
	Followers  []Follower // on a leader
}

// Follower is a leader's view of another member.
type Follower struct {
	Node    keyspace.NodeID
	Current bool          // it is keeping up through the log
	Silent  time.Duration // for how long it has left the leader's messages unanswered
	// Lost means that this replica will never work again: its disk was replaced, or its state was set aside.
	// The member must be removed; the node may get another.
	Lost bool
	// GetsSnapshot means that a snapshot for it has neither arrived nor been given up.
	GetsSnapshot bool
}

// Status describes the replica.
func (r *Replica) Status() Status {
	s := Status{
		Range: r.desc, Replica: r.self, Term: r.log.Term, Leader: r.nodeOf(r.leader),
		Truncated: r.log.Base().Index, Durable: r.trimmer.durable, Applied: r.applied.Index, Committed: r.log.Commit,
		Last: r.log.Last().Index, LastTerm: r.log.Last().Term, Recovering: r.log.Recovery != raftlog.Normal,
		Waiting: r.recovery.waitingFor(), Amnesiac: r.log.Recovery == raftlog.Amnesiac,
	}
	l := r.leadership
	if l == nil {
		return s
	}
	s.Leading = l.quorate
	for i := range l.followers {
		f := &l.followers[i]
		view := Follower{Node: f.Node, Current: l.keepsUp(f), Lost: f.lost, GetsSnapshot: r.snapshots[f.Replica]}
		if f.silentSince != 0 && !r.snapshots[f.Replica] && !f.vacant {
			view.Silent = r.Runtime.Now() - f.silentSince
		}
		s.Followers = append(s.Followers, view)
	}
	return s
}

// LacksDiskSpace reports whether no majority had room for the last writes that this leader was given.
func (r *Replica) LacksDiskSpace() bool { return r.proposer.diskFull }
