package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// With Settings.CrossCheck, which the simulator sets, the fast paths are compared with raft, and a difference is a
// panic. The follower's is compared at each message, and the leader's at each acknowledgement that might commit an
// entry. Raft is given the same acknowledgements, so that finds a wrong count, but not an acknowledgement that came
// early: scenarios and mutants cover that.

// check requires that a RawNode, which is then thrown away, comes to our commit index, and to no match beyond ours.
func (p *leaderFastPath) check() {
	r := p.r
	p.restoreRaft().WithProgress(func(id uint64, _ raft.ProgressType, rafts tracker.Progress) {
		if f := r.leadership.follower(keyspace.ReplicaID(id)); f != nil && rafts.Match > f.match {
			panic(fmt.Sprintf("%v: the fast path has a match of %d for n%d; raft has %d",
				r.desc, f.match, f.Node, rafts.Match))
		}
	})
}

// outcome is where a follower stands after its leader's message, and what it answers.
type outcome struct {
	term, vote, commit uint64
	last               raftlog.EntryID
	acknowledged       uint64 // zero for a heartbeat, or a refusal
}

// raftsOutcome gives a message to a RawNode that is then thrown away.
func (p *followerFastPath) raftsOutcome(in *pb.Message) outcome {
	node := p.r.newRaft()
	_ = node.Step(in) // it fails only for a reply
	s, rd := node.BasicStatus(), node.Ready()
	o := outcome{term: s.GetTerm(), vote: s.GetVote(), commit: s.GetCommit(), last: p.r.log.Last()}
	for _, e := range rd.Entries {
		o.last = raftlog.EntryID{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	for _, m := range rd.Messages {
		for _, answer := range m.Responses {
			if answer.GetType() == pb.MsgAppResp && !answer.GetReject() {
				o.acknowledged = answer.GetIndex()
			}
		}
	}
	return o
}

// check requires that we have come to where raft did.
func (p *followerFastPath) check(rafts outcome, last raftlog.EntryID, acknowledged uint64) {
	r := p.r
	ours := outcome{term: r.log.Term, vote: r.log.Vote, commit: r.log.Commit, last: last, acknowledged: acknowledged}
	if ours != rafts {
		panic(fmt.Sprintf("%v: the fast path has %+v; raft has %+v", r.desc, ours, rafts))
	}
}
