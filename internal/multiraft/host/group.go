package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// group is one replica, under one replica id, for as long as it is on this node.
// This file is its step half.
type group struct {
	// Every round uses the fields before adopted, so they lie together: see group.prefetch.
	host *Host
	id   keyspace.RangeID
	self keyspace.ReplicaID
	log  *raftlog.Range
	// stepping is held while the group is stepped, or is in a round.
	stepping sync.Mutex
	replica  *replica.Replica // guarded by stepping; nil unless running
	needed   atomic.Bool      // its leader last said that no majority with space does without it
	// historyRoom is for how long a history the range has room, if it is led here. Zero is no limit.
	historyRoom atomic.Int64
	visit       int32 // belongs to leading: one more than the group's place in the present run, or zero

	// adopted says that the group took over an orphan log: one that was on this node before the state came.
	adopted bool
	// handover is how the parent's clock stood at the split that made this group. Only its first replica takes it.
	handover replica.Handover
	// tombstone is the range's tombstone when the group was made. A split can bring back a replica that has one.
	tombstone keyspace.ReplicaID

	// Any goroutine may read these.
	desc   atomic.Pointer[keyspace.Descriptor] // the keys that it occupies in the store
	term   atomic.Uint64                       // see replica.Host.Publish
	leader atomic.Uint32
	reads  atomic.Pointer[readState]
	_      [64]byte // every read looks at the above, so it gets cache lines that writes leave alone

	durable        atomic.Uint64
	isStranded     atomic.Bool // mirrors the phase
	wasDismissed   atomic.Bool // it has been in that phase
	abstains       atomic.Bool // it confirms no leader's reads; see makeRoomFor
	hasBacklog     atomic.Bool // see Replica.HasBacklog; as of the last step
	wantsRespite   atomic.Bool // see maySitOut
	preparingSplit atomic.Bool // see prepareSplit
	share          admission.Share
	traffic        traffic
	historyRefusal atomic.Pointer[historyRefusal] // the latest, or nil
	respite        atomic.Pointer[respite]        // likewise

	mu             sync.Mutex
	inbox          inbox
	awaitsApplying bool // a Prepared Work that has been applied must wake the stepper
	denied         bool // a voter refused to confirm a read
	stepper        *sched.Serial

	// stepping guards the rest.
	phase     phase
	stopped   *replica.Replica // the last replica, from its stop until another starts
	rows      *apply.Shared
	spare     inbox
	alarmAt   time.Duration
	verifier  verifier
	departure departure
	// shortcutsTo has the members to which a shortcut is being sent.
	shortcutsTo []keyspace.ReplicaID

	applier applier
	parking parking
}

// readState is what a read needs to go ahead without visiting the step half.
type readState struct {
	*replica.ReadState
	rows *apply.Shared
}

// stillReads reports whether r is still the group's read state. A read must ask this once it has its value.
//
// Once r is withdrawn, the replica or its child may follow another node, and apply a write before that leader does. A
// read here that showed the write could then be followed by a read at the leader that did not.
func (g *group) stillReads(r *replica.ReadState) bool {
	present := g.reads.Load()
	return present != nil && present.ReadState == r
}

// inbox is all that has come for a group since its last step began. The next step takes the whole of it.
type inbox struct {
	synced   []*replica.LogWrite
	applied  []*replica.Work
	progress progress
	tasks    []func()
	messages []*replica.Message
	calls    []*command.Call
	weight   int64 // of the entries in messages
}

// progress is all that a step needs to know of the Prepared Works that have been applied, which is the latest.
type progress struct {
	replica *replica.Replica
	last    raftlog.EntryID
	due     time.Duration
}

func (in *inbox) reset() {
	in.progress = progress{}
	in.synced, in.applied, in.tasks = emptied(in.synced), emptied(in.applied), emptied(in.tasks)
	in.messages, in.calls, in.weight = emptied(in.messages), emptied(in.calls), 0
}

// emptied returns s for reuse, unless a burst has made it too large to keep.
func emptied[T any](s []T) []T { return emptiedWithin(s, 1024) }

func emptiedWithin[T any](s []T, limit int) []T {
	if cap(s) > limit {
		return nil
	}
	clear(s)
	return s[:0]
}

// post runs f in the group's next step.
func (g *group) post(f func()) {
	g.mu.Lock()
	g.inbox.tasks = append(g.inbox.tasks, f)
	g.mu.Unlock()
	g.stepper.Wake()
}

// postCalls has the group's next step take some calls. It asks for that step even if there are none.
func (g *group) postCalls(calls []*command.Call) {
	g.mu.Lock()
	g.inbox.calls = append(g.inbox.calls, calls...)
	g.mu.Unlock()
	g.stepper.Wake()
}

// do runs f in the group's next step, if its replica is then running.
func (g *group) do(f func(*replica.Replica)) {
	g.post(func() {
		if g.replica != nil {
			f(g.replica)
		}
	})
}

func (g *group) step() {
	if g.advance() {
		g.host.enqueue([]queuedCall{{group: g}}) // only now, or the round might find the group still being stepped
	}
}

// advance gives the replica all that has come for it, and reports whether that has left an entry for a round to make.
func (g *group) advance() (awaitsRound bool) {
	g.stepping.Lock()
	defer g.stepping.Unlock()
	g.mu.Lock()
	in, denied := g.inbox, g.denied
	g.inbox, g.awaitsApplying, g.denied = g.spare, false, false
	g.mu.Unlock()

	now := g.host.cfg.Runtime.Now()
	g.complete(&in, now)
	for _, f := range in.tasks {
		f()
	}
	for _, m := range in.messages {
		g.take(m)
	}
	if r := g.replica; r == nil {
		g.Refuse(in.calls, command.Redirect)
	} else {
		if denied {
			r.RequestHeartbeat()
		}
		r.Submit(in.calls)
		g.schedule(r.Advance(), now)
		awaitsRound = r.AwaitsRound()
	}
	if hasBacklog := g.replica != nil && g.replica.HasBacklog(); hasBacklog != g.hasBacklog.Load() {
		g.hasBacklog.Store(hasBacklog)
	}
	g.host.memory.noteUnstepped(-in.weight)
	in.reset()
	g.spare = in
	return awaitsRound
}

// complete gives the replica what the log and the apply half have finished.
// Whatever was begun by a replica that has since been stopped is of no concern to its successor.
func (g *group) complete(in *inbox, now time.Duration) {
	r := g.replica
	if r == nil {
		return
	}
	r.SetTime(now)
	for _, w := range in.synced {
		if w.Replica == r {
			r.LogSynced(w)
		}
	}
	for _, w := range in.applied {
		if w.Replica == r {
			r.Applied(w)
		}
	}
	if in.progress.replica == r {
		r.AppliedUpTo(in.progress.last, in.progress.due)
	}
	r.Flushed(g.durable.Load())
	if len(in.applied) > 0 && r.Range().Removed(g.self) {
		g.remove()
	}
}

// schedule arranges for the next step.
func (g *group) schedule(alarm, now time.Duration) {
	g.setAlarm(alarm, now)
	awaited := g.replica.AwaitsApplying()
	g.mu.Lock()
	g.awaitsApplying = awaited
	missed := awaited && g.inbox.progress.replica != nil
	g.mu.Unlock()
	if missed {
		g.stepper.Wake()
	}
}

func (g *group) setAlarm(at, now time.Duration) {
	if at < g.alarmAt || g.alarmAt <= now {
		g.alarmAt = at
		g.host.wheel.At(at, g.stepper)
	}
}

// StepBy implements replica.Host.
func (g *group) StepBy(at time.Duration) {
	if now := g.host.cfg.Runtime.Now(); at > now {
		g.setAlarm(at, now)
	} else {
		g.stepper.Wake()
	}
}

// Synced implements replica.Host.
func (g *group) Synced(w *replica.LogWrite) {
	for i := range w.Messages {
		g.host.send(&w.Messages[i])
	}
	if !w.Awaited() {
		return
	}
	g.mu.Lock()
	g.inbox.synced = append(g.inbox.synced, w)
	g.mu.Unlock()
	g.stepper.Wake()
}

// applied takes back a Work from the apply half, which must not touch it again.
func (g *group) applied(w *replica.Work) {
	prepared := w.Prepared()
	g.mu.Lock()
	awaited := g.awaitsApplying || !prepared
	if prepared {
		g.inbox.progress = progress{w.Replica, w.Last, w.Due}
		w.Recycle()
	} else {
		g.inbox.applied = append(g.inbox.applied, w)
	}
	g.mu.Unlock()
	if awaited {
		g.stepper.Wake()
	}
}

// vacate has the replica give up the log's segments before a number. It runs in a step.
func (g *group) vacate(before uint32, keep replica.Keep) {
	if g.replica == nil {
		if isOverBudget := keep != replica.KeepForAll; isOverBudget {
			g.carryStopped()
		}
		return
	}
	rest := g.replica.Vacate(before, keep)
	if rest == nil {
		return
	}
	g.host.catchUp.line.Do(func() {
		if whole, err := rest.Load(); !g.host.failed(err) {
			g.do(func(r *replica.Replica) { r.Carry(whole) })
		}
	})
}

// carryStopped moves the log of a group that has stopped, and may stay so for any time, to the head of the node's log.
func (g *group) carryStopped() {
	stopped := g.stopped
	ifStillWaiting := func(f func()) {
		g.post(func() {
			if g.stopped == stopped && (g.phase == dismissed || g.phase == stranded) {
				f()
			}
		})
	}
	carry := func() {
		if to := min(g.durable.Load(), g.log.Commit); g.log.Replica == g.self && to > g.log.Base().Index {
			g.log.Trim(to)
		}
		rest := g.log.FetchAll()
		g.host.catchUp.line.Do(func() {
			if whole, err := rest.Load(); !g.host.failed(err) {
				ifStillWaiting(func() { g.log.Carry(whole) })
			}
		})
	}
	ifStillWaiting(func() {
		g.applier.do(func() error { // behind the last entries to be applied, which are read from their old places
			ifStillWaiting(carry)
			return nil
		})
	})
}

// Publish implements replica.Host.
func (g *group) Publish(term uint64, leader keyspace.NodeID, r *replica.ReadState) {
	if r == nil || r.Range.IsFrozen() { // a frozen range's keys may be the left range's at any moment
		g.reads.Store(nil)
	} else {
		g.reads.Store(&readState{r, g.rows})
	}
	oldTerm, was := g.term.Swap(term), keyspace.NodeID(g.leader.Swap(uint32(leader)))
	switch self := g.host.self.Node; {
	case was != self && leader == self:
		g.host.leaderships.note(g, true)
	case was == self && leader != self:
		g.host.leaderships.note(g, false)
		g.applier.deposed()
	}
	// A follower that has lost its leader goes on holding its entries, so that those who are elected execute theirs first.
	awaitsElection := leader == 0 && was != g.host.self.Node
	if (oldTerm != term || was != leader) && !awaitsElection {
		g.applier.leaderChanged()
	}
	if r != nil && r.Range.IsFrozen() {
		g.host.merger.watch(g)
	}
}

func (g *group) leaderNode() keyspace.NodeID { return keyspace.NodeID(g.leader.Load()) }

// follows reports whether the range is known to be led elsewhere.
func (g *group) follows() bool {
	leader := g.leaderNode()
	return leader != 0 && leader != g.host.self.Node
}

// Neighbour implements replica.Host.
func (g *group) Neighbour(node keyspace.NodeID) liveness.Neighbour {
	return g.host.cfg.Liveness.Get(node)
}

// LatestIncarnation implements replica.Host.
func (g *group) LatestIncarnation(node keyspace.NodeID) keyspace.Incarnation {
	return g.host.cfg.Fence.Latest(node)
}

// SavedIncarnation implements replica.Host.
func (g *group) SavedIncarnation(node keyspace.NodeID) keyspace.Incarnation {
	return g.host.cfg.Fence.Saved(node)
}

// Published implements replica.Host.
func (g *group) Published() *keyspace.Descriptor { return g.host.cfg.RangeOf(g.id) }

// Replicated implements replica.Host.
func (g *group) Replicated() bool { return g.host.cfg.Replicated() }

// EntryCacheFull implements replica.Host.
func (g *group) EntryCacheFull() bool {
	return g.host.cfg.Store.Log.CachedBytes() > g.host.cfg.MemoryBytes/entriesShare
}

// Send implements replica.Host.
func (g *group) Send(m replica.Message) { g.host.send(&m) }

// Apply implements replica.Host.
func (g *group) Apply(w *replica.Work) { g.applier.take(w) }
