package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const recoveryRequestPeriod = 500 * time.Millisecond

// recovery brings a replica back from amnesia, much as in Viewstamped Replication. One whose disk may be
// old may have voted, or acknowledged entries, and forgotten. Until it knows the worst, it takes no part in Raft.
//
//	surveying ── the members have answered ──▶ catching up ── it has applied a later term's entry ──▶ normal
//
// It asks every other member for its term and the end of its log. Any vote that
// it gave was asked for by one of them, in a term that was durable there; any
// entry that it helped to commit is durable at one of them too. So it moves to
// a term beyond all of theirs, which also voids whatever a leader believed of
// it, and votes only for a log as up to date as the best of theirs. Once it has
// applied an entry of a later term it has nothing left to have forgotten.
//
// Recovering replicas answer each other, so a range recovers from a total power
// cut by itself. One that is known to have lost something does not answer: two
// such could otherwise agree that a write never happened. Nor does it take the answer
// of another that is recovering, if the two are a majority, unless all are.
//
// The answers count only if their senders had met each other's present incarnations. Otherwise one
// of them could go on committing with an earlier copy of another, after both had answered.
//
// The members are those of the newest descriptor that any answer shows, old voters and new alike. The range cannot have
// acted on a descriptor two changes later, since a voter of ours would then know of the first.
//
// An operator can excuse a member that cannot answer: see excuse.go.
//
// Among five voters or more, unless the range is joint, it can do without some answers. Those who give them must then be
// normal, and a majority by themselves, so that every majority has one of them. The
// others may still be counting what we forgot, and that is stopped in two ways:
//
//   - A leader that holds an acknowledgement was elected in a term that one who answered has
//     seen. So we ask twice, and the second time they move beyond all the terms
//     that we heard of the first. That leader then commits nothing more.
//   - A candidate that holds a vote may be in any term. But it also needs the vote of one who
//     answered, which tells it of our incarnation, and it gives up: see countVote.
type recovery struct {
	r         *Replica
	survey    *survey   // nil unless surveying
	bound     *bound    // nil unless catching up
	responses []Message // owed to other members that are recovering
}

// bound is the most that a recovering replica may have forgotten.
type bound struct {
	term uint64
	end  raftlog.EntryID
	at   keyspace.NodeID // that answered with that end
	// seenAt is whose log ended there. It differs from at if that member was catching up too, and passed on its own bound.
	seenAt keyspace.NodeID
}

// survey is a recovering replica's requests, and the responses so far.
type survey struct {
	bound
	nonce    uint64                                    // ties responses to this survey, and so to after our start
	members  *keyspace.Descriptor                      // the newest that anyone has shown us
	answered map[keyspace.ReplicaID]raftlog.EntryID    // where their logs end
	passedOn map[keyspace.ReplicaID]keyspace.NodeID    // whose log that is, or zero if it is their own
	voted    map[keyspace.ReplicaID]bool               // they were voters, as far as they knew, when they answered
	lost     map[keyspace.ReplicaID]bool               // their nodes say that they are gone for good
	met      map[keyspace.ReplicaID]fence.Incarnations // what each last knew of the members, itself included
	askAt    time.Duration

	inDoubt    map[keyspace.ReplicaID]bool // they are recovering too, by their latest answers
	unreliable map[keyspace.ReplicaID]bool // and make a majority with us: see cannotRelyOn

	// tailGrewAt is when the survey began, or last brought us entries. For both, see askForNamedTail.
	tailGrewAt      time.Duration
	mayAskForTailAt map[keyspace.ReplicaID]time.Duration

	normal map[keyspace.ReplicaID]response // the latest from members that are not recovering themselves
	// beyond is zero in the first round. In the second it is the term that the members are to move to.
	beyond uint64
	// awaitAllUntil is for how long it waits for all, which spares the range an election.
	awaitAllUntil time.Duration
	// rejoinAt is when it may end once all have answered, if the range can do without us until then. That deposes the leader, and
	// thousands of elections at once would each take as long as all of them together.
	rejoinAt time.Duration
	// alone means that we are the only voter, and cannot rule out that our disk is from before the range had others.
	alone bool
}

type response struct {
	origin
	term, epoch uint64
}

// start begins a survey if the log needs one.
func (c *recovery) start(s Start) {
	switch r := c.r; {
	case s.After != nil && s.After.recovery.bound != nil:
		c.bound = s.After.recovery.bound // a snapshot forgets nothing
		c.finishIfCaughtUp()
	case r.log.Recovery != raftlog.Normal:
		c.beginSurvey()
	}
}

func (c *recovery) onlyVoterOf(d *keyspace.Descriptor) bool {
	self, _ := d.Member(c.r.self)
	return d.Voters() == 1 && !self.Learner
}

func (c *recovery) beginSurvey() {
	r := c.r
	c.bound, c.survey = nil, &survey{
		bound: bound{term: r.log.Term, end: r.log.Last()},
		nonce: r.Runtime.Random() | 1, members: r.desc, askAt: r.now,
		answered: map[keyspace.ReplicaID]raftlog.EntryID{}, lost: map[keyspace.ReplicaID]bool{},
		met: map[keyspace.ReplicaID]fence.Incarnations{}, passedOn: map[keyspace.ReplicaID]keyspace.NodeID{},
		normal: map[keyspace.ReplicaID]response{}, voted: map[keyspace.ReplicaID]bool{},
		inDoubt: map[keyspace.ReplicaID]bool{}, unreliable: map[keyspace.ReplicaID]bool{},
		awaitAllUntil: r.now + recoveryRequestPeriod,
		tailGrewAt:    r.now, mayAskForTailAt: map[keyspace.ReplicaID]time.Duration{},
	}
}

func (c *recovery) askNow() { c.survey.askAt = c.r.now }

func (c *recovery) noteLost(id keyspace.ReplicaID) {
	if c.survey != nil {
		c.survey.lost[id] = true
	}
}

// unheard returns the members who have yet to answer.
//
// A learner that is gone for good is not waited for. Most likely its removal was
// committed, and a power cut has made every voter forget that it was.
func (c *recovery) unheard() (members []keyspace.Member) {
	for _, m := range c.survey.members.Members {
		_, answered := c.survey.answered[m.Replica]
		answered = answered && (!c.survey.unreliable[m.Replica] || c.allAreInDoubt())
		dispensable := m.Learner && c.survey.lost[m.Replica] || c.r.host.Waived(m.Replica)
		if m.Replica != c.r.self && !dispensable && (!answered || c.survey.outdated(m)) {
			members = append(members, m)
		}
	}
	return members
}

// outdated reports whether another answer shows a member's to be out of date: it knows of a later incarnation of either
// of the two. An answer says nothing of members that its sender has yet to hear of.
func (s *survey) outdated(answerer keyspace.Member) bool {
	for _, other := range s.members.Members {
		for _, node := range []keyspace.NodeID{answerer.Node, other.Node} {
			if met, knows := s.met[answerer.Replica][node]; knows && met < s.met[other.Replica][node] {
				return true
			}
		}
	}
	return false
}

// newsFor returns the incarnations that a member must learn of before its answer can count, or nil. s may be nil.
//
// The directory would spread them too, but it may be the range that waits. Other members are not told: to learn of a
// later incarnation is to forget the earlier one, by which they may rightly be refusing a folder.
func (s *survey) newsFor(m keyspace.Member) fence.Incarnations {
	if s == nil || !s.outdated(m) {
		return nil
	}
	latest := fence.Incarnations{}
	for _, met := range s.met {
		for node, incarnation := range met {
			latest[node] = max(latest[node], incarnation)
		}
	}
	return latest
}

func (c *recovery) advance() {
	r, s := c.r, c.survey
	if r.desc.Epoch > s.members.Epoch {
		s.members = r.desc
	}
	if s.alone = false; c.onlyVoterOf(s.members) {
		published := r.host.Published()
		if published != nil && published.Epoch > s.members.Epoch && len(published.Members) > 1 {
			s.members = published
		}
		s.alone = r.host.Replicated() && c.onlyVoterOf(s.members)
	}
	if s.beyond == 0 && r.now >= s.awaitAllUntil && c.majorityAnswered() {
		s.beyond, s.askAt = s.term+1, r.now
	}
	heardAll := len(c.unheard()) == 0 && !c.hopeless()
	if heardAll && s.rejoinAt == 0 {
		s.rejoinAt = r.now + r.turnWithin(max(r.RejoinSpread, r.busySpread(maxRejoinSpread)))
	}
	switch {
	case heardAll && r.now < s.rejoinAt && c.othersSuffice():
		s.askAt = s.rejoinAt
	case heardAll, s.beyond != 0 && c.majorityAnswered():
		c.endSurvey()
	case r.now >= s.askAt:
		s.askAt = r.now + sched.Jitter(r.Runtime, recoveryRequestPeriod)
		// Even those who have answered: they may since have removed the one who has not.
		c.sendRequests(c.addressees(), s.nonce, s.beyond)
	}
}

// hopeless reports whether nothing can restore what may be lost: there is no answer, or we may
// have been a quorum by ourselves. That is for an operator to accept.
func (c *recovery) hopeless() bool {
	unrestorable := len(c.survey.answered) == 0 || c.survey.members.IsSoleVoter(c.r.self)
	return c.survey.alone || c.r.log.Recovery == raftlog.Amnesiac && unrestorable || c.excusedTooMany()
}

// othersSuffice reports whether a quorum of the voters seems able to serve without us.
func (c *recovery) othersSuffice() bool {
	return c.survey.members.HasQuorum(func(m keyspace.Member) bool {
		_, normal := c.survey.normal[m.Replica]
		n := c.r.host.Neighbour(m.Node)
		return normal && (n.Fit() || n.Boot == 0) // it may answer before its first heartbeat
	})
}

// majorityAnswered reports whether a majority of the voters, without us, have answered in this
// round. They must agree on the members, and none may have begun another incarnation since.
func (c *recovery) majorityAnswered() bool {
	const fewestVoters = 5 // among fewer, a majority without us is all the others
	s := c.survey
	answeredThisRound := func(m keyspace.Member) bool {
		a, ok := s.normal[m.Replica]
		return ok && a.epoch == s.members.Epoch && a.term >= s.beyond && !a.superseded(c.r.host)
	}
	return s.members.Voters() >= fewestVoters && !s.members.IsJoint() && s.members.HasQuorum(answeredThisRound)
}

// addressees adds to the members whoever has written to us since. Every member that we know of may have left.
func (c *recovery) addressees() []keyspace.Member {
	members := slices.Clip(c.survey.members.Members)
	for _, m := range c.r.unlisted {
		if m.Replica >= c.survey.members.NextReplica {
			members = append(members, m)
		}
	}
	return members
}

func (c *recovery) sendRequests(to []keyspace.Member, nonce, term uint64) {
	r := c.r
	for _, m := range to {
		if m.Replica != r.self {
			r.host.Send(Message{
				Kind: RecoveryRequest, Range: r.desc.ID, From: r.self, To: m.Replica, Node: m.Node,
				Number: nonce, Term: term, End: r.applied, Incarnations: c.survey.newsFor(m),
			})
		}
	}
}

func (c *recovery) takeRequest(request *Message) {
	r := c.r
	if request.Term > r.log.Term && c.survey == nil {
		r.moveToTerm(request.Term)
	}
	if request.Number != 0 && (c.survey == nil || r.log.Recovery != raftlog.Amnesiac) {
		c.oweResponse(request)
	}
}

func (c *recovery) oweResponse(request *Message) {
	m := request.Reply(RecoveryResponse)
	m.Number = request.Number
	c.responses = append(c.responses, m)
}

// sendResponses answers those who asked, once what it says is durable.
func (c *recovery) sendResponses() {
	r, responses := c.r, c.responses
	if len(responses) == 0 {
		return
	}
	c.responses = nil
	if r.log.HasChange(r.applied.Index, r.log.Commit) {
		return // our descriptor may lack a member who alone has what was forgotten; they will ask again
	}
	end, age := r.log.Last(), r.clock.age(r.now)
	var seenAt keyspace.NodeID
	if !c.mayVoteFor(end) {
		end, seenAt, age = c.bound.end, c.bound.seenAt, 0
	}
	met := fence.Incarnations{}
	for _, m := range r.desc.Members {
		met[m.Node] = r.host.SavedIncarnation(m.Node)
	}
	for i := range responses {
		m := &responses[i]
		m.Incarnations, m.Waived = met, c.waived(r.desc)
		m.Term, m.End, m.Descriptor, m.Normal = r.log.Term, end, r.desc, r.log.Recovery == raftlog.Normal
		m.SeenAt, m.Age = seenAt, age
	}
	// A record advances the machine's mark, so no copy of the folder that predates the asker's incarnation looks current.
	r.log.Append(nil, &LogWrite{Replica: r, Messages: responses})
}

func (c *recovery) takeResponse(m *Message) {
	s := c.survey
	if s == nil || m.Number != s.nonce {
		return
	}
	if m.Descriptor.Epoch > s.members.Epoch {
		s.members, s.askAt = m.Descriptor, c.r.now
	}
	if !c.sharesWaivers(m) {
		return
	}
	s.inDoubt[m.From], s.unreliable[m.From] = !m.Normal, c.cannotRelyOn(m)
	s.met[m.From] = m.Incarnations
	if sender, member := m.Descriptor.Member(m.From); member && !sender.Learner {
		s.voted[m.From] = true
	}
	c.r.hearAge(m) // a machine that has not rebooted knows for how long we were away
	s.term = max(s.term, m.Term)
	if s.answered[m.From].Before(m.End) {
		s.answered[m.From], s.passedOn[m.From] = m.End, m.SeenAt
	}
	if m.Normal {
		s.normal[m.From] = response{originOf(m), m.Term, m.Descriptor.Epoch}
	}
	if len(c.unheard()) > 0 {
		c.r.askForNamedTail(m)
	}
}

// cannotRelyOn reports whether we are known to have lost something, and an answer is from a voter that is in doubt too
// and makes a majority with us. Only it could have what we lost, so we would be vouching for its disk on its own word.
func (c *recovery) cannotRelyOn(answer *Message) bool {
	if c.r.log.Recovery != raftlog.Amnesiac || answer.Normal {
		return false
	}
	isSender := func(m keyspace.Member) bool { return m.Replica == answer.From }
	isEither := func(m keyspace.Member) bool { return isSender(m) || m.Replica == c.r.self }
	return answer.Descriptor.HasQuorum(isEither) && !answer.Descriptor.HasQuorum(isSender)
}

// allAreInDoubt reports whether every other voter has answered that it is recovering too. That is a power cut to all
// with one bad disk, from which a range must recover by itself, and no better answer can come.
func (c *recovery) allAreInDoubt() bool {
	return !slices.ContainsFunc(c.survey.members.Members, func(m keyspace.Member) bool {
		return !m.Learner && m.Replica != c.r.self && !c.survey.inDoubt[m.Replica]
	})
}

func (c *recovery) endSurvey() {
	c.r.moveToTerm(c.survey.term + 1)
	c.bound, c.survey = c.survey.conclude(), nil
	c.r.event(observe.ReplicaRecovered)
	c.r.election.rejoin()
}

// conclude finds the best of the logs that could have made a quorum with ours.
func (s *survey) conclude() *bound {
	for _, m := range s.members.Members {
		if end := s.answered[m.Replica]; s.end.Before(end) && s.logCounts(m) {
			s.end, s.at, s.seenAt = end, m.Node, cmp.Or(s.passedOn[m.Replica], m.Node)
		}
	}
	return &s.bound
}

// logCounts reports whether we must hold out for a member's log.
//
// A learner's seldom counts, since it cannot be elected. It may have been a voter lately, or be one by now, but only in
// a joint quorum, which has a majority of our voters too. There are two exceptions, for which see askForTail:
//
//   - One that answered as a voter may still be leading, until it applies its demotion. It could then commit an entry
//     that no other had when it answered, by an acknowledgement that we have forgotten.
//   - A log of disk format 8 may have made the learner of two voters a third in one step, with no joint quorum.
func (s *survey) logCounts(m keyspace.Member) bool {
	return !m.Learner || s.voted[m.Replica] || s.members.Voters() == 2
}

// stranded reports whether we have long been without a leader, while holding out
// for entries that we lack. The member who had them may since have lost its disk.
func (c *recovery) stranded() bool {
	const after = 5 * time.Second
	r := c.r
	return r.leader == 0 && !c.mayVoteFor(r.log.Last()) && r.Runtime.Now() > r.election.leaderlessAt+after
}

// waitingFor lists the nodes without which the recovery cannot go on. That is our own, if it has nobody to ask.
func (c *recovery) waitingFor() (nodes []keyspace.NodeID) {
	if c.survey != nil {
		for _, m := range c.unheard() {
			nodes = append(nodes, m.Node)
		}
		if len(nodes) == 0 && c.hopeless() {
			nodes = append(nodes, c.r.nodeOf(c.r.self))
		}
	} else if c.stranded() {
		nodes = append(nodes, c.bound.seenAt)
	}
	return nodes
}

// finishIfCaughtUp trusts the log again once an entry of a later term has been applied.
// Whatever we may have forgotten was committed before that entry, or never will be.
func (c *recovery) finishIfCaughtUp() {
	if r := c.r; c.bound != nil && r.applied.Term > c.bound.term {
		c.bound, r.log.Recovery = nil, raftlog.Normal
		r.processReady()
		r.log.Append(nil, raftlog.WaiterFunc(func() {}))
	}
}

// mayVoteFor reports whether a log that ends at end holds all that we may have acknowledged.
func (c *recovery) mayVoteFor(end raftlog.EntryID) bool {
	return c.bound == nil || !end.Before(c.bound.end)
}
