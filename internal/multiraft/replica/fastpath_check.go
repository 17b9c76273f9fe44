package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// With Settings.CrossCheck, which the simulator sets, the fast paths are compared with raft, and a difference is a panic.
// The follower's is compared at each message. The leader's is compared only when it reports, and raft is then given the same
// acknowledgements. So that finds a wrong count, but not a commit that came early: scenarios and mutants cover that.

// check requires that raft, now told of the entries after those that it knew, has come to our commit and our matches.
// It hears of no acknowledgement of an earlier entry, so its match may lag there.
func (p *leaderFastPath) check(known uint64) {
	r, l := p.r, p.r.leadership
	s := r.raft.Status()
	own := s.Progress[uint64(r.self)].Match
	if s.GetCommit() != r.log.Commit || own != l.synced {
		panic(fmt.Sprintf("%v: the fast path has commit %d with %d synced; raft has %d and %d", r.desc, r.log.Commit, l.synced, s.GetCommit(), own))
	}
	for _, f := range l.followers {
		match := s.Progress[uint64(f.Replica)].Match
		if match > f.match || match < f.match && f.match > known {
			panic(fmt.Sprintf("%v: the fast path has a match of %d for n%d; raft has %d", r.desc, f.match, f.Node, match))
		}
	}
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
func (p *followerFastPath) check(rafts outcome, acknowledged uint64) {
	r := p.r
	ours := outcome{term: r.log.Term, vote: r.log.Vote, commit: r.log.Commit, last: r.log.Last(), acknowledged: acknowledged}
	if ours != rafts {
		panic(fmt.Sprintf("%v: the fast path has %+v; raft has %+v", r.desc, ours, rafts))
	}
}
