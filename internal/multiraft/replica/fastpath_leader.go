package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Raft's limits on what a follower has in flight do not apply on the fast path, so these do.
const (
	maxUnacknowledgedEntries = 256
	maxUnacknowledgedBytes   = 256 << 10
)

// leaderFastPath appends entries, sends them, counts who has them and commits them, all without raft. It runs in the
// host's rounds, and not in the replica's steps. It drops the RawNode, and makes a new one when there is anything to
// decide.
//
// This is safe because it is entered only where Raft leaves a leader no choice, and left before there is one:
//
//   - The term cannot change. The only message that it takes is an acknowledgement in our own term.
//     Any other goes through rawNode, which leaves the fast path first, and so does every heartbeat.
//   - The members cannot change. It is entered only once every split and change of members that we have proposed has
//     been applied, and it appends only entries of writes. An admin command goes through rawNode too.
//     We are therefore a voter throughout: raft deposes a leader as soon as it applies its own demotion.
//   - Every uncommitted entry is of our own term, since it is entered with nothing uncommitted.
//     So Raft's rule against counting the replicas of an earlier term's entry never arises,
//     and an entry is committed just when a quorum of the voters has it on disk.
//   - Our own copy counts only once the log has synced it, and a learner's never does. A follower's match
//     never falls within a term. One whose disk has gone back deposes us before it takes part again: see recovery.
//   - It sends each entry after its predecessor, with the commit index, to the followers that are live. One
//     that has missed an entry rejects the next, which ends the fast path, and raft then repairs its log.
//   - A follower that is being caught up by other means is left behind, as an absent one is: it is sent nothing, and
//     whatever it says goes to raft. So a node that returns, or is slow, does not slow the others down.
//
// Nothing is lost with the RawNode but its guesses about followers that are out of reach. A leader's state in Raft is
// its log, its term and who has what, and the replica keeps all three. The new RawNode is told only those facts (see
// restoreLeader), and must come to our commit index by its own count. If it does not, the node stops.
type leaderFastPath struct {
	r *Replica
	// settled is a committed entry of our term. When the fast path was entered, every follower that it carries had it.
	settled uint64
	quorum  keyspace.Quorum // of the range
}

func (p *leaderFastPath) active() bool { return p.r.raft == nil && p.r.leadership != nil }

// mayEnter reports whether raft has nothing under way: every entry is committed, and is on its way to every
// follower that the fast path would carry.
func (p *leaderFastPath) mayEnter() bool {
	r, last := p.r, p.r.log.Last().Index
	// A new RawNode must find the entry committed by the present voters, though those from before a change may have done it.
	return r.log.Commit == last && p.isSteady() && !r.proposer.hasProposals() && r.leadership.quorumHas(last)
}

// isSteady reports whether raft has nothing left to do but commit the entries that it has sent.
func (p *leaderFastPath) isSteady() bool {
	r, l, last := p.r, p.r.leadership, p.r.log.Last().Index
	if l == nil || r.NoFastPath || r.mayBeReady {
		return false
	}
	behind := func(f follower) bool {
		inStep := f.match == last || f.match >= l.readBarrier && f.catchUp.streamedTo(last)
		return p.carries(&f) && !inStep
	}
	sent := l.synced >= l.readBarrier && !slices.ContainsFunc(l.followers, behind)
	return sent && l.quorate && !l.transferring() && l.pastReadBarrier()
}

// awaitsCommit reports whether the queued writes should wait for the fast path, which can be entered as soon as all is
// committed. If raft proposed them meanwhile, a busy range would always have an entry in flight, and stay with raft.
func (p *leaderFastPath) awaitsCommit() bool {
	r := p.r
	overlaps := r.leadership.brisk && !p.active() && r.log.Commit < r.log.Last().Index
	return overlaps && r.diskWait() == 0 && p.isSteady() && p.couldCarry(r.proposer.writes) &&
		r.host.Health().Shortage() == health.NoShortage
}

// carries reports whether the fast path sends a follower its entries, or would if it were entered now.
func (p *leaderFastPath) carries(f *follower) bool {
	if p.active() {
		return f.reachable() && !f.catchUp.leftBehind
	}
	awaitsBulk := f.catchUp.goesOnAlone(p.r.now) || p.r.snapshots[f.Replica]
	// A replica that has come back without its mark answers nothing until its turn to rejoin.
	ignoresUs := f.catchUp.broken && !f.catchUp.misplaced && f.silentSince != 0 && p.r.now >= f.silentSince+2*tick
	return f.reachable() && !awaitsBulk && !ignoresUs
}

// enter lets go of raft.
func (p *leaderFastPath) enter() {
	r := p.r
	p.settled, p.quorum = r.log.Commit, r.desc.Quorum()
	for i := range r.leadership.followers {
		f := &r.leadership.followers[i]
		if f.catchUp.leftBehind = !p.carries(f); !f.catchUp.leftBehind {
			p.settled = min(p.settled, f.match)
		}
	}
	r.raft = nil
}

// suits reports whether the range's next entry, of these calls, can do without raft.
func (p *leaderFastPath) suits(calls []*command.Call) bool {
	return (p.active() || p.mayEnter()) && p.couldCarry(calls)
}

// couldCarry reports whether an entry of these calls can go to the followers unpaced.
// Beside a bulky entry raft costs nothing, and it knows how to pace those.
func (p *leaderFastPath) couldCarry(calls []*command.Call) bool {
	bytes := 0
	for _, c := range calls {
		if bytes += c.Size(); bytes >= bulkyBytes || needsReadState(c) {
			return false
		}
	}
	for i := range p.r.leadership.followers {
		if f := &p.r.leadership.followers[i]; f.reachable() && f.shortOfSpace() || p.carries(f) && p.outruns(f) {
			return false
		}
	}
	return true
}

// outruns reports whether a follower has as much in flight as it may.
func (p *leaderFastPath) outruns(f *follower) bool {
	log := p.r.log
	return log.Last().Index-f.match >= maxUnacknowledgedEntries || log.BytesAfter(f.match) >= maxUnacknowledgedBytes
}

// takesQueue reports whether a step should leave the next entry for a round to make.
func (p *leaderFastPath) takesQueue() bool {
	return p.suits(p.r.proposer.writes) && p.r.host.Health().Shortage() == health.NoShortage
}

// AwaitsRound reports whether a step has left an entry for Propose to make.
func (r *Replica) AwaitsRound() bool {
	wanted := len(r.proposer.writes) > 0 || r.leadership.timeIsDue()
	return wanted && r.proposer.hasRoom() && r.leaderFast.takesQueue()
}

// Propose is Submit for a round. If the fast path can, it makes an entry of the calls and of any writes that were
// waiting. Otherwise it keeps the calls, and asks for a step unless they only wait for an acknowledgement.
func (r *Replica) Propose(round *Round, calls []*command.Call) {
	r.SetTime(round.now)
	p, fast := &r.proposer, &r.leaderFast
	mustWait := fast.active() && !p.hasRoom() && !slices.ContainsFunc(calls, needsReadState)
	switch {
	case mustWait:
		p.queue(calls)
	case len(calls) == 0 && len(p.writes) == 0 && !r.leadership.timeIsDue():
	case !p.queued() && fast.append(round, calls):
	default:
		p.queue(calls)
		if len(p.reads) == 0 && fast.append(round, p.writes) {
			p.writes = slices.Delete(p.writes, 0, len(p.writes))
		} else {
			r.host.StepBy(r.now)
		}
	}
}

// isUpToDate reports whether a step would find nothing to do before it proposed these calls.
func (p *leaderFastPath) isUpToDate(round *Round, calls []*command.Call) bool {
	r := p.r
	for i := range r.leadership.followers {
		if f := &r.leadership.followers[i]; !f.reviewed(&round.outbox(f.Node, r.host).neighbour) {
			return false
		}
	}
	givenUp := len(calls) > 0 && calls[0].Deadline != 0 && r.now > calls[0].Deadline
	return !round.shortOfSpace && !givenUp
}

// append adds an entry of writes to a round, for the log and for each follower in reach. It reports whether it could.
func (p *leaderFastPath) append(round *Round, calls []*command.Call) bool {
	if !p.suits(calls) || !p.isUpToDate(round, calls) {
		return false
	}
	r, l := p.r, p.r.leadership
	if !p.active() {
		p.enter()
	}
	if r.log.Last().Term != r.log.Term {
		panic(fmt.Sprintf("%v: the leader of term %d follows on from entry %+v", r.desc, r.log.Term, r.log.Last()))
	}
	if l.quiesced() {
		l.unquiesce()
		r.host.StepBy(l.tickAt)
	}
	id, data := r.proposer.prepare(round, calls)
	r.clock.propose(id.Index, r.now)
	r.recordClock()

	own := Item{Range: r.log.ID(), From: r.self, To: r.self, EntryID: id}
	round.add(r.log, data, own)
	next := NextEntry{Item: own, Commit: r.log.Commit, Floor: r.trimmer.floor, Data: data}
	for i := range l.followers {
		if f := &l.followers[i]; p.carries(f) {
			out := round.outbox(f.Node, r.host)
			next.To, f.catchUp.streamed = f.Replica, id.Index
			out.Items = next.Append(out.Items)
		} else if f.catchUp.busy(r.now) {
			f.acked = true // it needs no heartbeat, which would end the fast path, until its catch-up is overdue
		}
	}
	return true
}

// Acknowledge gives a leader's fast path an acknowledgement, which may be its own. If it reports false, a step must
// take that instead: by Step, or by RoundSynced if it is the leader's own. Otherwise Propose must follow.
func (r *Replica) Acknowledge(round *Round, ack *Item) bool {
	l := r.leadership
	if !r.leaderFast.active() || ack.Term != r.log.Term || ack.Index > r.log.Last().Index {
		return false
	}
	switch f := l.follower(ack.From); {
	case ack.From == r.self:
		l.noteSynced(ack.Index)
	case f == nil || f.catchUp.out:
		return false
	case ack.Index > f.match:
		l.noteMatch(f, ack.Index)
	}
	if ack.Index > r.log.Commit {
		r.SetTime(round.now)
		r.leaderFast.commit()
		if r.CrossCheck {
			r.leaderFast.check()
		}
		r.dispatcher.dispatchCommitted()
	}
	return true
}

// ignores reports whether a message only repeats that a follower which has been left behind lacks entries. It rejects
// each that was on its way, and raft would have to be restored for each. Any message may be lost, so this is safe.
func (p *leaderFastPath) ignores(m *Message) bool {
	f, in := p.r.leadership.follower(m.From), m.Raft
	isRejection := in.GetType() == pb.MsgAppResp && in.GetReject() && in.GetTerm() == p.r.log.Term
	return isRejection && p.active() && f != nil && f.catchUp.expectsRejection(in.GetIndex(), p.r.now)
}

// takeLateAcknowledgement deals with a message that acknowledges only committed entries, and reports whether it did.
// In a busy range, the slower follower answers raft's last entries after the fast path has been entered. That can
// commit nothing, and so need not end it again.
func (p *leaderFastPath) takeLateAcknowledgement(m *Message) bool {
	r, in := p.r, m.Raft
	f := r.leadership.follower(m.From)
	acknowledges := in.GetType() == pb.MsgAppResp && !in.GetReject() && in.GetTerm() == r.log.Term
	isLate := acknowledges && in.GetIndex() <= r.log.Commit
	inStep := f != nil && p.carries(f) && !f.catchUp.out && !f.catchUp.broken
	if !isLate || !inStep || !p.active() || !r.leadership.brisk {
		return false
	}
	if in.GetIndex() > f.match {
		r.leadership.noteMatch(f, in.GetIndex())
	}
	return true
}

// RoundSynced tells a leader, in a step, that an entry which it made in a round is on its disk.
func (r *Replica) RoundSynced(id raftlog.EntryID) { r.LogSynced(&LogWrite{Replica: r, end: id}) }

// commit advances the commit index over what a majority has on disk.
func (p *leaderFastPath) commit() {
	log, l := p.r.log, p.r.leadership
	for ; log.Commit < log.Last().Index; log.Commit++ {
		need := l.need
		if l.synced <= log.Commit {
			need = p.quorum
		}
		for i := range l.followers {
			if f := &l.followers[i]; f.match > log.Commit {
				need = need.With(f.Vote())
			}
		}
		if !need.Reached() {
			return
		}
	}
}

// leave makes a new RawNode, which leads our term.
func (p *leaderFastPath) leave() {
	p.r.raft = p.restoreRaft()
	p.r.reportApplied()
}

// restoreRaft returns a RawNode that has been told of every entry which a carried follower has yet to acknowledge,
// and of the last in any case. It must therefore find for itself which of those are committed.
func (p *leaderFastPath) restoreRaft() *raft.RawNode {
	r, l := p.r, p.r.leadership
	settled := min(r.log.Commit, r.log.Last().Index-1)
	for i := range l.followers {
		if f := &l.followers[i]; p.carries(f) {
			settled = min(settled, max(f.match, p.settled))
		}
	}
	matches := []match{{r.self, l.synced}}
	for i := range l.followers {
		// Raft takes a follower for live if it hears of its match, so it hears of an absent one's only if that counts.
		if f := &l.followers[i]; f.match > settled || f.match == settled && f.reachable() {
			matches = append(matches, match{f.Replica, f.match})
		}
	}
	node, err := restoreLeader(r.self, storage{r.log, r.desc}, settled, r.log.Last(), matches)
	if err != nil {
		panic(fmt.Sprintf("%v: %v", r.desc, err))
	}
	s := node.BasicStatus()
	if s.RaftState != raft.StateLeader || s.GetTerm() != r.log.Term || s.GetCommit() != r.log.Commit {
		panic(fmt.Sprintf("%v: the fast path has %+v, from the matches %v; raft has %v",
			r.desc, r.log.State, matches, s))
	}
	return node
}
