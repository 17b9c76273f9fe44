package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// tick paces a leader that is awake. Each tick that finds it not busy is a heartbeat.
	tick = 100 * time.Millisecond
	// quorumTicks is how many heartbeats may go unanswered before a leader steps down or gives up on its heir.
	quorumTicks = 10
	// sweepPeriod is the longest that a leader sleeps, whatever it believes of its followers.
	sweepPeriod = 15 * time.Second
	// catchUpTimeout is how long a follower has to acknowledge entries fetched for it.
	catchUpTimeout = time.Second
)

// leadership is what only a leader knows.
type leadership struct {
	followers []follower
	quorate   bool // a majority's nodes are live

	// barrier is the last entry that reads must wait for: the first of this
	// term, or a later one that changes the descriptor.
	barrier uint64
	reign   *ReadState
	synced  uint64 // the last entry of this term that is on our own disk

	tickAt  time.Duration // zero while asleep
	sweepAt time.Duration
	beatAt  time.Duration // of the last heartbeat
	idle    int           // heartbeats since anything moved
	busy    bool          // something was proposed since the last tick
	probing bool          // a follower's answer needs an append, even an empty one
	poll    bool          // some replica may not know that we lead, or we that we do not
	restamp bool          // a follower's idea of the range's time is out of date

	handover
}

type follower struct {
	keyspace.Member
	match, commit uint64
	live, full    bool
	boot          uint64
	liveAt        time.Duration // when its node was last seen live, and not held back by a full disk
	silentSince   time.Duration // of the oldest heartbeat unanswered; zero if none
	acked         bool          // since the last tick
	lost          bool

	// While entries are fetched for it from disk it gets no others, so a long
	// catch-up goes one message at a time.
	fetching   bool
	awaitUntil time.Duration
}

func (f *follower) reachable() bool { return f.live && !f.lost }

func (r *Replica) takeOffice(first uint64) {
	r.leadership = &leadership{barrier: first, busy: true, quorate: true, sweepAt: r.nextSweep()}
	r.muster()
	r.wake()
	r.event(observe.Elected)
}

func (r *Replica) nextSweep() time.Duration {
	// Sweeps that fall together share their frames and wake-ups, which are most of what an idle node costs.
	const grid = 500 * time.Millisecond
	return (r.now + sweepPeriod - time.Duration(r.Runtime.Random()%uint64(sweepPeriod/3))).Truncate(grid)
}

// muster brings the followers into line with the descriptor.
func (r *Replica) muster() {
	var followers []follower
	for _, m := range r.desc.Members {
		if m.Replica == r.self {
			continue
		}
		f := follower{live: true, liveAt: r.now}
		if old := r.follower(m.Replica); old != nil {
			f = *old
		}
		f.Member = m
		followers = append(followers, f)
	}
	r.followers, r.reign, r.probing = followers, nil, true
}

func (r *Replica) follower(id keyspace.ReplicaID) *follower {
	if r.leadership == nil {
		return nil
	}
	for i := range r.followers {
		if r.followers[i].Replica == id {
			return &r.followers[i]
		}
	}
	return nil
}

func (r *Replica) currentReign() *ReadState {
	if r.applied.Index < r.barrier || !r.quorate {
		return nil
	}
	if r.reign == nil {
		r.reign = &ReadState{Range: r.desc, Term: r.log.Term, Need: r.desc.Majority() - 1}
		for _, f := range r.followers {
			if !f.Learner {
				r.reign.Voters = append(r.reign.Voters, f.Member)
			}
		}
	}
	return r.reign
}

// Poll makes a leader send a heartbeat soon, to tell its followers that it leads or learn that it does not.
func (r *Replica) Poll() {
	if r.leadership != nil {
		r.poll = true
	}
}

func (r *Replica) heardFromFollower(m *Message) {
	kind := m.Raft.GetType()
	if kind == pb.MsgPreVote {
		r.Poll()
	}
	f := r.follower(m.From)
	if f == nil || m.Raft.GetTerm() != r.log.Term {
		return
	}
	switch {
	case kind == pb.MsgHeartbeatResp:
		f.commit, f.silentSince, r.probing = m.Raft.GetCommit(), 0, true
	case kind == pb.MsgAppResp && m.Raft.GetReject():
		f.silentSince, f.awaitUntil, r.probing = 0, 0, true
	case kind == pb.MsgAppResp && m.Raft.GetIndex() > f.match:
		f.match, f.acked = m.Raft.GetIndex(), true
		f.silentSince, f.awaitUntil, r.idle = 0, 0, 0
	case kind == pb.MsgAppResp && f.awaitUntil != 0:
		// It had the fetched entries already, which is no news to raft. That may be waiting
		// for the answer to an append that we withheld, and only a heartbeat's would move it.
		f.awaitUntil = 0
		r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(f.Replica)), Term: new(r.log.Term)})
	}
}

// sendAppend sends one of raft's appends, unless it can be done without.
func (r *Replica) sendAppend(m *pb.Message) {
	f := r.follower(keyspace.ReplicaID(m.GetTo()))
	if f == nil || m.GetTerm() != r.log.Term || f.fetching || r.now < f.awaitUntil {
		return
	}
	// Raft announces every commit, which would double the messages of a write. The
	// next append or heartbeat will do, except that a split's child needs its followers now.
	if len(m.Entries) == 0 && !r.probing && r.applied.Index >= r.barrier {
		return
	}
	if !raftlog.NeedFetch(m.Entries) {
		r.host.Send(r.wrap(m))
	} else if f.live {
		f.fetching = true
		r.host.CatchUp(r.wrap(m), r.log.Fetch(m.Entries))
		r.event(observe.LogFetched)
	}
}

// CaughtUp reports that the host is sending what CatchUp was given.
func (r *Replica) CaughtUp(to keyspace.ReplicaID) {
	if f := r.follower(to); f != nil && f.fetching {
		f.fetching, f.awaitUntil = false, r.now+catchUpTimeout
		r.rouse().ReportUnreachable(uint64(to)) // forget the appends that we dropped meanwhile
	}
}

// missed hears that a member has no state. Any replica can supply that, and one
// without a leader must: it may need the member's vote, or its testimony.
func (r *Replica) missed(id keyspace.ReplicaID) {
	// A new range's other replicas are missing only until they apply the split too.
	const splitSpread = time.Second
	m, ok := r.desc.Member(id)
	if ok && (m.Learner || r.now > r.born+splitSpread) && (r.leadership != nil || r.leader == 0) {
		r.sendSnapshot(id)
	}
}

func (r *Replica) sendSnapshot(to keyspace.ReplicaID) {
	m, ok := r.desc.Member(to)
	if f := r.follower(to); !ok || r.sending[to] || f != nil && f.lost {
		return
	}
	if r.sending == nil {
		r.sending = map[keyspace.ReplicaID]bool{}
	}
	r.sending[to] = true
	r.host.SendSnapshot(m)
}

func (r *Replica) sendingToLiveFollower() bool {
	return slices.ContainsFunc(r.followers, func(f follower) bool { return f.live && r.sending[f.Replica] })
}

// SnapshotEnded reports how SendSnapshot went. lost means that the member can never take one.
func (r *Replica) SnapshotEnded(to keyspace.ReplicaID, installed, lost bool) {
	delete(r.sending, to)
	if r.inquiry != nil && lost {
		r.inquiry.lost[to] = true
	}
	f := r.follower(to)
	if f == nil {
		return
	}
	status := raft.SnapshotFailure
	if installed {
		status, r.poll, r.restamp, r.idle, f.silentSince = raft.SnapshotFinish, true, true, 0, 0
	}
	f.lost = lost
	r.rouse().ReportSnapshot(uint64(to), status)
}

func (r *Replica) lead() {
	r.probing = false
	r.reviewFollowers()
	r.passOn()
	if r.mayTellTime() && (r.restamp || r.now >= r.due) && len(r.writes) == 0 {
		r.proposeWrites()
	}
	switch {
	case r.now >= r.sweepAt || r.poll && r.now >= r.beatAt+tick/2:
		r.heartbeat()
	case r.tickAt == 0 && !r.settled():
		r.wake()
	case r.tickAt != 0 && r.now >= r.tickAt:
		r.tick()
	}
}

// mayTellTime reports whether the state is waiting for time to pass, and no entry is on its way to tell it.
func (r *Replica) mayTellTime() bool {
	return r.due != 0 && r.quorate && r.heir == 0 && r.applied == r.log.Last()
}

func (r *Replica) reviewFollowers() {
	for i := range r.followers {
		f := &r.followers[i]
		n := r.host.Neighbour(f.Node)
		if f.live && (!f.full || r.current(f)) {
			f.liveAt = r.now
		}
		if n.Live != f.live || n.Boot != f.boot && f.boot != 0 {
			// Messages have been lost, and a restart forgets the commit index.
			r.rouse().ReportUnreachable(uint64(f.Replica))
			f.commit, f.silentSince, f.awaitUntil = 0, 0, 0
			r.poll, r.restamp, r.idle = r.poll || n.Live, r.restamp || n.Live, 0
		}
		f.live, f.full, f.boot = n.Live, n.Full, n.Boot
	}
	r.quorate = r.majority(func(f *follower) bool { return f.live })
}

// majority reports whether we and the voters that pass a test make one.
func (r *Replica) majority(test func(*follower) bool) bool {
	votes, voters := 1, 1
	for i := range r.followers {
		if f := &r.followers[i]; !f.Learner {
			if voters++; test(f) {
				votes++
			}
		}
	}
	return votes > voters/2
}

// settled reports whether the leader may sleep: all is applied, and every follower in reach knows it.
func (r *Replica) settled() bool {
	last := r.log.Last().Index
	if !r.quorate || r.heir != 0 || r.poll || r.applied.Index < last {
		return false
	}
	return !slices.ContainsFunc(r.followers, func(f follower) bool {
		return f.reachable() && (f.match < last || f.commit < last)
	})
}

func (r *Replica) wake() {
	if r.tickAt == 0 {
		r.tickAt, r.idle = r.now+tick, 0
	}
}

func (r *Replica) tick() {
	flowing := r.busy && r.heir == 0 && r.quorate
	for i := range r.followers {
		f := &r.followers[i]
		flowing = flowing && (f.acked || !f.live || f.lost)
		f.acked = false
	}
	r.busy = false
	switch {
	case r.settled():
		r.tickAt = 0
	case flowing:
		r.tickAt = r.now + 2*tick
	default:
		r.heartbeat()
	}
}

func (r *Replica) heartbeat() {
	r.rouse().Tick()
	r.stirred, r.poll, r.beatAt, r.sweepAt = true, false, r.now, r.nextSweep()
	for i := range r.followers {
		if f := &r.followers[i]; f.silentSince == 0 {
			f.silentSince = r.now
		}
	}
	// A follower that is waiting for a snapshot or for witnesses may take long. Keep asking, but less often.
	r.idle++
	r.tickAt = r.now + tick
	if r.idle > 2*quorumTicks && r.quorate && r.heir == 0 {
		r.tickAt = r.now + 5*tick
	}
}

func (r *Replica) leaderAlarm() time.Duration {
	at := r.sweepAt
	if r.tickAt != 0 {
		at = min(at, r.tickAt)
	}
	if r.poll {
		at = min(at, r.beatAt+tick/2)
	}
	if r.mayTellTime() {
		at = min(at, r.due)
	}
	return at
}

// leaderEager reports whether our own sync or apply may be what somebody is waiting for.
func (r *Replica) leaderEager() bool {
	if r.applied.Index < r.barrier || r.heir != 0 || r.desc.Voters() == 1 || r.due != 0 && r.due <= r.now {
		return true
	}
	for i := range r.followers {
		if r.followers[i].match > r.log.Commit {
			return true
		}
	}
	return false
}
