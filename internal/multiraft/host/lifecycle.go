package host

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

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
//   - An orphan is kept for as long as a replay can bring back its state: see Learn.
//   - A parent changes no further until its child has committed an entry: see awaitChild.
//     So a removal never overtakes a split that a replica does not know to be committed, and
//     a snapshot can overtake only the last, which its Meta names.

// enrol makes a group of a machine. makeRoom, if not nil, runs in the same
// critical section, so that at no moment do the group's keys look free.
func (h *Host) enrol(m *apply.Machine, self keyspace.ReplicaID, doubt raftlog.Recovery, makeRoom func()) *group {
	meta := m.Meta()
	g := &group{host: h, id: meta.Range.ID, self: self}
	g.stepper = sched.NewSerial(h.steppers, g.step)
	g.applier.group, g.applier.machine = g, m
	g.applier.serial = sched.NewSerial(&g.applier, g.applier.run)

	h.mu.Lock()
	defer h.mu.Unlock()
	if h.groups[g.id] != nil {
		panic(fmt.Sprintf("%v: the range is here already", meta.Range))
	}
	if g.log = h.orphans[g.id]; g.log == nil || g.log.Replica < self {
		g.log = h.cfg.Store.Log.NewRange(g.id, self, meta.Applied, doubt)
	} else if g.log.Recovery < doubt && makeRoom != nil {
		g.log.Recovery = doubt // a split replayed by a doubted parent
		g.log.Append(nil, nil)
	}
	g.adopted, g.buried = g.log == h.orphans[g.id], h.tombstones[g.id]
	delete(h.orphans, g.id)
	if makeRoom != nil {
		makeRoom()
	}
	h.groups[g.id] = g
	g.occupy(meta.Range)
	return g
}

// occupy makes d the group's descriptor, and its span the group's keys. The host must be locked.
func (g *group) occupy(d *keyspace.Descriptor) {
	g.vacateKeys()
	g.desc.Store(d)
	if !d.IsDirectory() {
		g.host.byKey.Put(d.Span, g)
	}
}

func (g *group) vacateKeys() {
	if d := g.desc.Load(); d != nil && !d.IsDirectory() {
		g.host.byKey.Clear(d.Span)
	}
}

func (h *Host) announce(d *keyspace.Descriptor) {
	for _, m := range d.Members {
		h.cfg.Fence.Learn(m.Node, m.Store.Incarnation) // it was trusted from the start in this one, so nobody has vouched for it
		if m.Node != h.self.Node {
			h.cfg.Liveness.Watch(m.Node)
		}
	}
	h.cfg.OnRange(d)
}

// launch starts a replica on the machine, which nothing else may be using.
// flushed says that its state is durable; claim, that it should stand for election.
func (g *group) launch(flushed, claim bool) {
	h, m := g.host, g.applier.machine
	start := replica.Start{Range: m.Meta().Range, Applied: m.Meta().Applied, Due: m.Due(), Log: g.log}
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
		case g.self <= g.buried || start.Range.Removed(g.self):
			g.erase(true)
		case g.log.Replica != g.self || g.log.Base().Index > start.Applied.Index:
			h.cfg.Logger.Warn("a replica's state is older than its log; it will need a snapshot", "range", g.id)
			g.erase(false)
		default:
			start.After, g.stopped = g.stopped, nil
			g.rows, g.replica = rows, replica.New(&h.settings, g, start)
			if claim {
				g.replica.Campaign()
			}
			// Word of its removal may have come while there was no replica to take it, and does not come twice.
			if published := h.cfg.RangeOf(g.id); published != nil && published.Removed(g.self) {
				g.remove()
			}
		}
	})
	for _, m := range h.early.take(g.id) {
		h.deliver(m)
	}
}

// stop ends the group's replica in the given way, and reports whether it was running.
func (g *group) stop(end func(*replica.Replica)) bool {
	r := g.replica
	if r != nil {
		g.replica, g.stopped = nil, r
		end(r)
	}
	return r != nil
}

// remove destroys a replica that has left its range.
func (g *group) remove() {
	if g.stop(func(r *replica.Replica) { r.Retire(0) }) {
		g.erase(true)
	}
}

// erase deletes a stopped group's state, behind whatever is still to be applied.
// Its keys stay occupied, and its log whole, until that is durable. Then, if it
// is gone for good, a tombstone keeps any old snapshot from bringing it back
// without its votes; otherwise its log becomes an orphan.
func (g *group) erase(forGood bool) {
	h, a := g.host, &g.applier
	var tombstone keyspace.ReplicaID
	if forGood {
		// A state that has applied its own removal no longer says which replica it was. The log does.
		tombstone = max(g.self, g.log.Replica, g.buried)
	}
	a.do(func() error {
		if a.machine == nil {
			return nil
		}
		m := a.machine
		a.machine = nil
		if err := m.Erase(tombstone); err != nil {
			return err
		}
		h.flusher.shortly(func() { g.post(func() { h.strike(g, tombstone) }) })
		return nil
	})
}

func (h *Host) strike(g *group, tombstone keyspace.ReplicaID) {
	h.mu.Lock()
	g.vacateKeys()
	delete(h.groups, g.id)
	if tombstone != 0 {
		h.tombstones[g.id] = max(h.tombstones[g.id], tombstone)
		g.log.Drop()
	} else {
		h.orphans[g.id] = g.log
	}
	h.mu.Unlock()
	h.cfg.Observer.Event(observe.ReplicaRemoved, g.id)
}

// Learn tells the host of a descriptor from the directory. A local replica that it proves removed is destroyed.
func (h *Host) Learn(d *keyspace.Descriptor) {
	h.mu.RLock()
	g, orphan := h.groups[d.ID], h.orphans[d.ID]
	h.mu.RUnlock()
	if g != nil && d.Removed(g.self) {
		g.post(g.remove)
	}
	if orphan != nil {
		h.removeOrphan(d, orphan)
	}
}

// removeOrphan empties an orphan log, if d proves its replica removed.
func (h *Host) removeOrphan(d *keyspace.Descriptor, orphan *raftlog.Range) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ancestor, _ := h.byKey.Find(d.Start)
	switch {
	case h.orphans[d.ID] != orphan:
		h.postponed[d.ID] = d // it has just been adopted
	case !d.Removed(orphan.Replica) || orphan.Replica <= h.tombstones[d.ID]:
	case ancestor != nil && !d.IsDirectory():
		h.postponed[d.ID] = d // a replay may yet bring its state, and its log may hold splits of its own
	default:
		// This tombstone is only in memory. So the log stays, empty, to say that the
		// replica has forgotten, should an old snapshot bring it back.
		h.tombstones[d.ID], orphan.Recovery = orphan.Replica, raftlog.Amnesiac
		orphan.Reset(orphan.Base())
	}
}

// learnAgain returns to the removals that Learn had to put off.
func (h *Host) learnAgain() {
	h.mu.Lock()
	postponed := h.postponed
	h.postponed = map[keyspace.RangeID]*keyspace.Descriptor{}
	h.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(postponed)) {
		h.Learn(postponed[id])
	}
}
