// Package replica is one range's Raft on one node: events in, work out.
//
// A Replica owns no goroutine, clock, disk or socket. Its host tells it the
// time, feeds it messages, calls and completions, and then calls Advance, which
// hands back what must be sent and applied, appends what must be logged, and
// says when to call again. An idle replica asks for nothing but a rare sweep:
// followers are never ticked, and elect when the leader's node falls silent.
//
// Every decision is raft's. In the steady state there is none to make, so a
// follower dozes and a leader coasts: they extend their logs without it.
//
// A Replica always has state behind it, and never outlives that state. To
// install a snapshot the host stops it, lets the apply queue drain, replaces
// the state and starts another, exactly as after a crash. So no queued entry,
// cached term or half-applied change of members can survive a snapshot.
//
// Throughout, truncated <= durable <= applied <= committed.
package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Host is a replica's world. None of its methods may block or call back into the replica.
type Host interface {
	Neighbour(keyspace.NodeID) liveness.Neighbour
	// LatestIncarnation is the latest that a node is known to have been in.
	LatestIncarnation(keyspace.NodeID) keyspace.Incarnation
	// Health is this node's.
	Health() health.State
	// EntryCacheFull reports whether the node has too many entries in memory.
	EntryCacheFull() bool

	// Publish tells other goroutines the replica's standing. It is called before
	// any message that depends on a change has left. Term zero confirms nobody.
	Publish(term uint64, leader keyspace.NodeID, reign *ReadState)
	// Send keeps nothing of the message.
	Send(Message)
	// CatchUp sends an append whose entries must first be fetched, and calls CaughtUp.
	CatchUp(Message, *raftlog.Fetch)
	// SendSnapshot sends the applied state to a member, and then calls SnapshotEnded.
	SendSnapshot(keyspace.Member)
	// Synced runs on the log's writer. It sends w.Messages, and passes w to Durable if it is Awaited.
	Synced(w *Write)
	// Apply applies w's entries on another worker, and then passes w to Applied.
	Apply(w *Work)

	// Refuse finishes calls that will not be applied, or whose fate is Unknown.
	Refuse(calls []*command.Call, why command.Status)
	// Reroute takes back calls, to be submitted afresh.
	Reroute(calls []*command.Call)
}

// Settings is what all of a node's replicas share.
type Settings struct {
	Runtime     sched.Runtime
	Clock       *clustertime.Clock
	Observer    observe.Observer
	Boot        uint64        // of this process; see liveness.Neighbour
	Window      time.Duration // the id window
	TrimEntries uint64
	ApplyBytes  int64         // handed to the apply worker and not yet applied
	Patience    time.Duration // how long entries are kept for an absent follower
	Stagger     time.Duration // the time over which doubted replicas rejoin their ranges
	CrossCheck  bool          // see crosscheck.go
}

// ReadState describes a leader that may serve reads: it has applied an entry of its
// own term, and has no split or change of members under way. Every write that
// has been answered is then in its applied state, unless it has been deposed,
// and Need of its Voters can tell it that it has not. A Reign never changes.
type ReadState struct {
	Range  *keyspace.Descriptor
	Term   uint64
	Voters []keyspace.Member // the others
	Need   int
}

const (
	maxMessageBytes  = 512 << 10
	maxInflightBytes = 1 << 20
)

// Replica is one range's Raft. One goroutine at a time may use it.
type Replica struct {
	*Settings
	host Host
	raft *raft.RawNode // nil while dozing
	log  *raftlog.Range
	desc *keyspace.Descriptor // as of applied
	self keyspace.ReplicaID

	now     time.Duration
	born    time.Duration
	stirred bool // raft may have a Ready

	leader    keyspace.ReplicaID
	strangers []keyspace.Member // who have written to us, but are not in desc yet

	handed   uint64 // the last entry given to the apply worker
	applying int64  // the weight of the entries that it has yet to give back
	applied  raftlog.EntryID
	durable  uint64
	floor    uint64        // as the leader last said: every member has the entries up to here
	due      time.Duration // when the state wants another entry; zero for never
	// structural is the last entry that is, or may be, a split or a change of members.
	structural uint64
	// stampedAt is when the newest stamped entry was made or received here. It
	// may be later than that entry's true time, never earlier.
	stampedAt time.Duration

	*leadership // nil unless leader
	election
	dozer
	coaster
	proposer
	inquiry   *inquiry                    // nil unless waiting for witnesses
	vouched   *verdict                    // nil unless catching up since
	answers   []Message                   // to those who have asked us to vouch
	sending   map[keyspace.ReplicaID]bool // snapshots on their way
	published standing
}

type standing struct {
	term   uint64
	leader keyspace.ReplicaID
	reign  *ReadState
}

// Start is the state from which a replica begins.
type Start struct {
	Range   *keyspace.Descriptor
	Applied raftlog.EntryID
	Due     time.Duration
	Log     *raftlog.Range // its base must not be beyond Applied
	After   *Replica       // the one that was stopped to replace the state, if any
}

// New starts a replica, first making its log agree with its state.
func New(settings *Settings, host Host, s Start) *Replica {
	now := settings.Runtime.Now()
	r := &Replica{
		Settings: settings, host: host, log: s.Log, desc: s.Range, self: s.Log.Replica,
		now: now, born: now, stampedAt: now, handed: s.Applied.Index, applied: s.Applied, due: s.Due,
	}
	if !r.holds(s.Applied) {
		// The log ends before the applied entry, or was written by a deposed leader. Its length says nothing.
		r.log.Reset(s.Applied)
		r.event(observe.LogDiscarded)
	}
	r.log.Commit = max(r.log.Commit, s.Applied.Index) // commit is saved lazily
	r.durable = r.log.Base().Index
	r.structural = r.log.Last().Index

	r.startRaft()
	r.awaitLeader()
	if s.After != nil && s.After.vouched != nil {
		r.vouched = s.After.vouched // a snapshot forgets nothing
		r.dispelDoubt()
	} else if r.log.Recovery != raftlog.Normal {
		r.inquire()
	}
	return r
}

func (r *Replica) startRaft() { r.raft, r.stirred = r.newRaft(), true }

// newRaft makes a RawNode from the log. No entry that has been handed over may be a change that is still to be applied.
func (r *Replica) newRaft() *raft.RawNode {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.self), Applied: r.handed, Storage: storage{r.log, r.desc, &r.untold}, Logger: quietLogger,
		ElectionTick: quorumTicks, HeartbeatTick: 1,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: 256, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: 1, // we take committed entries from the log ourselves
		AsyncStorageWrites:       true, PreVote: true, CheckQuorum: true,
		StepDownOnRemoval: true, DisableProposalForwarding: true,
	})
	if err != nil {
		panic(fmt.Sprintf("%v: %v", r.desc, err))
	}
	return node
}

// SetTime begins a round of events. They must all have arrived before now:
// then no entry is stamped earlier than its commands, or than its predecessor.
func (r *Replica) SetTime(now time.Duration) { r.now = max(r.now, now) }

// Step takes a message from another replica. The caller must not use it again.
func (r *Replica) Step(m *Message) {
	r.meet(m)
	switch m.Kind {
	case Raft:
		r.stepRaft(m)
	case Missing:
		r.missed(m.From)
	case RecoveryRequest:
		r.learnCommit(m)
		r.testify(m)
	case RecoveryResponse:
		r.hear(m)
	}
}

func (r *Replica) stepRaft(m *Message) {
	if r.inquiry != nil {
		return // we do not know what we may have promised
	}
	if r.leadership != nil {
		r.heardFromFollower(m)
	} else if !r.heardAsFollower(m) {
		return
	}
	if r.coasting() && r.takeCoasting(m) || r.dozing() && r.takeDozing(m) {
		m.recycle()
		return
	}
	r.step(m.Raft)
	if m.Raft.GetTerm() > r.log.Term {
		r.drain() // so that the next message is judged by our new role
	}
}

// rouse returns raft, after bringing it up to date with all that was done without it.
func (r *Replica) rouse() *raft.RawNode {
	if r.dozing() {
		r.awaken()
	} else if r.coasting() {
		r.tell()
	}
	return r.raft
}

func (r *Replica) step(m *pb.Message) {
	_ = r.rouse().Step(m) // it fails only for a reply from a replica that is no longer a member
	r.stirred = true
}

// meet notes where a replica lives that we have not yet applied the adding of. It may be our leader.
func (r *Replica) meet(m *Message) {
	if r.nodeOf(m.From) == 0 {
		r.strangers = append(r.strangers, keyspace.Member{Replica: m.From, Node: m.Node})
	}
}

func (r *Replica) nodeOf(id keyspace.ReplicaID) keyspace.NodeID {
	for _, members := range [...][]keyspace.Member{r.desc.Members, r.strangers} {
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

// Advance does all that is due, and returns the time by which it must be called again.
func (r *Replica) Advance() time.Duration {
	r.drain()
	switch {
	case r.inquiry != nil:
		r.pursueInquiry()
	case r.leadership != nil:
		r.lead()
	default:
		r.follow()
	}
	r.drain()
	r.serve()
	r.sendTestimony()
	r.doze()
	r.tidyLog()
	return r.nextAlarm()
}

func (r *Replica) nextAlarm() time.Duration {
	at := r.followerAlarm()
	if r.inquiry != nil {
		at = r.inquiry.askAt
	} else if r.leadership != nil {
		at = r.leaderAlarm()
	}
	if r.handAt != 0 && !r.overdue() {
		at = min(at, r.handAt)
	}
	if r.waiting() {
		at = min(at, r.now+tick)
	}
	return at
}

// Eager reports whether a Write or a Work that comes back now needs an Advance.
// Most do not, and can wait for the next message.
func (r *Replica) Eager() bool {
	if r.dozing() {
		return r.overdue()
	}
	if r.log.Commit > r.handed || r.log.Recovery != raftlog.Normal || len(r.orders) > 0 {
		return true
	}
	if r.leadership != nil {
		return r.leaderEager()
	}
	return r.leader == 0 || r.summoned()
}

// Settled returns a leader's last index if that is committed and its next tick
// is near, and otherwise zero. Further acknowledgements of it need no Advance.
func (r *Replica) Settled() uint64 {
	if r.leadership == nil || r.tickAt == 0 || r.heir != 0 || r.idle > 0 || r.log.Commit != r.log.Last().Index {
		return 0
	}
	return r.log.Commit
}

// Stop ends the replica, and answers all that was waiting for it.
func (r *Replica) Stop() {
	r.host.Publish(r.published.term, 0, nil)
	r.abandon(0)
	r.host.Refuse(r.takeQueued(), command.Redirect)
}

// Range returns the range's descriptor as of the applied index.
func (r *Replica) Range() *keyspace.Descriptor { return r.desc }

// Backlog returns the applied index, the last entry that has been given to the apply worker, and the commit index.
func (r *Replica) Backlog() (applied, handed, committed uint64) {
	return r.applied.Index, r.handed, r.log.Commit
}

func (r *Replica) holds(id raftlog.EntryID) bool {
	term, ok := r.log.TermAt(id.Index)
	return ok && term == id.Term
}

func (r *Replica) event(e observe.Event) { r.Observer.Event(e, r.desc.ID) }
