package replica

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A replica whose log is doubted may have voted, or acknowledged entries, and
// forgotten. Until it knows the worst, it takes no part in Raft.
//
// It asks every other member for its term and the end of its log. Any vote that
// it gave was asked for by one of them, in a term that was durable there; any
// entry that it helped to commit is durable at one of them too. So it moves to
// a term beyond all of theirs, which also voids whatever a leader believed of
// it, and votes only for a log as up to date as the best of theirs. Once it has
// applied an entry of a later term it has nothing left to have forgotten.
//
// Doubted replicas answer each other, so a range recovers from a total power
// cut by itself. One that is known to have lost something does not answer: two
// such could otherwise agree that a write never happened.
//
// Among five voters or more, it can do without some. The witnesses must then be trusted,
// and a majority by themselves, so that every majority has one of them. Those not
// asked may still be counting what we forgot, and that is stopped in two ways:
//
//   - A leader that holds an acknowledgement was elected in a term that a witness has
//     seen. So we ask twice, and the second time the witnesses move beyond all the terms
//     that we heard of the first. That leader then commits nothing more.
//   - A candidate that holds a vote may be in any term. But it needs a witness's vote as
//     well, which tells it of our era, and it gives up: see countVote.

const askPeriod = 500 * time.Millisecond

// verdict is the worst that a doubted replica may have forgotten.
type verdict struct {
	term uint64
	end  raftlog.EntryID
	at   keyspace.NodeID // whose log ended there
}

type inquiry struct {
	verdict
	number   uint64                                 // ties answers to this inquiry, and so to after our start
	members  *keyspace.Descriptor                   // the newest that anyone has shown us
	answered map[keyspace.ReplicaID]raftlog.EntryID // where their logs end
	lost     map[keyspace.ReplicaID]bool            // their nodes say that they are gone for good
	askAt    time.Duration

	trusted map[keyspace.ReplicaID]testimony // the latest answers of witnesses that are in no doubt
	// beyond is zero in the first round. In the second it is the term that the witnesses are to move to.
	beyond uint64
	// patientUntil is for how long it waits for all, which spares the range an election.
	patientUntil time.Duration
	// turnAt is when it may end once all have answered, if the range can do without us until then. That deposes the leader, and
	// thousands of elections at once would each take as long as all of them together.
	turnAt time.Duration
}

type testimony struct {
	origin
	term, epoch uint64
}

func (r *Replica) inquire() {
	r.inquiry = &inquiry{
		verdict: verdict{term: r.log.Term, end: r.log.Last()},
		number:  r.Runtime.Random() | 1, members: r.desc, askAt: r.now,
		answered: map[keyspace.ReplicaID]raftlog.EntryID{}, lost: map[keyspace.ReplicaID]bool{},
		trusted: map[keyspace.ReplicaID]testimony{}, patientUntil: r.now + askPeriod,
	}
}

// unheard returns the members who have yet to vouch for us.
//
// A learner that is gone for good is not waited for. Most likely its removal was
// committed, and a power cut has made every voter forget that it was.
func (r *Replica) unheard() (members []keyspace.Member) {
	for _, m := range r.inquiry.members.Members {
		_, answered := r.inquiry.answered[m.Replica]
		if m.Replica != r.self && !answered && !(m.Learner && r.inquiry.lost[m.Replica]) {
			members = append(members, m)
		}
	}
	return members
}

func (r *Replica) pursueInquiry() {
	q := r.inquiry
	if r.desc.Epoch > q.members.Epoch {
		q.members = r.desc
	}
	// With no witness, nothing can restore what is known to be lost. That is for an operator to accept.
	// Nor can learners, if we were a majority by ourselves.
	self, _ := q.members.Member(r.self)
	hopeless := r.log.Recovery == raftlog.Amnesiac && (len(q.answered) == 0 || q.members.Voters() == 1 && !self.Learner)
	if q.beyond == 0 && r.now >= q.patientUntil && r.majorityTestified() {
		q.beyond, q.askAt = q.term+1, r.now
	}
	heardAll := len(r.unheard()) == 0 && !hopeless
	if heardAll && q.turnAt == 0 {
		q.turnAt = r.now + time.Duration(r.Runtime.Random()%uint64(r.Stagger+1))
	}
	switch {
	case heardAll && r.now < q.turnAt && r.spared():
		q.askAt = q.turnAt
	case heardAll, q.beyond != 0 && r.majorityTestified():
		r.StopWaiting()
	case r.now >= q.askAt:
		q.askAt = r.now + sched.Jitter(r.Runtime, askPeriod)
		// Even those who have answered: they may since have removed the one who has not.
		r.askAround(q.number)
	}
}

// spared reports whether a majority of the voters seem able to serve without us.
func (r *Replica) spared() bool {
	q, able := r.inquiry, 0
	for _, m := range q.members.Members {
		_, trusted := q.trusted[m.Replica]
		if n := r.host.Neighbour(m.Node); trusted && !m.Learner && (n.Fit() || n.Boot == 0) { // it may answer before it beats
			able++
		}
	}
	return able >= q.members.Majority()
}

// majorityTestified reports whether a majority of the voters, without us, have answered in this
// round. They must agree on the members, and none may have begun another era since.
func (r *Replica) majorityTestified() bool {
	const fewestVoters = 5 // among fewer, a majority without us is all the others
	q, witnesses := r.inquiry, 0
	for _, m := range q.members.Members {
		if t, ok := q.trusted[m.Replica]; ok && !m.Learner && t.epoch == q.members.Epoch && t.term >= q.beyond && !r.outlived(t.origin) {
			witnesses++
		}
	}
	return q.members.Voters() >= fewestVoters && witnesses >= q.members.Majority()
}

func (r *Replica) askAround(number uint64) {
	members, term := r.desc.Members, uint64(0)
	if q := r.inquiry; q != nil {
		term = q.beyond
		// Every member that we know of may have left. Whoever has written to us since can say who is one now.
		members = slices.Clip(q.members.Members)
		for _, m := range r.strangers {
			if m.Replica >= q.members.NextReplica {
				members = append(members, m)
			}
		}
	}
	for _, m := range members {
		if m.Replica != r.self {
			r.host.Send(Message{Kind: RecoveryRequest, Range: r.desc.ID, From: r.self, To: m.Replica, Node: m.Node, Number: number, Term: term, End: r.applied})
		}
	}
}

func (r *Replica) testify(ask *Message) {
	r.Poll()
	r.doubtLeader(ask.From)
	if ask.Term > r.log.Term && r.inquiry == nil {
		r.moveToTerm(ask.Term)
	}
	if ask.Number != 0 && (r.inquiry == nil || r.log.Recovery != raftlog.Amnesiac) {
		answer := ask.Reply(RecoveryResponse)
		answer.Number = ask.Number
		r.answers = append(r.answers, answer)
	}
}

// sendTestimony answers those who asked, once what it says is durable.
func (r *Replica) sendTestimony() {
	if len(r.answers) == 0 {
		return
	}
	if r.log.HasChange(r.applied.Index, r.log.Commit) {
		// Our descriptor may lack a member who alone has what was forgotten. They will ask again.
		r.answers = nil
		return
	}
	end := r.log.Last()
	if !r.mayVoteFor(end) {
		end = r.vouched.end
	}
	for i := range r.answers {
		m := &r.answers[i]
		m.Term, m.End, m.Descriptor, m.Trusted = r.log.Term, end, r.desc, r.log.Recovery == raftlog.Normal
	}
	// A record advances the machine's mark, so no copy of the folder that predates the asker's era looks current.
	r.log.Append(nil, &Write{Replica: r, Messages: r.answers})
	r.answers = nil
}

func (r *Replica) hear(m *Message) {
	q := r.inquiry
	if q == nil || m.Number != q.number {
		return
	}
	q.term = max(q.term, m.Term)
	if q.answered[m.From].Before(m.End) {
		q.answered[m.From] = m.End
	}
	if m.Trusted {
		q.trusted[m.From] = testimony{originOf(m), m.Term, m.Descriptor.Epoch}
	}
	if m.Descriptor.Epoch > q.members.Epoch {
		q.members, q.askAt = m.Descriptor, r.now
	}
}

// conclude finds the best of the logs that could have made a majority with ours.
//
// A learner's does not count: it cannot be elected, so holding out for its
// entries would stop the range for good. It may have been a voter lately, or be
// one by now, but even then every majority had another of the voters in it, unless there are just two.
func (q *inquiry) conclude() *verdict {
	for _, m := range q.members.Members {
		if end := q.answered[m.Replica]; q.end.Before(end) && (!m.Learner || q.members.Voters() == 2) {
			q.end, q.at = end, m.Node
		}
	}
	return &q.verdict
}

// stranded reports whether we have long been without a leader, while holding out
// for entries that we lack. The witness who had them may since have lost its disk.
func (r *Replica) stranded() bool {
	const patience = 5 * time.Second
	return r.leader == 0 && !r.mayVoteFor(r.log.Last()) && r.Runtime.Now() > r.leaderlessAt+patience
}

// StopWaiting ends an inquiry with the answers that it has, or gives up on the entries
// that a stranded replica holds out for. Unless all is in, that risks acknowledged writes.
func (r *Replica) StopWaiting() {
	switch {
	case r.inquiry != nil:
		r.moveToTerm(r.inquiry.term + 1)
		r.vouched, r.inquiry = r.inquiry.conclude(), nil
		r.event(observe.ReplicaRecovered)
	case r.stranded():
		r.vouched.end = r.log.Last()
	default:
		return
	}
	r.awaitLeader()
	r.campaignAt = min(r.campaignAt, r.now+r.myTurn())
}

// dispelDoubt trusts the log again once an entry of a later term has been applied.
// Whatever we may have forgotten was committed before that entry, or never will be.
func (r *Replica) dispelDoubt() {
	if r.vouched != nil && r.applied.Term > r.vouched.term {
		r.vouched, r.log.Recovery = nil, raftlog.Normal
		r.drain()
		r.log.Append(nil, raftlog.WaiterFunc(func() {}))
	}
}

// mayVoteFor reports whether a log that ends at end holds all that we may have acknowledged.
func (r *Replica) mayVoteFor(end raftlog.EntryID) bool {
	return r.vouched == nil || !end.Before(r.vouched.end)
}
