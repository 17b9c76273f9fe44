package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// group is the replicas of one range, each with a real log and a host that a test steers.
type group struct {
	*testing.T
	world    *world.World
	settings Settings
	nodes    []*node
}

// node is a Host. It has no state: to apply an entry is to note it.
type node struct {
	*Replica
	group *group
	id    keyspace.NodeID
	log   *raftlog.Range
	disk  *raftlog.Log
	round Round

	cutOff, syncsHeld, appliesHeld bool

	stalled, full, leaving, pressed, fetchesHeld, losesEntries bool

	suspicious    bool  // it takes the others for dead, and they do not notice
	suspects      *node // it takes that one for dead, though their messages still arrive
	needsSnapshot bool

	syncTime    time.Duration // added to each
	catchUpTime time.Duration // that a message from CatchUp takes to arrive
	roundTrip   time.Duration // to it, as the others measure that
	caughtUp    int           // the entries in those
	lost        int           // the messages whose entries it has lost

	timePerPacedByte time.Duration
	offers           int // of snapshots

	inbox   []*Message
	synced  []*LogWrite
	work    []*Work
	sent    []pb.MessageType
	applied []raftlog.EntryID
	told    time.Duration // the range's clock, by the entries that were applied
	term    uint64
	reads   *ReadState
}

// bothWays runs a test with the fast paths, and without.
func bothWays(t *testing.T, test func(*group)) {
	t.Run("fast", func(t *testing.T) { test(newGroup(t, Settings{CrossCheck: true}, 3, 0)) })
	t.Run("raft", func(t *testing.T) { test(newGroup(t, Settings{NoFastPath: true}, 3, 0)) })
}

// newGroup returns a range that its first node leads, and that has settled.
func newGroup(t *testing.T, s Settings, voters, learners int) *group {
	g := &group{T: t, world: world.New(1, nil), settings: s}
	process := g.world.Spawn(0)
	t.Cleanup(func() {
		process.Kill(func() {})
		g.world.Close()
	})
	g.settings.Runtime, g.settings.Clock, g.settings.Observer = process, clustertime.NewClock(process), observe.Nobody{}
	g.settings.Ticks, g.settings.WallMillis = new(ticks.Heard), func() int64 { return 0 }
	g.settings.Boot, g.settings.TrimEntries, g.settings.ApplyBytes, g.settings.FollowerPatience = 1, 1, 1<<20, time.Hour

	members := make([]keyspace.Member, voters+learners)
	for i := range members {
		members[i].Node = keyspace.NodeID(i + 1)
	}
	desc := keyspace.Initial(keyspace.FirstRange, members)
	for i, m := range desc.Members {
		desc.Members[i].Learner = i >= voters
		log, _, err := raftlog.Open(raftlog.Config{
			FS: vfs.NewMem(), Dir: "log", SegmentBytes: 64 << 10, Runtime: process, Observer: observe.Nobody{}, Fatal: func(err error) { t.Error(err) },
		})
		if err != nil || log.Start(func(uint64) {}) != nil {
			t.Fatal("cannot start a log:", err)
		}
		own := log.NewRange(desc.ID, m.Replica, statedb.InitialApplied, raftlog.Normal)
		g.nodes = append(g.nodes, &node{group: g, id: m.Node, disk: log, log: own})
	}
	for _, n := range g.nodes {
		n.Replica = New(&g.settings, n, Start{Range: desc, Applied: statedb.InitialApplied, Log: n.log})
	}
	g.nodes[0].Campaign()
	g.run(time.Second)
	return g
}

// run steps every replica each millisecond.
func (g *group) run(d time.Duration) {
	for range d / time.Millisecond {
		g.world.Run(time.Millisecond)
		for _, n := range g.nodes {
			n.runStep()
		}
	}
}

func (n *node) runStep() {
	n.SetTime(n.Runtime.Now())
	if !n.syncsHeld {
		for _, w := range take(&n.synced) {
			for _, m := range w.Messages {
				n.Send(m)
			}
			if w.Awaited() && w.Replica == n.Replica && (w.raft != nil || !n.acknowledge(n.self, w.end)) {
				n.LogSynced(w)
			}
		}
	}
	if !n.appliesHeld {
		for _, w := range take(&n.work) {
			n.apply(w)
		}
	}
	for _, m := range take(&n.inbox) {
		if !n.takeInRound(m) {
			n.Step(m)
		}
	}
	if n.Advance(); n.AwaitsRound() {
		n.beginRound()
		n.propose()
	}
}

func (n *node) beginRound() { n.round.BeginLeading(n.Settings, n.full) }

// propose ends a leader's round. Its items travel as the messages for which they stand.
func (n *node) propose() {
	if n.Propose(&n.round, nil); len(n.round.Entries) == 0 {
		return
	}
	n.disk.AppendRound(n.round.Entries, &LogWrite{Replica: n.Replica, end: n.round.Promises[0].EntryID})
	for _, out := range n.round.Outboxes {
		for in := wire.Read(out.Items); in.More(); {
			var e NextEntry
			if e.Read(&in); in.Err() != nil {
				n.group.Fatal(in.Err())
			}
			n.Send(*e.Message(Envelope{Node: out.Node, Boot: n.Boot}))
		}
	}
}

func (n *node) acknowledge(from keyspace.ReplicaID, id raftlog.EntryID) bool {
	n.beginRound()
	taken := n.Acknowledge(&n.round, &Item{From: from, To: n.self, EntryID: id})
	if taken {
		n.propose()
	}
	return taken
}

// takeInRound offers the fast paths any message that could have been an item of a round.
func (n *node) takeInRound(m *Message) bool {
	in := m.Raft
	id := raftlog.EntryID{Index: in.GetIndex() + uint64(len(in.GetEntries())), Term: in.GetTerm()}
	if in.GetType() == pb.MsgAppResp && !in.GetReject() {
		return n.acknowledge(m.From, id)
	}
	if len(in.GetEntries()) != 1 || in.GetLogTerm() != id.Term || !entry.IsWrites(in.Entries[0].Data) {
		return false
	}
	next := NextEntry{Item{m.Range, m.From, m.To, id}, in.GetCommit(), m.Number, in.Entries[0].Data}
	n.round.BeginFollowing(n.Runtime.Now())
	if next.Commit >= id.Index || !n.Follow(&n.round, &Envelope{Boot: m.Boot}, &next) {
		return false
	}
	promise := n.round.Promises[0].Acknowledgement(Envelope{Node: m.Node})
	n.disk.AppendRound(n.round.Entries, &LogWrite{Replica: n.Replica, Messages: []Message{*promise}})
	return true
}

func take[T any](s *[]T) []T {
	taken := *s
	*s = nil
	return taken
}

func (n *node) apply(w *Work) {
	entries, err := w.Load()
	if err != nil {
		n.group.Fatal(err)
	}
	for _, e := range entries {
		n.applied = append(n.applied, raftlog.EntryID{Index: e.GetIndex(), Term: e.GetTerm()})
		if decoded, err := entry.Decode(e); err == nil {
			n.told += decoded.Elapsed
		}
	}
	for _, p := range w.Proposals {
		n.Refuse(p.Calls, command.Done)
	}
	if w.Prepared() {
		n.AppliedUpTo(w.Last, w.Due)
		w.Recycle()
	} else {
		n.Applied(w)
	}
}

// reboot starts a replica again, with no proof that its log is current.
func (n *node) reboot() {
	n.Stop()
	n.term, n.log.Recovery = 0, raftlog.Unverified
	n.Replica = New(&n.group.settings, n, Start{Range: n.desc, Applied: n.Replica.applied, Log: n.log})
}

// write is a call, and how it has ended so far.
type write struct{ ends []command.Status }

func (w *write) Answer(c *command.Call) { w.ends = append(w.ends, c.Status) }

func (n *node) submitWrite() *write { return n.submit(command.Command{Op: command.Del}) }

func (n *node) submit(c command.Command) *write {
	w := new(write)
	n.Submit([]*command.Call{{Request: command.Request{Key: "k", Commands: []command.Command{c}}, Caller: w}})
	return w
}

// expect runs for a while, and then requires a write to have ended just so, or not at all.
func (g *group) expect(w *write, when string, ends ...command.Status) {
	g.Helper()
	g.run(50 * time.Millisecond)
	if !slices.Equal(w.ends, ends) {
		g.Fatalf("%s, the write has ended %v, not %v", when, w.ends, ends)
	}
}

func (n *node) Neighbour(id keyspace.NodeID) liveness.Neighbour {
	other := n.group.nodes[id-1]
	return liveness.Neighbour{
		Report: liveness.Report{State: other.Health()}, Live: n.reaches(other) && n.suspects != other, Boot: 1,
		RoundTrip: other.roundTrip,
	}
}

func (n *node) reaches(other *node) bool { return !n.cutOff && !other.cutOff && !n.suspicious }

func (n *node) Send(m Message) {
	n.sent = append(n.sent, m.Raft.GetType())
	received, err := Decode(n.id, m.Append(nil))
	if err != nil {
		n.group.Fatal(err)
	}
	if to := n.group.nodes[m.Node-1]; n.reaches(to) && (!to.losesEntries || len(m.Raft.GetEntries()) == 0) {
		to.inbox = append(to.inbox, received)
	} else if to.losesEntries {
		to.lost++
	}
}

func (n *node) CatchUp(m Message, fetch *raftlog.Fetch, pacedBytes int) {
	if n.fetchesHeld {
		return
	}
	n.Runtime.After(time.Duration(pacedBytes)*n.timePerPacedByte, func() {
		m.Raft.Entries, _ = fetch.Load() // from memory
		n.caughtUp += len(m.Raft.Entries)
		n.CaughtUp(m.To)
		n.Runtime.After(n.catchUpTime, func() { n.Send(m) })
	})
}

func (n *node) Synced(w *LogWrite) {
	if n.syncTime == 0 {
		n.synced = append(n.synced, w)
	} else {
		n.Runtime.After(n.syncTime, func() { n.synced = append(n.synced, w) })
	}
}

// SendSnapshot allows only the offer to a full follower whose entries are still in the log, or to one that needsSnapshot.
// It is refused, as one that saves no room is.
func (n *node) SendSnapshot(to keyspace.Member, _ uint64) {
	if f := n.group.nodes[to.Node-1]; !f.needsSnapshot && (!f.full || f.log.Last().Index < n.log.Base().Index) {
		n.group.Error("a snapshot was needed")
	}
	n.offers++
	n.Runtime.After(tick, func() { n.SnapshotEnded(to.Replica, false, false) })
}

func (n *node) Refuse(calls []*command.Call, why command.Status) {
	for _, c := range calls {
		c.Finish(why)
	}
}

func (n *node) Health() health.State {
	return health.State{Stalled: n.stalled, Full: n.full, Leaving: n.leaving}
}

func (n *node) LastSync() time.Duration { return n.syncTime }

func (n *node) Publish(term uint64, _ keyspace.NodeID, reads *ReadState) {
	n.term, n.reads = term, reads
}
func (n *node) Apply(w *Work)                                          { n.work = append(n.work, w) }
func (n *node) SavedIncarnation(keyspace.NodeID) keyspace.Incarnation  { return 0 }
func (n *node) Transferring()                                          {}
func (n *node) Waived(keyspace.ReplicaID) bool                         { return false }
func (n *node) Published() *keyspace.Descriptor                        { return nil }
func (n *node) Replicated() bool                                       { return false }
func (n *node) LatestIncarnation(keyspace.NodeID) keyspace.Incarnation { return 0 }
func (n *node) EntryCacheFull() bool                                   { return false }

func (n *node) Format() formats.Version { return formats.Latest }

func (n *node) HistoryWindow() time.Duration { return 0 }
func (n *node) Reroute([]*command.Call)      {}
func (n *node) StepBy(time.Duration)         {}

func (n *node) IsPressed(id keyspace.NodeID) bool { return n.group.nodes[id-1].pressed }

func (n *node) HomeRank(keyspace.NodeID) int { return 0 }

func (n *node) IsHandingOver() bool { return false }
