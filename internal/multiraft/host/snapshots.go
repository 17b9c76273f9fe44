package host

import (
	"errors"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/diskspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/snapshot"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// SendSnapshot implements replica.Host.
func (g *group) SendSnapshot(to keyspace.Member, needlessFrom uint64) {
	sender := g.replica
	size := snapshot.Size{OthersHave: sender.OthersHave(to.Replica), NeedlessFrom: needlessFrom}
	g.sendSnapshot(to, size, func(outcome snapshot.Outcome) {
		if outcome == snapshot.NoRoomForHistory {
			g.noteHistoryRefused(to.Node)
		}
		g.do(func(r *replica.Replica) {
			if r == sender {
				r.SnapshotEnded(to.Replica, outcome == snapshot.Installed, outcome == snapshot.Lost)
			}
		})
	})
}

// sendSnapshot queues a transfer, and fills in the bytes of its size.
func (g *group) sendSnapshot(to keyspace.Member, size snapshot.Size, done func(snapshot.Outcome)) {
	loan, captured := &g.host.disk.Loan, false
	size.Bytes, size.HistoryBytes = g.applier.packedSize(), g.applier.historySize()
	g.host.snapshots.Send(snapshot.Transfer{
		Range: g.desc.Load(), To: to, Size: size,
		Capture: func(use func(*statedb.View)) {
			captured = true
			loan.SnapshotBegan()
			g.applier.view(use)
		},
		IsNeedless: func() bool { return g.desc.Load().Removed(to.Replica) },
		Done: func(outcome snapshot.Outcome) {
			if captured {
				loan.SnapshotEnded()
			}
			if outcome == snapshot.Installed {
				g.host.cfg.Observer.Event(observe.SnapshotSent, g.id)
			}
			done(outcome)
		},
	})
}

func (g *group) isNeededVoter() bool {
	self, _ := g.desc.Load().Member(g.self)
	return g.needed.Load() && !self.Learner
}

// canReplayFrom reports whether a log that begins after an index can bring the group up to date.
//
// A snapshot would then copy the range for nothing. Worse, it would skip the splits in that log, and so every range
// that descends from them would need a snapshot too.
func (g *group) canReplayFrom(index uint64) bool {
	return index != 0 && g.applier.applied.Load() >= index && !g.isStranded.Load()
}

// snapshotReceiver is the Host as a snapshot.Receiver.
type snapshotReceiver Host

// incomingSnapshot is a snapshot's reservation: no other state may come for its range or its keys.
type incomingSnapshot struct {
	host  *Host
	desc  *keyspace.Descriptor
	self  keyspace.Member
	room  *room.Claim
	group *group // whose state it replaces; nil for a new replica
	// hasLog says that the replica is not new after all: its log is here as an orphan.
	hasLog bool
}

// Reserve implements snapshot.Receiver.
func (r *snapshotReceiver) Reserve(
	d *keyspace.Descriptor, id keyspace.ReplicaID, size snapshot.Size,
) (snapshot.Reservation, snapshot.Outcome) {
	h, bytes := (*Host)(r), size.Bytes
	self, _ := d.Member(id)
	if self.Node != h.self.Node || self.Store.Disk != h.self.Store.Disk {
		return nil, snapshot.Lost
	}
	// The move may have been agreed before a drain, which has since found this node empty and said that it can be stopped.
	if self.Learner && h.ranges.group(d.ID) == nil && h.cfg.Spared() {
		return nil, snapshot.Lost
	}
	in, refusal := &incomingSnapshot{host: h, desc: d, self: self}, snapshot.Failed
	lacksRoom := false
	fits := func() bool {
		if in.group != nil && in.group.canReplayFrom(size.NeedlessFrom) {
			return false
		}
		if in.group == nil || !h.feignsNoRoom() {
			in.claim(bytes)
		}
		lacksRoom = in.room == nil
		if in.room != nil && size.HistoryBytes > 0 { // whether a replica can be had does not depend on that
			in.room.Release()
			if in.claim(bytes + size.HistoryBytes); in.room == nil {
				refusal = snapshot.NoRoomForHistory
			}
		}
		return in.room != nil
	}
	switch h.ranges.reserve(in, fits) {
	case reserved:
		h.disk.Vacancy.Hold(d.ID)
		return in, snapshot.Installed
	case notNow:
		if lacksRoom && in.group != nil {
			in.group.makeRoomFor(bytes, size.OthersHave)
		}
	case tooOld:
		return nil, snapshot.Lost
	case supersedes:
		in.group.post(in.group.remove) // a node has one replica of a range, so ours was removed before this one was added
		in.group.departure.noteOffer(d)
	case overlapping:
		h.cfg.Observer.Event(observe.SnapshotOverlapped, d.ID)
		for _, inTheWay := range h.ranges.overlapping(d.Span) {
			inTheWay.do((*replica.Replica).AskForMissed)
			inTheWay.collectIfAbsorbed(d)
			inTheWay.departure.noteOffer(d)
			h.askAhead(d, self, inTheWay.desc.Load())
		}
	}
	return nil, refusal
}

// claim sets aside so many bytes of the disk as the snapshot's room, which is nil if there are too few.
func (in *incomingSnapshot) claim(bytes int64) {
	switch disk, g := in.host.disk, in.group; {
	case in.hasLog:
		in.room = disk.ClaimForOrphan(bytes)
	case g == nil:
		in.room = disk.Claim(bytes, nil)
	default:
		in.room = disk.Claim(bytes, &diskspace.Replaced{Bytes: g.applier.packedSize(), IsNeededVoter: g.isNeededVoter()})
	}
}

// Cancel implements snapshot.Reservation.
func (in *incomingSnapshot) Cancel() {
	in.room.Release()
	in.host.disk.Vacancy.Renew(in.desc.ID, in.host.cfg.Runtime.Now())
	in.host.ranges.cancel(in)
}

// Room implements snapshot.Reservation.
func (in *incomingSnapshot) Room() *room.Claim { return in.room }

// HasApplied implements snapshot.Reservation.
func (in *incomingSnapshot) HasApplied(index uint64) bool {
	return in.group != nil && in.group.canReplayFrom(index)
}

// Install implements snapshot.Reservation.
//
// The order is always state, flush, log. After a crash between any two, the
// replica finds a log that does not lead on from its state, and resets it.
func (in *incomingSnapshot) Install(st *statedb.Staging, done func(snapshot.Outcome)) {
	h := in.host
	finish := func(outcome snapshot.Outcome) {
		in.Cancel()
		if outcome == snapshot.Installed {
			h.disk.Vacancy.End(in.desc.ID)
			h.cfg.Observer.Event(observe.SnapshotInstalled, in.desc.ID)
		}
		done(outcome)
	}
	if g := in.group; g != nil {
		g.post(func() { g.replaceState(st, finish) })
		return
	}
	h.pools.install.Submit(sched.Func(func() {
		m, err := h.ingest(st)
		if h.failed(err) {
			return
		}
		h.flusher.Shortly(func() {
			in.startGroup(m, false)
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

func (in *incomingSnapshot) startGroup(m *apply.Machine, fresh bool) {
	in.host.register(m, in.self.Replica, in.host.cfg.Store.RecoveryOfNew(in.self), nil).start(true, fresh)
}

// replaceState runs in the group's step.
func (g *group) replaceState(st *statedb.Staging, finish func(snapshot.Outcome)) {
	h, a := g.host, &g.applier
	passesNoMerge := g.phase == stranded && st.Meta.Range.Epoch <= g.desc.Load().Epoch
	if !g.isAtRest() || passesNoMerge {
		finish(snapshot.Failed)
		return
	}
	var applied, dispatched, committed uint64 // a stranded group's log takes it nowhere
	if g.phase == running {
		g.replica.NoteCommitted(st.Meta.Applied)
		applied, dispatched, committed = g.replica.Backlog()
	}
	if st.Meta.Applied.Index <= committed {
		if done := func() { finish(snapshot.Installed) }; !g.takeShortcut(st, done) {
			done() // the log takes us as far
		}
		return
	}
	if max(applied, a.applied.Load()) < dispatched {
		h.cfg.Observer.Event(observe.SnapshotOverApplies, g.id)
	}
	if d := g.desc.Load(); st.Meta.Range.End == d.End && st.Meta.Range.MergedAt == d.MergedAt { // it skips no split
		g.stop((*replica.Replica).Stop)
	} else {
		g.stop(func(r *replica.Replica) { r.Retire(st.Meta.Child) })
	}
	g.enter(replacing)
	a.do(func() (err error) {
		if a.machine == nil {
			return nil
		}
		if err := a.subsume(st); err != nil {
			return err
		}
		old := a.machine.Meta().Range
		a.machine.Close()
		if !st.Meta.Range.Covers(old.Span) {
			h.cfg.Observer.Event(observe.SnapshotNarrowed, g.id)
		}
		a.machine, err = h.ingest(st)
		if err == nil {
			g.restart(func() { finish(snapshot.Installed) })
		}
		return err
	})
}

// restart starts a stopped group again, once the state that its applier has just written is durable.
func (g *group) restart(done func()) {
	g.host.flusher.Soon(func() {
		g.applier.do(func() error {
			if g.applier.machine != nil {
				g.applier.occupy(g.applier.machine.Meta().Range)
				g.start(true, false)
				done()
			}
			return nil
		})
	})
}

// Bootstrap creates this node's replica of one of a cluster's first ranges, and returns
// once that is durable. It does nothing if the replica has ever existed.
// A member that never calls it is sent a snapshot instead.
func (h *Host) Bootstrap(d *keyspace.Descriptor, format formats.Version) error {
	self, _ := d.On(h.self.Node)
	reservation, _ := (*snapshotReceiver)(h).Reserve(d, self.Replica, snapshot.Size{})
	if reservation == nil {
		return nil
	}
	defer reservation.Cancel()
	in := reservation.(*incomingSnapshot)
	if in.group != nil {
		return nil
	}
	empty := statedb.Meta{Range: d, Applied: statedb.InitialApplied, Format: format, RowOffsetKnown: !d.IsDirectory()}
	m, err := h.ingest(h.cfg.Store.State.Stage(empty))
	if err := errors.Join(err, h.cfg.Store.State.Flush()); err != nil {
		return err
	}
	in.startGroup(m, self == d.Members[0])
	return nil
}
