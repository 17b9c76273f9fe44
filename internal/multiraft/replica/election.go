package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/roundtrip"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// electionTimeout is how long a follower trusts a leader whose node is live but who
	// says nothing: two of a quiesced leader's heartbeats, and slack.
	electionTimeout = 35 * time.Second
	// shortElectionTimeout replaces it once another replica has lost faith in that leader.
	shortElectionTimeout = 2 * time.Second
	// campaignGap separates the followers' first attempts at an election, so that they rarely collide.
	campaignGap = 150 * time.Millisecond
	// startupGrace is how long a replica that has just started waits to hear from a leader.
	startupGrace = 500 * time.Millisecond
	maxBackoff   = 1600 * time.Millisecond
	// maxPatience is the longest, before jitter, that an election is given to end. It takes two syncs, one after the other.
	maxPatience = 8 * time.Second
	// lastResortAfter is how long a replica whose disk has stalled leaves the election to the others. Its log may be the only one that can win.
	lastResortAfter = 3 * time.Second
	// deafLeaderTime is by when a leader that can speak but not hear has stepped down. Each of its messages ends a
	// candidacy, so until then a replica stands again at once. A leader that speaks for longer has a majority.
	deafLeaderTime = 3 * time.Second
)

// turnGap is campaignGap at a distance. Each follower waits for a silent leader according to its own distance from it,
// so two may give it up ResendTrips of their round trips apart. One more lets the first one's request arrive.
var turnGap = roundtrip.Wait{Near: campaignGap, Trips: roundtrip.ResendTrips + 1}

// electionTrips is how many round trips an election takes: one for the pre-votes, and one for the votes.
const electionTrips = 2

// election takes the place of raft's election timer, since followers are never ticked. It makes raft
// forget a leader whose node has died or restarted, and decides when to campaign. Its timing affects
// only how soon a range has a leader. Safety rests on it only where it withholds or discounts a vote.
type election struct {
	r            *Replica
	leaderBoot   uint64        // of the process that last spoke as our leader
	trustUntil   time.Duration // with a leader
	campaignAt   time.Duration // without one
	backoff      time.Duration
	leaderlessAt time.Duration
	// leaderIsUnproven says that the replica had no leader before its present one, whose node has not seemed well since.
	// Raft takes the sender of any append for its leader, even if its node answers probes too late to count as live.
	// To forget such a leader again continues the time without one. After deafLeaderTime it also continues the backoff,
	// or each message would cause a campaign, on nodes that are late because they have too much to do.
	leaderIsUnproven bool
	// Raft ignores a leader's MsgTimeoutNow while a change of members is
	// still to be applied, so we repeat it for as long as that leader waits.
	transferTerm  uint64
	transferUntil time.Duration
	transferAfter uint64 // the entry that we must have first; see succession.go

	// A new election throws away the votes that are still being synced. So each that we vote in, for ourselves
	// or another, is given longer than the last, if that was lately.
	votedIn            uint64 // a term
	votedAt, votedTill time.Duration
	patience           time.Duration // for the next
	unsynced           int           // votes of ours that have yet to leave; to stand meanwhile would only undo them

	votes     []origin // that we have been given in votesTerm
	votesTerm uint64
	backlogs  backlogs
}

// origin is who sent a message, and in which incarnation.
type origin struct {
	node        keyspace.NodeID
	incarnation keyspace.Incarnation
}

func originOf(m *Message) origin { return origin{m.Node, m.Stamp.From} }

// superseded reports whether the sender has since begun another incarnation, in which it may have forgotten what it said.
func (o origin) superseded(host Host) bool { return o.incarnation < host.LatestIncarnation(o.node) }

// Campaign makes a new range's replica stand for election at once. No leader can
// exist yet to be disturbed, so it does without the round of pre-votes.
// If this node may not lead, as when it is stopping, it asks another voter to stand.
func (r *Replica) Campaign() {
	switch isNew := r.role() != recovering && r.log.Last() == r.applied && r.log.Term == r.applied.Term; {
	case isNew && r.election.mayLead():
		r.election.skipPreVote()
		r.election.campaignIn(2 * campaignGap)
	case isNew:
		r.election.nominate()
	}
}

// nominate tells a voter that is fit to campaign now, as a leader does in a transfer.
func (e *election) nominate() {
	r := e.r
	for _, m := range r.desc.Members {
		if n := r.host.Neighbour(m.Node); m.Replica != r.self && m.Stays() && n.Fit() && !n.Leaving {
			order := forgeCampaignNow(r.self)
			order.To, order.Term = new(uint64(m.Replica)), new(r.log.Term)
			r.host.Send(r.wrap(order))
			return
		}
	}
}

func (e *election) skipPreVote() {
	e.r.step(forgeCampaignNow(e.r.self))
}

// after returns when an election that begins now will have failed, if it is given about that long in one room.
func (e *election) after(about time.Duration) time.Duration {
	wait := roundtrip.Wait{Near: sched.Jitter(e.r.Runtime, about), Trips: electionTrips}
	return e.r.now + wait.At(e.r.farthest())
}

func (e *election) campaignIn(about time.Duration) { e.campaignAt = e.after(about) }

func (e *election) awaitLeader() {
	e.leaderlessAt, e.backoff, e.votedIn = e.r.now, campaignGap, e.r.log.Term
	e.campaignIn(startupGrace)
	if e.r.desc.Voters() == 1 {
		e.campaignAt = e.r.now
	}
}

// rejoin follows a recovery, which has deposed any leader.
func (e *election) rejoin() {
	e.awaitLeader()
	e.campaignAt = min(e.campaignAt, e.r.now+e.rankDelay())
}

// leaderChanging is told of the new leader, or of zero, while the replica still has the old one.
func (e *election) leaderChanging(leader keyspace.ReplicaID) {
	r := e.r
	isLost := leader == 0 && r.leader != 0
	if isLost && (!e.leaderIsUnproven || r.leadership != nil || e.leaderSeemsWell()) {
		e.leaderlessAt = r.now
	}
	if isLost && r.now < e.leaderlessAt+deafLeaderTime {
		e.backoff = campaignGap
		switch {
		case r.succession != nil:
			e.campaignIn(2*campaignGap + 2*r.diskWait())
		case r.leadership != nil && r.leadership.transfer.slowDisk:
			// The transferee's term can reach us before its request for a vote. Its election takes two syncs, and the transfer took one.
			e.campaignIn(2*campaignGap + min(3*(r.now-r.leadership.transfer.since), maxPatience/2))
		case r.log.Vote != 0 && r.log.Vote != uint64(r.leader):
			// We have just voted, or stand ourselves. That election needs time.
			e.campaignIn(2 * campaignGap)
		case r.leadership != nil:
			e.campaignAt = r.now // if nobody has been elected, we are still the best placed
		default:
			e.campaignAt = r.now + e.rankDelay()
		}
	}
	if leader != 0 && leader != r.leader {
		e.leaderIsUnproven = r.leader == 0
		e.trustUntil = r.now + electionTimeout
		e.patience = 0
		if e.votedIn == r.log.Term && e.votedTill != 0 {
			e.patience = min(2*(r.now-e.votedAt), maxPatience)
		}
		e.votedIn, e.votedTill = r.log.Term, 0
	}
}

// rankDelay gives each voter in reach a turn, those nearest to the range's home first. So a home puts a candidacy off
// by a few turns at most. Among equals the order differs for each range, which spreads a dead node's leaderships.
func (e *election) rankDelay() time.Duration {
	r := e.r
	own := r.host.HomeRank(r.nodeOf(r.self))
	var nearer, equals, place uint64
	for _, m := range r.desc.Members {
		switch {
		case m.Replica == r.self:
			place = equals
			equals++
		case m.Learner || m.Replica == r.leader || !r.host.Neighbour(m.Node).Fit():
		case r.host.HomeRank(m.Node) < own:
			nearer++
		case r.host.HomeRank(m.Node) == own:
			equals++
		}
	}
	turn := nearer + (place+uint64(r.desc.ID))%max(equals, 1)
	return time.Duration(turn) * turnGap.At(r.farthest())
}

// observe sees a message before raft does, and reports whether raft should.
func (e *election) observe(m *Message) bool {
	r := e.r
	switch m.Raft.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat:
		if m.Raft.GetTerm() >= r.log.Term {
			e.hearLeader(m.Boot, m.Number)
		}
	case pb.MsgTimeoutNow:
		e.transferTerm, e.transferUntil = m.Raft.GetTerm(), r.now+quorumTicks*tick
		e.transferAfter = m.Raft.GetIndex()
		return e.mayLead() && r.log.Last().Index >= e.transferAfter
	case pb.MsgVoteResp:
		if r.leader == 0 {
			r.hearAge(m)
		}
		e.backlogs.hear(r, m)
		return e.countVote(m)
	case pb.MsgPreVote, pb.MsgVote:
		// Raft ignores candidates while it knows a leader, and never forgets one by itself.
		if r.leader != 0 && m.Raft.GetTerm() > r.log.Term && (m.From == r.leader || e.leaderIsSuspect()) {
			e.forgetLeader()
		}
		e.trustUntil = min(e.trustUntil, r.now+shortElectionTimeout)
		end := raftlog.EntryID{Index: m.Raft.GetIndex(), Term: m.Raft.GetLogTerm()}
		if !r.recovery.mayVoteFor(end) || m.Raft.GetType() == pb.MsgPreVote && e.isAheadOfRival(end) {
			return false
		}
		if !end.Before(r.log.Last()) { // it can have our vote, so give it time to win
			e.campaignAt = max(e.campaignAt, e.after(campaignGap))
		} else if e.isOnlyOneToWin() {
			e.campaignAt = r.now
		}
	}
	return true
}

// isAheadOfRival reports whether we stand already, and will ask for a rival's vote as soon as our own is synced.
// On a slow disk that takes long enough for the rival to lose patience. Any answer would let it undo our election.
func (e *election) isAheadOfRival(rivalsEnd raftlog.EntryID) bool {
	r := e.r
	isSyncingOwnVote := e.unsynced > 0 && r.log.Vote == uint64(r.self)
	return isSyncingOwnVote && !r.log.Last().Before(rivalsEnd) && !r.host.Health().Stalled
}

// isOnlyOneToWin is for when a candidate's log has proved worse than ours. It reports whether the two of us are all the
// voters in reach, and we are merely waiting for our first turn.
func (e *election) isOnlyOneToWin() bool {
	r, others := e.r, 0
	for _, m := range r.desc.Members {
		if n := r.host.Neighbour(m.Node); !m.Learner && m.Replica != r.self && n.Live && !n.Overdue {
			others++
		}
	}
	return others == 1 && r.leader == 0 && e.backoff == campaignGap && r.now < e.leaderlessAt+turnGap.At(r.farthest())
}

// hearLeader notes an append or a heartbeat from a process that leads, and the floor for trimming that it gave.
func (e *election) hearLeader(boot, floor uint64) {
	e.trustUntil, e.leaderBoot = e.r.now+electionTimeout, boot
	e.r.trimmer.hearFloor(floor)
}

// countVote gives up an election in which a voter may have forgotten its vote, and could give it again to
// another. We would also need the vote of a member that answered its recovery request, and that tells us so.
func (e *election) countVote(m *Message) bool {
	r := e.r
	if r.leader != 0 || m.Raft.GetTerm() != r.log.Term || m.Raft.GetReject() {
		return true
	}
	if e.votesTerm != r.log.Term {
		e.votes, e.votesTerm = nil, r.log.Term
	}
	if slices.ContainsFunc(e.votes, func(o origin) bool { return o.superseded(r.host) }) {
		r.moveToTerm(r.log.Term + 1)
		return false
	}
	e.votes = append(e.votes, originOf(m))
	return true
}

// hearLeaderless hears that a replica which cannot stand for election has no leader.
// Ours may be that very replica, demoted while it led, and this is all that we shall hear of it.
func (e *election) hearLeaderless(from keyspace.ReplicaID) {
	if from == e.r.leader {
		e.forgetLeader()
	}
	e.trustUntil = min(e.trustUntil, e.r.now+shortElectionTimeout)
}

// learnCommit takes a recovery request's word for what is committed, while there is no leader to say.
//
// A change of members can otherwise stop a range that has a majority: if only the
// demoted voter knows of the commit, it may not stand, and the others need its
// vote, which it refuses them if its log is longer.
//
// Raft takes the news as a heartbeat, which ends a candidacy. Only a change of members is worth that.
func (e *election) learnCommit(request *Message) {
	r := e.r
	r.processReady()
	if r.leader != 0 || r.role() == recovering {
		return
	}
	isNews := request.End.Index > r.log.Commit && r.logHas(request.End)
	mayChangeMembers := r.lastDescriptorChange > r.log.Commit
	if isNews && (mayChangeMembers || r.raft.BasicStatus().RaftState != raft.StateCandidate) {
		r.step(forgeCommit(request.From, r.log.Term, request.End.Index))
		e.forgetLeader()
	}
}

func (e *election) leaderNode() liveness.Neighbour { return e.r.host.Neighbour(e.r.nodeOf(e.r.leader)) }

// leaderSeemsWell asks after the very process that spoke as leader. Its last
// messages can arrive when its node is already back, and leads nothing.
func (e *election) leaderSeemsWell() bool {
	n := e.leaderNode()
	return n.Live && (n.Boot == e.leaderBoot || n.Boot == 0)
}

// leaderIsSuspect is quicker to think the leader gone, if a candidate does. Followers
// miss a leader at slightly different moments, and the first must not ask in vain.
func (e *election) leaderIsSuspect() bool { return !e.leaderSeemsWell() || e.leaderNode().Overdue }

func (e *election) forgetLeader() {
	_ = e.r.rawNode().ForgetLeader() // it cannot fail
	e.r.mayBeReady = true
	e.r.processReady()
}

func (e *election) mayLead() bool {
	r, own := e.r, e.r.host.Health()
	lastResort := !own.Leaving && r.leader == 0 && r.now > e.leaderlessAt+lastResortAfter
	return (!own.Unfit() || lastResort) && r.recovery.mayVoteFor(r.log.Last())
}

// isTransferee reports whether the leader is waiting for us to take over.
func (e *election) isTransferee() bool {
	return e.transferTerm == e.r.log.Term && e.r.now < e.transferUntil && e.r.log.Last().Index >= e.transferAfter
}

func (e *election) advance() {
	r := e.r
	if e.isTransferee() && e.mayLead() {
		e.skipPreVote()
	}
	if r.leader != 0 {
		if r.now <= e.trustUntil && e.leaderSeemsWell() {
			e.leaderIsUnproven = false
			return
		}
		e.forgetLeader()
	}
	e.awaitVotes()
	if r.now < e.campaignAt {
		return
	}
	e.backoff = min(2*e.backoff, maxBackoff)
	e.campaignIn(e.backoff)
	switch self, _ := r.desc.Member(r.self); {
	case self.Learner || !e.mayLead():
		e.announceLeaderless() // so that we hear from a leader, or of our removal
		r.askForTail()
	case e.unsynced > 0:
	case e.majorityInReach():
		_ = r.raft.Campaign() // it cannot fail
		r.mayBeReady = true
		r.event(observe.Campaigned)
		e.hastenOwnPreVote()
		if e.backoff == maxBackoff {
			e.announceLeaderless() // the voters may be waiting for a learner that only we can give its state
		}
	case e.backoff == maxBackoff:
		e.campaignAt = r.now + quiescedHeartbeatPeriod // or sooner: see resetBackoff
		e.announceLeaderless()
	}
}

// hastenOwnPreVote gives us our own pre-vote at once, if our disk is slow but working. Raft's waits for a sync, though
// it promises nothing. A rival would have our pre-vote meanwhile, and the two of us would stand together.
func (e *election) hastenOwnPreVote() {
	r, own := e.r, e.r.host.Health()
	if isSlow := own.SlowSync > 0 || r.diskWait() > 0; isSlow && !own.Stalled {
		r.step(forgePreVote(r.self, r.log.Term+1))
	}
}

// awaitVotes puts off our next campaign while the election in which we have voted may yet end.
func (e *election) awaitVotes() {
	r := e.r
	if r.log.Vote == 0 {
		return
	}
	if e.votedIn != r.log.Term {
		if r.now > e.votedAt+electionTimeout {
			e.patience = 0
		}
		if e.needsStallingDisk() {
			e.patience = max(e.patience, maxPatience/2)
		}
		e.patience = min(max(e.patience, 2*r.diskWait(), 4*r.host.Health().SlowSync), maxPatience)
		e.votedIn, e.votedAt, e.votedTill = r.log.Term, r.now, r.now+sched.Jitter(r.Runtime, e.patience)
		e.patience = min(3*max(e.patience, campaignGap), maxPatience)
	}
	candidate := keyspace.ReplicaID(r.log.Vote)
	if r.now >= e.campaignAt && r.now < e.votedTill && (candidate == r.self || r.host.Neighbour(r.nodeOf(candidate)).Live) {
		e.campaignAt = min(e.votedTill, r.now+maxBackoff)
	}
}

// voteSynced gives an election time to end, now that our part in it has left.
func (e *election) voteSynced() {
	e.unsynced--
	e.campaignAt = max(e.campaignAt, e.after(campaignGap))
}

// needsStallingDisk reports whether the voters in reach make a majority only with some that have stalled lately, or take as long over every sync.
func (e *election) needsStallingDisk() bool {
	r := e.r
	isPrompt := func(m keyspace.Member) bool {
		if own := r.host.Health(); m.Replica == r.self {
			return !own.Stalled && own.SlowSync < time.Second
		}
		n := r.host.Neighbour(m.Node)
		return n.Fit() && r.now >= n.SteadyAt && n.SlowSync < time.Second
	}
	return !r.desc.HasQuorum(isPrompt) && e.majorityInReach()
}

// announceLeaderless sends a recovery request that asks for no response.
func (e *election) announceLeaderless() { e.r.recovery.sendRequests(e.r.desc.Members, 0, 0) }

func (e *election) majorityInReach() bool {
	r := e.r
	return r.desc.HasQuorum(func(m keyspace.Member) bool { return m.Replica == r.self || r.host.Neighbour(m.Node).Live })
}

// resetBackoff hastens the next campaign, since a member's node has come or gone.
func (e *election) resetBackoff() {
	if e.r.leader == 0 && e.backoff > campaignGap {
		e.backoff = campaignGap
		e.campaignAt = min(e.campaignAt, e.r.now+campaignGap+e.rankDelay())
	}
}

func (e *election) alarm() time.Duration {
	if e.r.leader != 0 {
		return e.trustUntil + 1
	}
	return e.campaignAt
}
