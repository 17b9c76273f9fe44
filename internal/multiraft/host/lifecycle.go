package host

import (
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// phase is where a group is in its life. It changes only in the group's step.
//
//	restart, split,   opening ──▶ running ◀──▶ replacing    by a snapshot
//	snapshot             │           │            │
//	                     └──────▶ erasing ◀───────┘
//	                                 │
//	                                 ▼
//	                               gone                     it leaves a tombstone, or an orphan log
//
// A running group may also become stranded, from which it goes on to replacing or to erasing.
// A group that leaves its range is dismissed before it is erasing.
//
// A group has a replica only while it is running. In the other phases it redirects calls and drops
// messages, but it keeps its keys, so nothing else can take them until its erasure is durable.
type phase uint8

const (
	opening   phase = iota // its state is in the store, and its first step has yet to run
	running                // it has a replica
	replacing              // its apply half is replacing the state, and will then start it again
	stranded               // it cannot apply a merge, and awaits a snapshot; see absorb.go
	dismissed              // it has stopped for good, and keeps its state for now; see departure.go
	erasing                // its apply half is deleting the state
	gone
)

var nextPhases = map[phase][]phase{
	opening:   {running, dismissed, erasing},
	running:   {replacing, stranded, dismissed, erasing},
	stranded:  {replacing, dismissed, erasing},
	replacing: {running, dismissed},
	dismissed: {erasing},
	erasing:   {gone},
}

func (g *group) enter(next phase) {
	if !slices.Contains(nextPhases[g.phase], next) || (g.replica != nil) != (next == running) {
		panic(fmt.Sprintf("%v: cannot go from phase %d to %d; it has a replica: %v", g.desc.Load(), g.phase, next, g.replica != nil))
	}
	g.phase = next
	g.isStranded.Store(next == stranded)
	if next == dismissed {
		g.wasDismissed.Store(true)
	}
	if next == dismissed || next == erasing {
		g.verifier.abandonAll()
	}
	if next == erasing && g.departure.damaged {
		g.applier.do(func() error { return g.host.cfg.Store.NoteDiscarded(g.id) })
	}
}

// A group begins when its state enters the store: at a restart, by a split, or
// by a snapshot. Until then nothing on this node speaks or votes for it.
//
// Its log may be older than that. A crash can forget a split that had not been
// flushed while the child's votes and entries survive. Such a log waits as an
// orphan, and is adopted unchanged when the state comes again.
//
// A group ends when its range no longer wants it. That says nothing of the keys
// that the range has given to children, which a replica that is behind still holds
// as its own. Three rules keep those on a majority of the child's disks throughout:
//
//   - A replica applies the splits in its log before it is erased or narrowed: see Retire.
//   - An orphan is kept for as long as a replay can bring back its state: see removeOrphan.
//   - A parent changes no further until its child has committed an entry: see awaitChild.
//     So a removal never overtakes a split that a replica does not know to be committed, and
//     a snapshot can overtake only the last, which its Meta names.

// register makes a group of a machine. from is the split that it comes of, if any.
func (h *Host) register(m *apply.Machine, self keyspace.ReplicaID, recovery raftlog.Recovery, from *split) *group {
	meta := m.Meta()
	g := &group{host: h, id: meta.Range.ID, self: self}
	g.stepper = sched.NewSerial(h.pools.step, g.step)
	g.verifier.group, g.departure.group = g, g
	g.applier.group, g.applier.machine = g, m
	g.applier.comparer.applier, g.applier.shipping.applier = &g.applier, &g.applier
	// A neighbour that replays a merge, or an offer of a snapshot, may ask for these before this group has started.
	g.applier.shared.Store(m.Shared())
	g.applier.applied.Store(meta.Applied.Index)
	h.ranges.add(g, meta.Range, from, func(orphan *raftlog.Range) *raftlog.Range {
		if orphan == nil || orphan.Replica < self {
			return h.cfg.Store.Log.NewRange(g.id, self, meta.Applied, recovery)
		}
		// A recovering parent replays a split. The child's log is in doubt only as far as the whole store is.
		if doubt := min(recovery, h.cfg.Store.RecoveryOfNew(keyspace.Member{})); orphan.Recovery < doubt && from != nil {
			orphan.Recovery = doubt
			orphan.Append(nil, nil)
		}
		return orphan
	})
	return g
}

func (h *Host) announce(d *keyspace.Descriptor) {
	for _, m := range d.Members {
		h.cfg.Fence.Learn(m.Node, m.Store.Incarnation) // it needed no recovery in this one, so no request has told us of it
		if m.Node != h.self.Node {
			h.cfg.Liveness.Watch(m.Node)
		}
	}
	h.cfg.OnRange(d)
}

// start runs a replica on the machine, which nothing else may be using.
// flushed says that its state is durable; fresh, that it has just been made, and should stand for election.
func (g *group) start(flushed, fresh bool) {
	h, m := g.host, g.applier.machine
	start := replica.Start{Range: m.Meta().Range, Applied: m.Meta().Applied, Due: m.Due(), Log: g.log}
	start.Clock, g.handover = g.handover, replica.Handover{}
	rows := m.Shared()
	g.applier.shared.Store(rows)
	g.applier.showProgress()
	if flushed {
		g.durable.Store(start.Applied.Index)
	} else if g.adopted {
		h.cfg.Observer.Event(observe.SplitReplayed, g.id)
	}
	h.announce(start.Range)
	g.post(func() {
		switch {
		case g.departure.damaged:
			h.cfg.Logger.Error("a replica's files are damaged; it has stopped, and will be rebuilt", "range", g.id)
			if isMember := g.self > g.tombstone && !start.Range.Removed(g.self); isMember && g.log.Replica == g.self {
				g.departure.witness = &start
			}
			g.dismiss("")
		case g.self <= g.tombstone || start.Range.Removed(g.self):
			g.dismiss("")
		case g.log.Replica != g.self || g.log.Base().Index > start.Applied.Index:
			h.cfg.Logger.Warn("a replica's state is older than its log; it will need a snapshot", "range", g.id)
			g.erase(false)
		default:
			start.After, g.stopped = g.stopped, nil
			g.rows, g.replica = rows, replica.New(&h.settings, g, start)
			g.enter(running)
			if fresh {
				g.replica.Campaign()
			} else if madeBySplit := !flushed; madeBySplit {
				g.replica.AskForMissed() // the split may be an old one
			}
			// Word of its removal may have come while there was no replica to take it, and does not come twice.
			if published := h.cfg.RangeOf(g.id); published != nil && published.Removed(g.self) {
				g.leave(published)
			}
		}
	})
	if m := h.ahead.take(g.id, h.cfg.Runtime.Now()); m != nil { // first, since a replica with a leader would ignore it
		h.deliver(m)
	}
	for _, m := range h.early.take(g.id) {
		h.deliver(m)
	}
}

// stop ends the group's replica in the given way, unless it is stranded and so has none.
func (g *group) stop(end func(*replica.Replica)) {
	if g.replica != nil {
		g.replica, g.stopped = nil, g.replica
		end(g.stopped)
	}
}

// leave dismisses a replica that a later descriptor proves removed.
//
// Splits only narrow a range, so a later descriptor normally has a key that ours lacks only after a merge. There is one
// other cause: this replica was excused beside a disk that had been put back, and the range has forgotten a split that
// this replica applied. The children of that split must then never serve. They and this replica may hold the last copy
// of some writes, so their states are kept aside.
func (g *group) leave(proof *keyspace.Descriptor) {
	g.host.cfg.OnRange(proof) // so that the probe knows whom to ask
	keysExplained := g.desc.Load().Covers(proof.Span) || proof.MergedAt > g.desc.Load().Epoch
	if proof.IsDirectory() || keysExplained || g.desc.Load().Removed(g.self) {
		g.remove()
		return
	}
	for _, other := range g.host.ranges.overlapping(proof.Span) {
		other.post(func() { other.retire("the range has gone on without a split that this replica had applied") })
	}
}

// keepAside writes out a state that is about to be discarded, for people to study, if there is room.
// It closes the view.
func (g *group) keepAside(view *statedb.View, why string) {
	if view == nil {
		return
	}
	defer view.Close()
	path, err := g.host.disk.KeepAside(fmt.Sprintf("r%d-replica%d-at%d.state", g.id, g.self, view.Meta.Applied.Index), g.applier.size(), view.Dump)
	g.host.cfg.Logger.Error(why, "range", g.id, "kept", path, "error", err)
}

// erase deletes a stopped group's state, behind whatever is still to be applied.
// Its keys stay occupied, and its log whole, until that is durable. Then, if it
// is gone for good, a tombstone keeps any old snapshot from bringing it back
// without its votes; otherwise its log becomes an orphan.
func (g *group) erase(forGood bool) {
	g.departure.assertExpendable()
	g.enter(erasing)
	h, a := g.host, &g.applier
	logBase := g.log.Base().Index
	var tombstone keyspace.ReplicaID
	if forGood {
		tombstone = g.lastReplica()
	}
	a.do(func() error {
		if a.machine == nil {
			return nil
		}
		if !forGood {
			if err := h.cfg.Store.State.NoteVacated(g.id, logBase); err != nil {
				return err
			}
		}
		if err := a.takeMachine().Erase(tombstone); err != nil {
			return err
		}
		h.flusher.Shortly(func() { g.post(func() { g.unregister(tombstone) }) })
		return nil
	})
}

// lastReplica returns the id for the group's tombstone.
// A state that has applied its own removal no longer says which replica it was. The log does.
func (g *group) lastReplica() keyspace.ReplicaID { return max(g.self, g.log.Replica, g.tombstone) }

// takeMachine leaves the applier without one, so that no later job does anything.
func (a *applier) takeMachine() (m *apply.Machine) {
	m, a.machine = a.machine, nil
	a.comparer.forgetSaves()
	return m
}

func (g *group) unregister(tombstone keyspace.ReplicaID) {
	g.enter(gone)
	g.host.ranges.remove(g, tombstone)
	g.host.cfg.Observer.Event(observe.ReplicaRemoved, g.id)
}

// Learn tells the host of a descriptor from elsewhere. If that proves the local replica removed, the replica is
// dismissed.
func (h *Host) Learn(d *keyspace.Descriptor) {
	g, orphan, _ := h.ranges.lookUp(d.ID)
	if g != nil && d.Removed(g.self) {
		g.post(func() { g.leave(d) })
	}
	if orphan != nil {
		h.ranges.removeOrphan(d, orphan)
	}
}
