package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Host is a replica's world. None of its methods may block or call back into the replica.
type Host interface {
	Neighbour(keyspace.NodeID) liveness.Neighbour
	// LatestIncarnation is the latest that a node is known to have had.
	LatestIncarnation(keyspace.NodeID) keyspace.Incarnation
	// SavedIncarnation is the latest that a restart would remember.
	SavedIncarnation(keyspace.NodeID) keyspace.Incarnation
	// Waived reports whether an operator has excused a member during this node's present incarnation.
	Waived(keyspace.ReplicaID) bool
	// Published returns the range as the directory has it, or nil.
	Published() *keyspace.Descriptor
	// Replicated reports whether the cluster's ranges are meant to have more than one replica.
	Replicated() bool
	// HomeRank is lower for the nodes from which the range's rule had rather have it led. It is only a preference.
	HomeRank(keyspace.NodeID) int
	// IsPressed reports whether a neighbour says that it has more load than it can serve.
	IsPressed(keyspace.NodeID) bool
	// Health is this node's.
	Health() health.State
	// IsHandingOver reports whether the node is stopping, and is still choosing and preparing its ranges' next leaders.
	IsHandingOver() bool
	// LastSync is how long the last write of this node's log took, with its sync.
	LastSync() time.Duration
	// HistoryWindow is for how many whole seconds the range should keep its changes.
	HistoryWindow() time.Duration
	// Format is the version to which the replica's applied state has switched.
	Format() formats.Version
	// EntryCacheFull reports whether the node has too many entries in memory.
	EntryCacheFull() bool

	// Publish tells other goroutines the replica's term, its leader, and whether it may serve reads.
	// It is called before any message that depends on a change has left. Term zero confirms nobody's read.
	Publish(term uint64, leader keyspace.NodeID, reads *ReadState)
	// StepBy asks, from a round, for a step no later than a local time.
	StepBy(time.Duration)
	// Send keeps nothing of the message.
	Send(Message)
	// CatchUp sends an append whose entries must first be fetched, and calls CaughtUp. Only pacedBytes count against its rate.
	CatchUp(m Message, fetch *raftlog.Fetch, pacedBytes int)
	// SendSnapshot sends the applied state to a member, and then calls SnapshotEnded.
	// If needlessFrom is not zero, a member that has applied that entry by then declines, since the log will do.
	SendSnapshot(to keyspace.Member, needlessFrom uint64)
	// Synced runs on the log's writer. It sends w.Messages, and passes w to LogSynced if it is Awaited.
	Synced(w *LogWrite)
	// Apply applies w's entries on another worker, and then passes w to Applied.
	Apply(w *Work)
	// Transferring is told that the leader has begun to pass its leadership on.
	Transferring()

	// Refuse ends calls without a result. With any status but Unknown, they will never be applied.
	Refuse(calls []*command.Call, why command.Status)
	// Reroute takes back calls, to be submitted afresh.
	Reroute(calls []*command.Call)
}

// Settings is what all of a node's replicas share.
type Settings struct {
	Runtime          sched.Runtime
	Clock            *clustertime.Clock
	Ticks            *ticks.Heard
	WallMillis       func() int64 // see entry.Header
	Observer         observe.Observer
	Boot             uint64        // of this process; see liveness.Neighbour
	Origin           time.Duration // what the machine's clock read when Runtime's read zero
	TrimEntries      uint64        // the log is trimmed when this many can go
	ApplyBytes       int64         // dispatched to the apply worker and not yet applied
	FollowerPatience time.Duration // how long entries are kept for an absent follower
	RejoinSpread     time.Duration // the time over which recovering replicas rejoin their ranges
	NoFastPath       bool          // everything goes through raft; host.Tuning says when to set this and the next
	CrossCheck       bool          // see fastpath_check.go
}

// ReadState describes a leader that may serve reads: it has applied an entry of its
// own term, and has no split or change of members under way. Every write that
// has been answered is then in its applied state, unless it has been deposed,
// and its Voters can tell it that it has not. A ReadState never changes.
type ReadState struct {
	Range  *keyspace.Descriptor
	Term   uint64
	Voters []keyspace.Member // the others
	Need   keyspace.Quorum   // beyond the leader's own vote
}

// Replica is one range's Raft. One goroutine at a time may use it.
type Replica struct {
	// The fields as far as election are those that a round uses: see Prefetch.

	*Settings
	host Host
	self keyspace.ReplicaID
	now  time.Duration

	log   *raftlog.Range
	clock rangeClock
	// lastDescriptorChange is the last entry that is, or may be, a split or a change of members.
	lastDescriptorChange uint64
	handover             Handover // as of that
	lastAdmin            uint64   // the last entry that is, or may be, any admin command

	applied raftlog.EntryID
	desc    *keyspace.Descriptor // as of applied
	due     time.Duration        // when the state wants another entry, to expire a hold; zero for never

	raft       *raft.RawNode // nil on either fast path; see rawNode
	mayBeReady bool          // raft has been given something since processReady
	leader     keyspace.ReplicaID

	leadership   *leadership // nil unless leading
	leaderFast   leaderFastPath
	followerFast followerFastPath
	proposer     proposer
	dispatcher   dispatcher
	trimmer      trimmer
	election     election
	recovery     recovery
	succession   *succession                 // nil unless we have voted for our transferee, and know of no leader since
	snapshots    map[keyspace.ReplicaID]bool // the members to which one is being sent

	startedAt time.Duration
	unlisted  []keyspace.Member // who have written to us, but are not in desc yet
	published published

	mayAskForMissedAt time.Duration // see AskForMissed
}

// published is what the host was last told.
type published struct {
	term   uint64
	leader keyspace.ReplicaID
	reads  *ReadState
}

// role is one of those in the package's diagram.
type role uint8

const (
	recovering role = iota
	following
	leading
)

func (r *Replica) role() role {
	switch {
	case r.recovery.survey != nil:
		return recovering
	case r.leadership != nil:
		return leading
	}
	return following
}

// Start is the state from which a replica begins.
type Start struct {
	Range   *keyspace.Descriptor
	Applied raftlog.EntryID
	Due     time.Duration
	Clock   Handover       // for a child that has just been made, its Work's; otherwise zero
	Log     *raftlog.Range // its base must not be beyond Applied
	After   *Replica       // the one that was stopped to replace the state, if any
}

// New starts a replica, first making its log agree with its state.
func New(settings *Settings, host Host, s Start) *Replica {
	now := settings.Runtime.Now()
	r := &Replica{
		Settings: settings, host: host, log: s.Log, desc: s.Range, self: s.Log.Replica,
		now: now, startedAt: now, applied: s.Applied, due: s.Due,
	}
	if !r.logHas(s.Applied) {
		// The log ends before the applied entry, or was written by a deposed leader. Its length says nothing.
		r.log.Reset(s.Applied)
		r.event(observe.LogDiscarded)
	}
	r.log.Commit = max(r.log.Commit, s.Applied.Index) // commit is saved lazily
	r.lastDescriptorChange, r.lastAdmin = r.log.Last().Index, r.log.Last().Index
	r.startClock(s.Clock)
	r.election, r.proposer, r.recovery = election{r: r}, proposer{r: r}, recovery{r: r}
	r.dispatcher, r.trimmer = dispatcher{r: r, last: s.Applied.Index}, trimmer{r: r, durable: r.log.Base().Index}
	r.leaderFast, r.followerFast = leaderFastPath{r: r}, followerFastPath{r: r}
	r.checkIndexes()

	r.startRaft()
	r.election.awaitLeader()
	r.recovery.start(s)
	return r
}

// SetTime begins a step. Its events must all have arrived before now:
// then no entry is dated earlier than its commands, or than its predecessor.
func (r *Replica) SetTime(now time.Duration) { r.now = max(r.now, now) }

// Step takes a message from another replica. The caller must not use it again.
func (r *Replica) Step(m *Message) {
	if r.nodeOf(m.From) == 0 { // we have yet to apply its adding, and it may be our leader
		r.unlisted = append(r.unlisted, keyspace.Member{Replica: m.From, Node: m.Node})
	}
	r.observeAsPredecessor(m)
	switch m.Kind {
	case Raft:
		r.stepRaft(m)
	case Missing:
		r.noteVacant(m.From, m.Number != 0)
		r.stepMissing(m.From)
	case Stranded:
		r.AskForMissed()
		r.stepMissing(m.From)
	case RecoveryRequest:
		r.election.learnCommit(m)
		r.RequestHeartbeat()
		r.election.hearLeaderless(m.From)
		r.recovery.takeRequest(m)
	case RecoveryResponse:
		r.recovery.takeResponse(m)
	case TailRequest:
		r.offerTail(m)
	case Tail:
		r.takeTail(m)
	case MissedRequest:
		r.offerMissed(m)
	case Missed:
		r.takeMissed(m)
	case RespiteWanted:
		r.leadership.grantRespite(m)
	}
}

func (r *Replica) stepRaft(m *Message) {
	switch r.role() {
	case recovering:
		return // we do not know what we may have promised
	case leading:
		if r.leaderFast.ignores(m) || r.leaderFast.takeLateAcknowledgement(m) {
			return
		}
		r.leadership.observe(m)
	case following:
		if !r.election.observe(m) {
			return
		}
	}
	if r.followerFast.take(m) {
		return
	}
	r.step(m.Raft)
	if m.Raft.GetTerm() > r.log.Term {
		r.processReady() // so that the next message is judged by our new role
	}
}

// Submit takes writes, and reads that found no ReadState.
func (r *Replica) Submit(calls []*command.Call) { r.proposer.queue(calls) }

// Advance does all that is due, and returns the time by which it must be called again.
func (r *Replica) Advance() time.Duration {
	r.processReady()
	switch r.role() {
	case recovering:
		r.recovery.advance()
	case following:
		r.election.advance()
	case leading:
		r.leadership.advance()
	}
	r.processReady()
	r.proposer.advance()
	r.leadership.tellTime()
	r.recovery.sendResponses()
	r.followerFast.tryEnter()
	r.trimmer.advance()
	return r.nextAlarm()
}

func (r *Replica) nextAlarm() (at time.Duration) {
	switch r.role() {
	case recovering:
		at = r.recovery.survey.askAt
	case following:
		at = r.election.alarm()
	case leading:
		at = r.leadership.alarm()
	}
	if f := &r.followerFast; f.dispatchAt != 0 && !f.overdue() {
		at = min(at, f.dispatchAt)
	}
	if r.proposer.waiting() {
		at = min(at, r.now+tick)
	}
	return at
}

// AwaitsApplying reports whether the replica needs a step as soon as a Prepared Work has been applied.
// Usually its next tick is soon enough.
func (r *Replica) AwaitsApplying() bool { return r.leadership == nil || r.leadership.timeIsWanted() }

// NeighbourChanged tells the replica that a member's node has died, returned or restarted.
func (r *Replica) NeighbourChanged() {
	if r.role() == recovering {
		r.recovery.askNow()
	} else {
		r.election.resetBackoff()
	}
}

// Stop ends the replica, and answers all that was waiting for it.
func (r *Replica) Stop() {
	r.host.Publish(r.published.term, 0, nil)
	r.proposer.abandon(0)
	r.proposer.refuseQueued(command.Redirect)
}

// Retire stops a replica whose state is about to be erased or replaced, and first has
// it apply the splits that its log holds. The keys that those give to children are not
// the parent's to discard: this copy may be one of the children's majority, or their last.
//
// child, unless zero, is known to exist. So its split is committed, whether or not we were told.
func (r *Replica) Retire(child keyspace.RangeID) {
	r.processReady()
	r.Stop()
	for _, e := range r.log.Entries(r.log.Commit+1, r.log.Last().Index+1, math.MaxUint64) {
		if entry.CreatesChild(e, child) {
			r.log.Commit = e.GetIndex()
		}
	}
	r.dispatcher.dispatchAll(min(r.log.Commit, r.lastDescriptorChange))
}

// Applied takes back a Work that has been applied.
func (r *Replica) Applied(w *Work) {
	r.applied, r.due = w.Last, w.Due
	r.checkIndexes()
	for _, d := range w.Ranges {
		r.adopt(d)
	}
	r.dispatcher.finished(w)
	if r.raft != nil {
		r.reportApplied()
	}
	r.proposer.concludeAdmin(w.Refused)
	r.recovery.finishIfCaughtUp()
}

// AppliedUpTo tells of the latest Prepared Work that has been applied. Every other before it must have come back.
func (r *Replica) AppliedUpTo(last raftlog.EntryID, due time.Duration) {
	if last.Index > r.applied.Index {
		r.Applied(&Work{Last: last, Due: due})
	}
}

// checkIndexes runs at the start, and whenever the applied index or the log's base moves. Trimming past
// the durable index would discard entries that a restart must replay, and applying past the commit
// would show a write that may yet be overwritten.
func (r *Replica) checkIndexes() {
	indexes := [...]uint64{r.log.Base().Index, r.trimmer.durable, r.applied.Index, r.dispatcher.last, r.log.Commit, r.log.Last().Index}
	if !slices.IsSorted(indexes[:]) {
		panic(fmt.Sprintf("%v: truncated, durable, applied, dispatched, committed and last are out of order: %d", r.desc, indexes))
	}
}

// Range returns the range's descriptor as of the applied index.
func (r *Replica) Range() *keyspace.Descriptor { return r.desc }

// Backlog returns the applied index, the last entry that has been given to the apply worker, and the commit index.
func (r *Replica) Backlog() (applied, dispatched, committed uint64) {
	return r.applied.Index, r.dispatcher.last, r.log.Commit
}

func (r *Replica) nodeOf(id keyspace.ReplicaID) keyspace.NodeID {
	for _, members := range [...][]keyspace.Member{r.desc.Members, r.unlisted} {
		for i := range members {
			if members[i].Replica == id {
				return members[i].Node
			}
		}
	}
	return 0
}

func (r *Replica) message(kind Kind, to keyspace.ReplicaID) Message {
	return Message{Kind: kind, Range: r.desc.ID, From: r.self, To: to, Node: r.nodeOf(to)}
}

func (r *Replica) logHas(id raftlog.EntryID) bool {
	term, ok := r.log.TermAt(id.Index)
	return ok && term == id.Term
}

func (r *Replica) event(e observe.Event) { r.Observer.Event(e, r.desc.ID) }
