package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// Status describes a replica and its state.
type Status struct {
	replica.Status

	Bytes      int64 // of rows, holds, carts and ids
	SplitBytes int64 // of rows, live holds and carts
	Estimated  bool  // both are guesses, after a split, until Measure
	DiskBytes  int64 // about what a snapshot of it takes on disk, with its history
	Holds      int
	Format     formats.Version
	Ticks      ticks.Reading // the latest that its state has had
	// AwaitingSave counts the committed entries that a follower is leaving to its leader's next save.
	AwaitingSave int64
	// UnappliedBytes is the size of the committed entries that have yet to be applied here.
	UnappliedBytes int
	// StaysFrozen says that the range is led here, and has been frozen for longer than a merge or its abort takes.
	StaysFrozen bool
	// Dismissed says that the replica has left its range, and is kept until its keys are seen to be served elsewhere.
	Dismissed bool
	// Damaged says that part of its state cannot be read, which is why it is dismissed.
	Damaged bool

	Reads, Writes uint64 // commands served here since the process started
	Loads         uint64 // those of them that belong to imports
	CartWrites    uint64 // those of the Writes that belong to carts and adjustments
	// Effort is the time that workers have spent applying its entries since then. One worker cannot do more than a
	// second of that a second.
	Effort time.Duration
}

// Replicas describes every local replica, in order of range id.
func (h *Host) Replicas() []Status {
	groups := h.ranges.all()
	all := make([]Status, len(groups))
	for i, g := range groups {
		all[i] = g.status()
	}
	return all
}

// EachReplica is Replicas as an iterator, which keeps no list of them.
func (h *Host) EachReplica(yield func(Status) bool) {
	for _, g := range h.ranges.all() {
		if !yield(g.status()) {
			return
		}
	}
}

// Replica describes one local replica.
func (h *Host) Replica(id keyspace.RangeID) (Status, bool) {
	if g := h.ranges.group(id); g != nil {
		return g.status(), true
	}
	return Status{}, false
}

func (g *group) status() Status {
	a := &g.applier
	s := Status{
		Bytes: a.size(), SplitBytes: a.splitSize(), Estimated: a.estimated.Load(), Holds: int(a.holds.Load()),
		Reads: g.traffic.reads.Load(), Writes: g.traffic.writes.Load(),
		Loads: g.traffic.loads.Load(), CartWrites: g.traffic.cartWrites.Load(),
		Effort:       a.effort.total(g.host.cfg.Runtime.Now()),
		DiskBytes:    a.packedSize() + a.historySize(),
		AwaitingSave: a.awaitingSave.Load(), StaysFrozen: g.parking.overdue.Load(), Format: g.Format(),
	}
	if reading := a.ticks.Load(); reading != nil {
		s.Ticks = *reading
	}
	g.stepping.Lock()
	defer g.stepping.Unlock()
	if g.replica == nil {
		s.Range, s.Replica, s.Damaged = g.desc.Load(), g.self, g.departure.damaged
		if g.phase == dismissed { // larch recover may choose among such replicas, and must count none as a voter
			s.Last, s.LastTerm, s.Amnesiac, s.Dismissed = g.log.Last().Index, g.log.Last().Term, true, true
		}
		return s
	}
	// The step half hears of progress only when it has other reasons to run.
	s.Status = g.replica.Status()
	s.Applied = max(s.Applied, min(a.applied.Load(), s.Committed))
	s.Durable = max(s.Durable, min(g.durable.Load(), s.Applied))
	s.UnappliedBytes = g.log.BytesAfter(s.Applied) - g.log.BytesAfter(s.Committed)
	return s
}

// Stats describes a Host.
type Stats struct {
	health.State
	// With either of these, followers are dropping entries, for their leaders to send again.
	ApplyBehind, LogBehind bool
	CompactionBehind       bool // the store is behind with compacting
	// Overdue is Stalled, and also holds while a sync takes as long on a disk that is no slower than the neighbours'.
	Overdue bool
	// DiskShort says that the disk has no room for what is only good to have.
	DiskShort bool
	// CatchingUp says that a voter here is being sent a snapshot.
	CatchingUp bool
	// FollowersCompete says that idle processors no longer suffice to apply what the node's followers are sent.
	FollowersCompete bool

	// Calls are under way. New ones are refused if too many are while tasks wait for longer than they should.
	Calls      int64
	QueueDelay time.Duration
	Shedding   bool // some have been refused for that in the last second

	Replicas, Leaders        int
	LogBytes, StateBytes     int64
	DiskFreeBytes, DiskBytes int64
	ApplyBacklogBytes        int64
	JournalBytes             int64  // of the runs that wait in memory for a compaction
	SnapshotsIn              int    // being received now
	Reads, Writes            uint64 // commands served since the process started

	Applied   uint64 // writes, by leaders and followers
	Lookups   uint64 // searches of saved runs
	PageReads uint64 // that those made of files
	DiskReads uint64

	BufferPoolBytes int64
}

// Stats describes the host as a whole. It is cheap.
func (h *Host) Stats() Stats {
	disk := h.disk.Space()
	behind, full := h.backlogged()
	diskReads, _ := h.cfg.Store.State.DiskReads()
	own := h.Health()
	return Stats{
		State: own, Overdue: own.Stalled || h.stalls.SyncOverdue(),
		ApplyBehind:      behind || full || h.janitor.backlogPinsLog.Load(),
		LogBehind:        h.janitor.logOverBudget.Load() || h.logBacklogged(),
		CatchingUp:       h.ranges.isReceivingForVoter(),
		FollowersCompete: h.isFarBehind(),
		CompactionBehind: h.cfg.Store.State.CompactionBehind(),
		Calls:            h.underWay(), QueueDelay: h.admission.Delay(), Shedding: h.admission.Shedding(),
		Replicas: h.ranges.size(), Leaders: int(h.leaderships.count.Load()),
		LogBytes: h.cfg.Store.Log.Bytes(), StateBytes: h.cfg.Store.State.Bytes(),
		DiskFreeBytes: disk.Free, DiskBytes: disk.Total, DiskShort: disk.RoomFor(datadir.Keeping) < 0,
		ApplyBacklogBytes: h.memory.applyBacklog.Load(), SnapshotsIn: h.snapshots.Receiving(),
		Reads: h.counts.reads.Load(), Writes: h.counts.writes.Load(),
		Applied: h.env.Requests.Load(), Lookups: h.cfg.Store.State.Lookups(), DiskReads: diskReads,
		PageReads: h.cfg.Store.State.PageReads(), BufferPoolBytes: h.cfg.Store.State.BufferPoolBytes(),
		JournalBytes: h.cfg.Store.State.JournalBytes(),
	}
}

// Refused counts the requests that were turned away as Unavailable, Overloaded or DiskFull.
func (h *Host) Refused(why command.Status) uint64 { return h.admission.Refused(why) }

// Refusals counts the writes that the ranges led here have answered with a refusal, but for those of carts that waited.
func (h *Host) Refusals() *command.Refusals { return &h.counts.refusals }
