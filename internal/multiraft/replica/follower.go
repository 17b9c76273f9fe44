package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// silenceLimit is how long a follower trusts a leader whose node is live but who says nothing: two sweeps, and slack.
	silenceLimit = 35 * time.Second
	// rumourLimit replaces it once another replica has lost faith in that leader.
	rumourLimit = 2 * time.Second
	// turn separates the followers' first attempts at an election, so that they rarely collide.
	turn = 150 * time.Millisecond
	// startupGrace is how long a replica that has just started waits to hear from a leader.
	startupGrace = 500 * time.Millisecond
	maxBackoff   = 1600 * time.Millisecond
)

// election is what a replica that does not lead knows of who does.
type election struct {
	leaderBoot   uint64        // of the process that last spoke as our leader
	trustUntil   time.Duration // with a leader
	campaignAt   time.Duration // without one
	backoff      time.Duration
	leaderlessAt time.Duration
	deposedAt    time.Duration
	// A leader's summons to take over is ignored by raft while a change of members
	// is still to be applied, so we repeat it for as long as that leader waits.
	summonsTerm  uint64
	summonsUntil time.Duration

	votes     []origin // that we have been given in votesTerm
	votesTerm uint64
}

// origin is who sent a message, and in which era.
type origin struct {
	node keyspace.NodeID
	era  keyspace.Incarnation
}

func originOf(m *Message) origin { return origin{m.Node, m.Stamp.From} }

// outlived reports whether the sender has since begun another era, in which it may have forgotten what it said.
func (r *Replica) outlived(o origin) bool { return o.era < r.host.LatestIncarnation(o.node) }

func (r *Replica) awaitLeader() {
	r.leaderlessAt, r.backoff = r.now, turn
	r.campaignAt = r.now + sched.Jitter(r.Runtime, startupGrace)
	if r.desc.Voters() == 1 {
		r.campaignAt = r.now
	}
}

// Campaign makes a new range's replica stand for election at once. No leader can
// exist yet to be disturbed, so it does without the round of pre-votes.
func (r *Replica) Campaign() {
	if r.inquiry == nil && r.log.Last() == r.applied && r.log.Term == r.applied.Term && r.mayLead() {
		r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(r.self))})
		r.campaignAt = r.now + sched.Jitter(r.Runtime, 2*turn)
	}
}

// becomes notes a change of role or of leader.
func (r *Replica) becomes(role raft.StateType, leader keyspace.ReplicaID, appended []*pb.Entry) {
	if leader == 0 && r.leader != 0 {
		r.leaderlessAt, r.backoff = r.now, turn
		switch {
		case r.log.Vote != 0 && r.log.Vote != uint64(r.leader):
			// We have just voted, or stand ourselves. That election needs time.
			r.campaignAt = r.now + sched.Jitter(r.Runtime, 2*turn)
		case r.leadership != nil:
			r.campaignAt = r.now // if nobody has been elected, we are still the best placed
		default:
			r.campaignAt = r.now + r.myTurn()
		}
	}
	if leader != 0 && leader != r.leader {
		r.trustUntil = r.now + silenceLimit
	}
	r.leader = leader
	if role != raft.StateLeader && r.leadership != nil {
		r.leadership, r.deposedAt = nil, r.now
	} else if role == raft.StateLeader && r.leadership == nil {
		r.takeOffice(appended[len(appended)-1].GetIndex())
	}
}

// myTurn ranks the voters in reach differently for each range, which spreads a dead node's leaderships.
func (r *Replica) myTurn() time.Duration {
	var live, rank uint64
	for _, m := range r.desc.Members {
		if m.Replica == r.self {
			rank = live
			live++
		} else if !m.Learner && m.Replica != r.leader && r.host.Neighbour(m.Node).Fit() {
			live++
		}
	}
	return time.Duration((rank+uint64(r.desc.ID))%max(live, 1)) * turn
}

// heardAsFollower sees a message before raft does, and reports whether raft should.
func (r *Replica) heardAsFollower(m *Message) bool {
	switch m.Raft.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if m.Raft.GetTerm() >= r.log.Term {
			r.trustUntil, r.floor, r.leaderBoot = r.now+silenceLimit, m.Number, m.Boot
		}
	case pb.MsgTimeoutNow:
		r.summonsTerm, r.summonsUntil = m.Raft.GetTerm(), r.now+quorumTicks*tick
		return r.mayLead()
	case pb.MsgVoteResp:
		return r.countVote(m)
	case pb.MsgPreVote, pb.MsgVote:
		// Raft ignores candidates while it knows a leader, and never forgets one by itself.
		if r.leader != 0 && m.Raft.GetTerm() > r.log.Term && (m.From == r.leader || r.leaderIsSuspect()) {
			r.forgetLeader()
		}
		r.trustUntil = min(r.trustUntil, r.now+rumourLimit)
		// Give the candidate time to win, unless it cannot have our vote.
		if end := (raftlog.EntryID{Index: m.Raft.GetIndex(), Term: m.Raft.GetLogTerm()}); !r.mayVoteFor(end) {
			return false
		} else if !end.Before(r.log.Last()) {
			r.campaignAt = max(r.campaignAt, r.now+sched.Jitter(r.Runtime, turn))
		}
	}
	return true
}

// countVote gives up an election in which a voter may have forgotten its vote, and could give it
// again to another. We would need the vote of one of its witnesses too, and that tells us so.
func (r *Replica) countVote(m *Message) bool {
	if r.leader != 0 || m.Raft.GetTerm() != r.log.Term || m.Raft.GetReject() {
		return true
	}
	if r.votesTerm != r.log.Term {
		r.votes, r.votesTerm = nil, r.log.Term
	}
	if slices.ContainsFunc(r.votes, r.outlived) {
		r.moveToTerm(r.log.Term + 1)
		return false
	}
	r.votes = append(r.votes, originOf(m))
	return true
}

// moveToTerm makes us a follower of nobody in a later term.
func (r *Replica) moveToTerm(term uint64) {
	r.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
	r.drain()
}

// doubtLeader hears that a replica which cannot stand for election has no leader.
// Ours may be the asker, demoted while it led, and this is all that we shall hear of it.
func (r *Replica) doubtLeader(asker keyspace.ReplicaID) {
	if asker == r.leader {
		r.forgetLeader()
	}
	r.trustUntil = min(r.trustUntil, r.now+rumourLimit)
}

// learnCommit takes an asker's word for what is committed, while there is no leader to say.
//
// A change of members can otherwise stop a range that has a majority: if only the
// demoted voter knows of the commit, it may not stand, and the others need its
// vote, which it refuses them if its log is longer.
func (r *Replica) learnCommit(ask *Message) {
	r.drain()
	if r.leader == 0 && r.inquiry == nil && ask.End.Index > r.log.Commit && r.holds(ask.End) {
		// Raft takes a commit index only from a leader, so the asker plays one for an instant.
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(ask.From)), Term: new(r.log.Term), Commit: &ask.End.Index})
		r.forgetLeader()
	}
}

// leaderSeemsWell asks after the very process that spoke as leader. Its last
// messages can arrive when its node is already back, and leads nothing.
func (r *Replica) leaderSeemsWell() bool {
	n := r.host.Neighbour(r.nodeOf(r.leader))
	return n.Live && (n.Boot == r.leaderBoot || n.Boot == 0)
}

// leaderIsSuspect gives a candidate the benefit of the doubt. Followers miss
// a leader at slightly different moments, and the first must not ask in vain.
func (r *Replica) leaderIsSuspect() bool {
	return !r.leaderSeemsWell() || r.host.Neighbour(r.nodeOf(r.leader)).Overdue
}

func (r *Replica) forgetLeader() {
	_ = r.rouse().ForgetLeader() // it cannot fail
	r.stirred = true
	r.drain()
}

func (r *Replica) mayLead() bool { return !r.host.Health().Unfit() && r.mayVoteFor(r.log.Last()) }

func (r *Replica) summoned() bool { return r.summonsTerm == r.log.Term && r.now < r.summonsUntil }

func (r *Replica) follow() {
	if r.summoned() && r.mayLead() {
		r.step(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(r.self))})
	}
	if r.leader != 0 {
		if r.now <= r.trustUntil && r.leaderSeemsWell() {
			return
		}
		r.forgetLeader()
	}
	if r.now < r.campaignAt {
		return
	}
	r.backoff = min(2*r.backoff, maxBackoff)
	r.campaignAt = r.now + sched.Jitter(r.Runtime, r.backoff)
	if self, _ := r.desc.Member(r.self); self.Learner || !r.mayLead() {
		r.askAround(0) // so that we hear from a leader, or of our removal
	} else if r.majorityInReach() {
		_ = r.raft.Campaign() // it cannot fail
		r.stirred = true
		r.event(observe.Campaigned)
		if r.backoff == maxBackoff {
			r.askAround(0) // the voters may be waiting for a learner that only we can give its state
		}
	} else if r.backoff == maxBackoff {
		r.campaignAt = r.now + sweepPeriod // or sooner: see NeighbourChanged
		r.askAround(0)
	}
}

func (r *Replica) majorityInReach() bool {
	n := 0
	for _, m := range r.desc.Members {
		if !m.Learner && (m.Replica == r.self || r.host.Neighbour(m.Node).Live) {
			n++
		}
	}
	return n >= r.desc.Majority()
}

// NeighbourChanged tells the replica that a member's node has died, returned or restarted.
func (r *Replica) NeighbourChanged() {
	if r.inquiry != nil {
		r.inquiry.askAt = r.now
	} else if r.leader == 0 && r.backoff > turn {
		r.backoff = turn
		r.campaignAt = min(r.campaignAt, r.now+turn+r.myTurn())
	}
}

func (r *Replica) followerAlarm() time.Duration {
	if r.leader != 0 {
		return r.trustUntil + 1
	}
	return r.campaignAt
}
