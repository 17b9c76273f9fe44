package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// tick paces a leader that is not quiesced. Raft is ticked, and sends heartbeats, only when no appends are flowing.
	tick = 100 * time.Millisecond
	// quorumTicks is how many heartbeats may go unanswered before a leader steps down or gives up a transfer.
	quorumTicks = 10
	// briskEntries between two ticks are enough for some to overlap.
	briskEntries = 4
	// quiescedHeartbeatPeriod is the longest that a leader is silent, whatever it believes of its followers.
	quiescedHeartbeatPeriod = 15 * time.Second
)

// leadership is what only a leader knows, and lasts for one term. It follows each follower's progress
// beside raft, since the fast path needs that too. It ticks raft only while there is something to wait for,
// and otherwise quiesces: that needs every follower in reach to know that all has been committed.
type leadership struct {
	r         *Replica
	began     time.Duration
	first     uint64 // the entry with which the term began
	followers []follower
	need      keyspace.Quorum // of the followers, beyond our own vote
	quorate   bool            // a majority's nodes are live
	roundTrip time.Duration   // to the nearest such majority

	// readBarrier is the last entry that reads must wait for: the first of this
	// term, or a later one that changes the descriptor.
	readBarrier uint64
	reads       *ReadState // nil until it is next asked for
	synced      uint64     // the last entry of this term that is on our own disk

	tickAt        time.Duration // zero while quiesced
	heartbeatAt   time.Duration // of the last
	heartbeatBy   time.Duration // the next goes by then, even if quiesced
	heartbeatSoon bool          // some replica may not know that we lead, or we that we do not
	idleTicks     int           // heartbeats since anything moved
	busy          bool          // something was proposed since the last tick
	brisk         bool          // briskEntries were made between the last two ticks
	lastAtTick    uint64        // the end of the log, at the last tick
	probing       bool          // a follower's answer needs an append, even an empty one
	retell        bool          // a follower's idea of the range's time is out of date
	asked         bool          // see TellTime

	toldTick ticks.Tick // the latest that an entry of this term has had
	peg      ticks.Peg  // for the next entry; zero if there is none

	backlogBytes uint64 // the replica's, when it was elected

	transfer  transfer
	movedTo   raftlog.EntryID // the applied entry, when holdsUpOthers last looked
	stuckAt   time.Duration   // since when that has not moved on a stalled disk; zero if it has
	fleeingAt time.Duration   // when a transfer first began on a stalled disk that has synced nothing since; or zero
}

type follower struct {
	keyspace.Member
	match, commit  uint64
	mustReach      uint64 // the commit when we began to lead it, or when its node last came or went
	live, full     bool
	low, exhausted bool // its reserve is
	stalled        bool
	boot           uint64
	roundTrip      time.Duration
	liveAt         time.Duration // when its node was last seen live, and not held back by a full disk
	silentSince    time.Duration // of the oldest heartbeat unanswered; zero if none
	acked          bool          // since the last tick
	lost           bool          // it can never work again; see Follower.Lost
	vacant         bool          // it has erased its state, and keeps the room for its snapshot
	snapshotFrom   uint64        // its last snapshot was of this entry or a later one, so it needs none before
	sitsOutUntil   time.Duration // see grantRespite; zero once it has been seen to have caught up since

	pace    pace
	catchUp catchUp
	backoff fullBackoff
}

func (f *follower) reachable() bool { return f.live && !f.lost }

func (f *follower) shortOfSpace() bool { return f.full || f.low || f.exhausted }

// reviewed reports whether reviewFollowers has taken in all that matters to an append of what is known of its node.
func (f *follower) reviewed(n *liveness.Neighbour) bool {
	return n.Live == f.live && n.Boot == f.boot && f.shortOfSpace() == (n.Full || n.ReserveLow || n.ReserveExhausted)
}

// newLeadership begins a term, whose first entry has been appended at an index.
func newLeadership(r *Replica, first uint64) *leadership {
	l := &leadership{r: r, began: r.now, first: first, lastAtTick: first, readBarrier: first, busy: true, quorate: true}
	l.backlogBytes = r.backlogBytes()
	l.scheduleHeartbeat()
	l.syncFollowers()
	l.unquiesce()
	return l
}

// RequestHeartbeat makes a leader send one soon, to tell its followers that it leads or learn that it does not.
func (r *Replica) RequestHeartbeat() {
	if r.leadership != nil {
		r.leadership.heartbeatSoon = true
	}
}

// syncFollowers brings the followers into line with the descriptor.
func (l *leadership) syncFollowers() {
	var followers []follower
	for _, m := range l.r.desc.Members {
		if m.Replica == l.r.self {
			continue
		}
		f := follower{live: true, liveAt: l.r.now, mustReach: l.r.log.Commit}
		if old := l.follower(m.Replica); old != nil {
			f = *old
		}
		f.Member = m
		followers = append(followers, f)
	}
	l.followers, l.reads, l.probing = followers, nil, true
	l.need = l.r.desc.Tally(func(m keyspace.Member) bool { return m.Replica == l.r.self })
}

// hasQuorum reports whether we and the followers that count can decide for the range.
func (l *leadership) hasQuorum(counts func(*follower) bool) bool {
	return l.followersReach(l.need, counts)
}

// quorumHas reports whether the present voters have an entry on disk.
func (l *leadership) quorumHas(index uint64) bool {
	need := l.need
	if l.synced < index {
		need = l.r.desc.Quorum()
	}
	return l.followersReach(need, func(f *follower) bool { return f.match >= index })
}

// followersReach reports whether the followers that count have the votes that are needed.
func (l *leadership) followersReach(need keyspace.Quorum, counts func(*follower) bool) bool {
	for i := range l.followers {
		if f := &l.followers[i]; counts(f) {
			need = need.With(f.Vote())
		}
	}
	return need.Reached()
}

// follower returns nil for one that is no member, and for any if l is nil.
func (l *leadership) follower(id keyspace.ReplicaID) *follower {
	if l == nil {
		return nil
	}
	for i := range l.followers {
		if l.followers[i].Replica == id {
			return &l.followers[i]
		}
	}
	return nil
}

// current reports whether a follower is within a few entries of the commit, beyond those that are on their way.
func (l *leadership) current(f *follower) bool {
	const slack = 64
	r := l.r
	silent := f.silentSince != 0 && r.now > f.silentSince+5*tick
	return f.reachable() && f.match > 0 && f.match+slack+2*spareEntries(f.roundTrip) >= r.log.Commit && !silent && !r.snapshots[f.Replica]
}

func (l *leadership) pastReadBarrier() bool { return l.r.applied.Index >= l.readBarrier }

// raiseReadBarrier stops reads until an entry has been applied.
func (l *leadership) raiseReadBarrier(index uint64) { l.readBarrier = index }

// readState returns nil if reads must wait.
func (l *leadership) readState() *ReadState {
	if !l.pastReadBarrier() || !l.quorate {
		return nil
	}
	if r := l.r; l.reads == nil {
		l.reads = &ReadState{Range: r.desc, Term: r.log.Term, Need: l.need}
		for _, f := range l.followers {
			if !f.Learner {
				l.reads.Voters = append(l.reads.Voters, f.Member)
			}
		}
	}
	return l.reads
}

func (l *leadership) noteSynced(index uint64) { l.synced, l.fleeingAt = max(l.synced, index), 0 }

// noteMatch hears that a follower has more of the log than it had.
func (l *leadership) noteMatch(f *follower, index uint64) {
	f.match, f.acked, f.silentSince, l.idleTicks = index, true, 0, 0
	f.pace.noteMatch(index, l.r.log.Last().Index, l.r.now)
}

func (l *leadership) noteProposal(h *entry.Header) {
	l.busy, l.retell, l.asked = true, false, false
	l.toldTick, l.peg = max(l.toldTick, h.Ticks.Now), ticks.Peg{}
	l.unquiesce()
}

// observe sees a message before raft does.
func (l *leadership) observe(m *Message) {
	l.r.rawNode() // which must not find a match that the fast path has not counted
	kind := m.Raft.GetType()
	if kind == pb.MsgPreVote {
		l.heartbeatSoon = true
	}
	f := l.follower(m.From)
	if f == nil || m.Raft.GetTerm() != l.r.log.Term {
		return
	}
	switch {
	case kind == pb.MsgHeartbeatResp:
		f.commit, f.silentSince, l.probing = m.Raft.GetCommit(), 0, true
	case kind == pb.MsgAppResp && m.Raft.GetReject():
		f.silentSince, l.probing = 0, true
		f.catchUp.rejected(m.Raft.GetIndex(), l.r.now)
	case kind == pb.MsgAppResp && m.Raft.GetIndex() > f.match:
		if f.catchUp.acknowledged(m.Raft.GetIndex()) {
			// A late answer to an empty append may have set raft going, and it takes what we withheld since for sent.
			l.r.rawNode().ReportUnreachable(uint64(f.Replica))
			f.catchUp.resizeWindow(f.roundTrip, l.r.now)
		}
		l.noteMatch(f, m.Raft.GetIndex())
	case kind == pb.MsgAppResp && f.catchUp.acknowledged(m.Raft.GetIndex()):
		// It had the fetched entries already, which is no news to raft. That may be waiting
		// for the answer to an append that we withheld, and only a heartbeat's would move it.
		l.r.step(forgeFollowerAlive(f.Replica, l.r.log.Term))
	}
}

// sendAppend sends one of raft's appends, unless it can be done without. l is nil if we have been deposed since raft made it.
func (l *leadership) sendAppend(m *pb.Message) {
	f := l.follower(keyspace.ReplicaID(m.GetTo()))
	if f == nil || m.GetTerm() != l.r.log.Term || f.catchUp.busy(l.r.now) {
		return
	}
	// Raft announces every commit, which would double the messages of a write. The
	// next append or heartbeat will do, except that a split's child needs its followers now.
	if len(m.Entries) == 0 && !l.probing && l.pastReadBarrier() {
		return
	}
	if r := l.r; f.full && !f.catchUp.out && len(m.Entries) > 0 {
		if !f.backoff.allows(m, r.host.Neighbour(f.Node).Shortage(), l.needs(f.Replica), r.now) {
			return
		}
		if f.backoff.wait == maxFullBackoff {
			r.sendSnapshot(f.Replica) // deletes may lie beyond the entries that it declines, and it takes only one that is smaller than its state
		}
	}
	if !f.catchUp.takes(m) {
		l.r.host.Send(l.r.wrap(m))
	} else if f.live {
		f.catchUp.send(l.r, m)
	}
}

func (l *leadership) advance() {
	r := l.r
	l.probing = false
	l.reviewFollowers()
	if l.holdsUpOthers() {
		l.abdicate()
		return
	}
	l.advanceTransfer()
	switch {
	case l.mayBeSucceeded():
		l.beginSuccession()
	case r.now >= l.heartbeatBy || l.heartbeatSoon && r.now >= l.heartbeatAt+tick/2:
		l.heartbeat()
	case l.quiesced() && !l.mayQuiesce():
		l.unquiesce()
	case !l.quiesced() && r.now >= l.tickAt:
		l.onTick()
	}
}

// tellTime makes an empty entry, if one is due. It follows the writes, which may all have been refused. l may be nil.
func (l *leadership) tellTime() {
	if l.timeIsDue() && len(l.r.proposer.writes) == 0 && !l.r.leaderFast.takesQueue() {
		l.r.proposer.proposeWrites()
	}
}

// timeIsDue reports whether the range needs an entry now, even an empty one. l may be nil.
func (l *leadership) timeIsDue() bool {
	return l != nil && l.timeIsWanted() && l.mayTellTime()
}

func (l *leadership) timeIsWanted() bool {
	due := l.timeDue()
	return due != 0 && due <= l.r.now
}

// timeDue returns the local time by which the range needs an entry, even an empty one. It is zero if it needs none.
func (l *leadership) timeDue() time.Duration {
	const atOnce = 1
	if wanted := l.peg.Tick != 0 || l.asked; wanted || l.retell && l.r.due != 0 {
		return atOnce
	}
	return l.r.due
}

// mayTellTime reports whether an entry can be made, and none is on its way already.
func (l *leadership) mayTellTime() bool {
	return l.quorate && !l.transferring() && l.r.applied == l.r.log.Last()
}

// ProposePeg has a leader log a peg, with the next writes or by itself. A peg may be lost, and a later one will do.
//
// A peg says nothing of the keys that the range has gained since an epoch, at which its clock was noted. So it is
// dropped if a merge has come since then, or may be on its way.
func (r *Replica) ProposePeg(peg ticks.Peg, epoch uint64) {
	if r.leadership != nil && r.leadership.pastReadBarrier() && r.desc.MergedAt <= epoch {
		r.leadership.peg = peg
	}
}

// TellTime has a leader make an entry soon, even an empty one.
// That advances the range's logical time, and trims its history.
func (r *Replica) TellTime() {
	if r.leadership != nil {
		r.leadership.asked = true
	}
}

// shortOfSpace reports whether nothing can commit without a member whose disk is full. l may be nil.
func (l *leadership) shortOfSpace() bool {
	return l != nil && l.dependsOn(l.r.host.Health().Full, func(f *follower) bool { return f.full })
}

// outOfSpace reports whether nothing can commit without a member whose reserve is exhausted.
func (l *leadership) outOfSpace() bool {
	return l.dependsOn(l.r.host.Health().ReserveExhausted, func(f *follower) bool { return f.exhausted })
}

// dependsOn reports whether some members are short, and the others make no majority.
func (l *leadership) dependsOn(selfShort bool, short func(*follower) bool) bool {
	anyShort, need := selfShort, l.need
	if selfShort {
		need = l.r.desc.Quorum()
	}
	for i := range l.followers {
		switch f := &l.followers[i]; {
		case short(f):
			anyShort = true
		case f.reachable() && !f.stalled && !l.r.snapshots[f.Replica]:
			need = need.With(f.Vote())
		}
	}
	return anyShort && !need.Reached()
}

// needs returns the worst shortage at which a follower should still take entries. l may be nil.
//
// What is left to one whose reserve is exhausted is for the entries that are under way. All that it has missed could take the room that it needs to compact.
func (l *leadership) needs(id keyspace.ReplicaID) health.Shortage {
	switch f := l.follower(id); {
	case f != nil && l.outOfSpace() && !l.goesOnWithout(f):
		return health.NoReserve
	case l.shortOfSpace():
		return health.OnlyReserve
	}
	return health.NoShortage
}

// goesOnWithout reports whether a follower has missed entries, which a majority has taken that is still keeping up.
func (l *leadership) goesOnWithout(f *follower) bool {
	return f.match < l.r.log.Commit && l.hasQuorum(func(other *follower) bool {
		declines := other.backoff.after == other.match && other.backoff.wait == maxFullBackoff
		unheard := other != f && other.match == 0 && other.reachable() && l.r.now < l.began+quorumTicks*tick
		keepsUp := l.current(other) && !other.stalled && !declines
		return unheard || other.match > f.match && keepsUp
	})
}

// reviewFollowers takes in what liveness says of the followers' nodes.
func (l *leadership) reviewFollowers() {
	r := l.r
	for i := range l.followers {
		f := &l.followers[i]
		n := r.host.Neighbour(f.Node)
		if f.live && (!f.full || l.current(f)) {
			f.liveAt = r.now
		}
		if n.Live != f.live || n.Boot != f.boot && f.boot != 0 {
			// Messages have been lost, and a restart forgets the commit index.
			r.rawNode().ReportUnreachable(uint64(f.Replica))
			f.commit, f.silentSince, f.mustReach = 0, 0, r.log.Commit
			f.catchUp.doubt(n.Boot != f.boot)
			l.heartbeatSoon, l.retell, l.idleTicks = l.heartbeatSoon || n.Live, l.retell || n.Live, 0
		}
		f.live, f.stalled, f.boot, f.roundTrip = n.Live, n.Stalled, n.Boot, n.RoundTrip
		f.full, f.low, f.exhausted = n.Full, n.ReserveLow, n.ReserveExhausted
	}
	l.quorate = l.hasQuorum(func(f *follower) bool { return f.live })
	l.roundTrip = l.quorumRoundTrip()
}

func (l *leadership) quiesced() bool { return l.tickAt == 0 }

// mayQuiesce reports whether all is applied, and the followers in reach make a majority, and all know that.
func (l *leadership) mayQuiesce() bool {
	last := l.r.log.Last().Index
	if !l.quorate || l.transferring() || l.heartbeatSoon || l.r.applied.Index < last {
		return false
	}
	for _, f := range l.followers {
		if f.reachable() && (f.match < last || f.commit < last) {
			return false
		}
	}
	return l.hasQuorum((*follower).reachable) // or else raft must be ticked, to step down
}

func (l *leadership) unquiesce() {
	if l.quiesced() {
		l.tickAt, l.idleTicks = l.r.now+tick, 0
	}
}

func (l *leadership) onTick() {
	flowing := l.busy && !l.transferring() && l.quorate
	for i := range l.followers {
		f := &l.followers[i]
		flowing = flowing && (f.acked || !f.reachable())
		f.acked = false
	}
	last := l.r.log.Last().Index
	l.busy, l.brisk, l.lastAtTick = false, last >= l.lastAtTick+briskEntries, last
	switch {
	case l.mayQuiesce():
		l.tickAt = 0
	case flowing: // appends do the work of heartbeats
		l.tickAt = l.r.now + 2*tick
	default:
		l.heartbeat()
	}
}

func (l *leadership) heartbeat() {
	r := l.r
	r.rawNode().Tick()
	r.mayBeReady, l.heartbeatSoon, l.heartbeatAt = true, false, r.now
	l.scheduleHeartbeat()
	for i := range l.followers {
		if f := &l.followers[i]; f.silentSince == 0 {
			f.silentSince = r.now
		}
	}
	// A follower that is waiting for a snapshot, or is recovering, may take long. Keep asking, but less often.
	l.idleTicks++
	l.tickAt = r.now + tick
	if l.idleTicks > 2*quorumTicks && l.quorate && !l.transferring() {
		l.tickAt = r.now + 5*tick
	}
}

func (l *leadership) scheduleHeartbeat() {
	// Heartbeats that fall together share their frames and wake-ups, which are most of what an idle node costs.
	const grid = 500 * time.Millisecond
	early := time.Duration(l.r.Runtime.Random() % uint64(quiescedHeartbeatPeriod/3))
	l.heartbeatBy = (l.r.now + quiescedHeartbeatPeriod - early).Truncate(grid)
}

func (l *leadership) alarm() time.Duration {
	at := l.heartbeatBy
	if !l.quiesced() {
		at = min(at, l.tickAt)
	}
	if l.heartbeatSoon {
		at = min(at, l.heartbeatAt+tick/2)
	}
	if len(l.r.proposer.writes) > 0 && l.hurries() {
		at = min(at, l.r.now+l.hurriedGap())
	}
	if due := l.timeDue(); due != 0 && l.mayTellTime() {
		at = min(at, due)
	}
	return at
}
