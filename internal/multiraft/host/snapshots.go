package host

import (
	"errors"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/snapshot"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// SendSnapshot implements replica.Host.
func (g *group) SendSnapshot(to keyspace.Member) {
	sender := g.replica
	g.host.snapshots.Send(snapshot.Transfer{
		Range: g.desc.Load(), To: to, Bytes: g.applier.size(), Capture: g.applier.view,
		Done: func(outcome snapshot.Outcome) {
			if outcome == snapshot.Installed {
				g.host.cfg.Observer.Event(observe.SnapshotSent, g.id)
			}
			g.do(func(r *replica.Replica) {
				if r == sender {
					r.SnapshotEnded(to.Replica, outcome == snapshot.Installed, outcome == snapshot.Lost)
				}
			})
		},
	})
}

// landing is the Host as a snapshot.Receiver.
type landing Host

// arrival is a snapshot's reservation: no other state may come for its range or its keys.
type arrival struct {
	host  *Host
	desc  *keyspace.Descriptor
	self  keyspace.Member
	group *group // whose state it replaces; nil for a new replica
}

// Reserve implements snapshot.Receiver.
func (l *landing) Reserve(d *keyspace.Descriptor, id keyspace.ReplicaID, bytes int64) (snapshot.Reservation, snapshot.Outcome) {
	h := (*Host)(l)
	self, _ := d.Member(id)
	if self.Node != h.self.Node || self.Store.Disk != h.self.Store.Disk {
		return nil, snapshot.Lost
	}
	h.mu.Lock()
	a := &arrival{host: h, desc: d, self: self, group: h.groups[d.ID]}
	g, orphan := a.group, h.orphans[d.ID]
	lost := id <= h.tombstones[d.ID] || g != nil && id < g.self || orphan != nil && id < orphan.Replica
	superseded, overlaps := g != nil && id > g.self, h.overlaps(a)
	ok := !lost && !superseded && !overlaps && h.arriving[d.ID] == nil && h.space.admits(bytes, g, len(h.arriving))
	if ok {
		h.arriving[d.ID] = a
	}
	h.mu.Unlock()
	switch {
	case ok:
		return a, snapshot.Installed
	case lost:
		return nil, snapshot.Lost
	case superseded:
		g.post(g.remove) // a node has one replica of a range, so ours was removed before this one was added
	case overlaps:
		h.cfg.Observer.Event(observe.SnapshotOverlapped, d.ID)
	}
	return nil, snapshot.Failed
}

// overlaps reports whether another range has any of an arrival's keys. Usually
// that is its parent, which has yet to apply the split and may still write them.
func (h *Host) overlaps(a *arrival) bool {
	if a.desc.IsDirectory() {
		return false
	}
	for _, g := range h.byKey.Overlapping(a.desc.Span) {
		if g != a.group {
			return true
		}
	}
	for _, other := range h.arriving {
		if !other.desc.IsDirectory() && other.desc.Overlaps(a.desc.Span) {
			return true
		}
	}
	return false
}

// Cancel implements snapshot.Reservation.
func (a *arrival) Cancel() {
	a.host.mu.Lock()
	defer a.host.mu.Unlock()
	delete(a.host.arriving, a.desc.ID)
}

// Install implements snapshot.Reservation.
//
// The order is always state, flush, log. After a crash between any two, the
// replica finds a log that does not lead on from its state, and resets it.
func (a *arrival) Install(st *statedb.Staging, done func(snapshot.Outcome)) {
	h := a.host
	finish := func(outcome snapshot.Outcome) {
		a.Cancel()
		if outcome == snapshot.Installed {
			h.cfg.Observer.Event(observe.SnapshotInstalled, a.desc.ID)
		}
		done(outcome)
	}
	if g := a.group; g != nil {
		g.post(func() { g.replaceState(st, finish) })
		return
	}
	h.landings.Submit(sched.Func(func() {
		m, err := h.ingest(st)
		if h.failed(err) {
			return
		}
		h.flusher.shortly(func() {
			a.land(m, false)
			finish(snapshot.Installed)
		})
	}))
}

func (h *Host) ingest(st *statedb.Staging) (*apply.Machine, error) {
	if err := st.Install(); err != nil {
		return nil, err
	}
	h.cfg.Observer.Event(observe.SnapshotIngested, st.Meta.Range.ID)
	return apply.Open(&h.env, st.Meta)
}

func (a *arrival) land(m *apply.Machine, claim bool) {
	a.host.enrol(m, a.self.Replica, a.host.cfg.Store.RecoveryOfNew(a.self), nil).launch(true, claim)
}

// replaceState runs in the group's step.
func (g *group) replaceState(st *statedb.Staging, finish func(snapshot.Outcome)) {
	h, a := g.host, &g.applier
	if g.replica == nil {
		finish(snapshot.Failed)
		return
	}
	applied, handed, committed := g.replica.Backlog()
	if st.Meta.Applied.Index <= committed {
		finish(snapshot.Installed) // the log takes us as far
		return
	}
	if max(applied, a.applied.Load()) < handed {
		h.cfg.Observer.Event(observe.SnapshotOverApplies, g.id)
	}
	if st.Meta.Range.End == g.replica.Range().End {
		g.stop((*replica.Replica).Stop)
	} else {
		g.stop(func(r *replica.Replica) { r.Retire(st.Meta.Child) })
	}
	a.do(func() (err error) {
		if a.machine == nil {
			return nil
		}
		old := a.machine.Meta().Range
		a.machine.Close()
		if old.End != st.Meta.Range.End {
			h.cfg.Observer.Event(observe.SnapshotNarrowed, g.id)
		}
		if a.machine, err = h.ingest(st); err == nil {
			g.relaunch(func() { finish(snapshot.Installed) })
		}
		return err
	})
}

// relaunch starts a stopped group again, once the state that its applier has just written is durable.
func (g *group) relaunch(done func()) {
	g.host.flusher.soon(func() {
		g.applier.do(func() error {
			if g.applier.machine != nil {
				g.host.mu.Lock()
				g.occupy(g.applier.machine.Meta().Range)
				g.host.mu.Unlock()
				g.launch(true, false)
				done()
			}
			return nil
		})
	})
}

// Bootstrap creates this node's replica of a founding range, and returns once that
// is durable. It does nothing if the replica has ever existed. A founding
// member that never calls it is sent a snapshot instead.
func (h *Host) Bootstrap(d *keyspace.Descriptor) error {
	self, _ := d.On(h.self.Node)
	reservation, _ := (*landing)(h).Reserve(d, self.Replica, 0)
	if reservation == nil {
		return nil
	}
	defer reservation.Cancel()
	a := reservation.(*arrival)
	if a.group != nil {
		return nil
	}
	m, err := h.ingest(h.cfg.Store.State.Stage(statedb.Meta{Range: d, Applied: statedb.InitialApplied}))
	if err = errors.Join(err, h.cfg.Store.State.Flush()); err != nil {
		return err
	}
	a.land(m, self == d.Members[0])
	return nil
}
