package host

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/stall"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	janitorPeriod = 500 * time.Millisecond
	watchPeriod   = 5 * time.Second
)

// janitor is the node's housekeeping: it watches the disk, and keeps the log within its budget.
type janitor struct {
	host *Host

	logOverBudget  atomic.Bool // the log is far beyond its budget
	backlogPinsLog atomic.Bool // see isPinnedByBacklog
	resting        atomic.Bool // the node is idle, and the last pass left its replicas alone

	// These belong to the pass.
	flushedAt   time.Duration
	flushedHead uint32
	vacatedAt   uint64 // the count of flushes
	watchedAt   time.Duration
	commands    uint64
	lull        sched.Lull
	shortcuts   shortcuts
	activity    activity // at the last pass
	syncs       uint64   // likewise
}

// activity changes whenever a node's replicas have done enough to need looking after.
type activity struct {
	commands          uint64
	replicas          int
	leaders, stateMiB int64
	head              uint32 // of the log
}

func (j *janitor) start(h *Host) {
	rt := h.cfg.Runtime
	j.host, j.flushedAt, j.flushedHead, j.watchedAt = h, rt.Now(), h.cfg.Store.Log.Head(), rt.Now()
	j.shortcuts.host = h
	pass := sched.NewSerial(rt.Pool("janitor", 1), j.pass)
	pass.Wake()
	sched.Every(rt, stall.Period, h.health.look)
	sched.Every(rt, janitorPeriod, func() {
		// These must not wait behind a pass that is itself waiting for the disk.
		j.watchNeighbours()
		h.nearVouchers.review(h)
		h.early.age()
		h.ahead.age(rt.Now())
		if !j.resting.Load() {
			h.leaderships.warmer.Wake()
		}
		pass.Wake()
	})
}

func (j *janitor) watchNeighbours() {
	h := j.host
	if now := h.cfg.Runtime.Now(); now >= j.watchedAt+watchPeriod {
		j.watchedAt = now
		h.collectAbsorbed()
		for _, node := range h.ranges.nodes() {
			if node != h.self.Node {
				h.cfg.Liveness.Watch(node)
			}
		}
	}
}

func (j *janitor) pass() {
	budget := j.host.disk.Check()
	resting := j.mayRest()
	j.resting.Store(resting)
	if !resting {
		j.host.history.Review(j.host.cfg.Clock.Now(), j.host.reviewHistories)
	}
	j.reviewDeferredFlush()
	j.host.shareMemory()
	for _, d := range j.host.ranges.takePostponed() {
		j.host.Learn(d)
	}
	j.host.excuses.removeMembers()
	j.shortcuts.review()
	if resting {
		return
	}
	j.host.compactor.Pass()
	j.keepLogWithin(budget)
}

// keepLogWithin asks for the flushes and trims that free the log's old segments, given how many bytes it may take.
func (j *janitor) keepLogWithin(budget int64) {
	h, log := j.host, j.host.cfg.Store.Log
	now, head := h.cfg.Runtime.Now(), log.Head()
	overBudget, hasManySlots := log.Bytes() > budget, j.keepSlotsWithinShare()
	j.logOverBudget.Store(log.Bytes() > h.disk.Loan.LogLimit(h.cfg.LogBytes)+h.cfg.LogBytes)
	if j.backlogPinsLog.Store(j.isPinnedByBacklog(head)); j.backlogPinsLog.Load() {
		h.askForRespites()
	}

	// Segments are freed some at a time: every idle range that is in the way must be rewritten.
	stride := max(2, log.Segments(budget/16))
	fillsDisk := h.disk.WasFull() && head > log.Tail()+1 // writes may be refused for want of these segments
	routine := now >= j.flushedAt+h.cfg.FlushPeriod || head >= j.flushedHead+stride
	hastened := (overBudget || hasManySlots) && now >= j.flushedAt+h.cfg.SavePeriod/2
	if fillsDisk || routine || hastened {
		j.flushedAt, j.flushedHead = now, head
		h.flusher.Wake()
	}
	if head > log.Tail() {
		j.release(head)
	}
	if flushes := h.flusher.Flushes(); overBudget && head > log.Tail() {
		j.vacate(head-min(head, log.Segments(budget*3/4)), replica.KeepForLive)
		if utmost := max(budget, h.disk.UtmostLogBytes()); log.Bytes() > utmost {
			j.vacate(head-min(head, log.Segments(utmost*3/4)), replica.KeepForNone)
		}
	} else if flushes != j.vacatedAt && head >= log.Tail()+stride {
		j.vacatedAt = flushes
		j.vacate(head, replica.KeepForAll)
	}
}

// keepSlotsWithinShare bounds the memory in which the log indexes its entries, and reports whether that is beyond its
// share. The log's budget on disk does not: small entries that are kept for an absent follower take a third as much
// memory as disk. As on disk, the entries go first that no live follower needs, and at twice the share the rest.
// Only the ranges that have more than their part are trimmed, so that a follower can replay its quiet ones.
func (j *janitor) keepSlotsWithinShare() (isBeyond bool) {
	h := j.host
	groups, bytes := h.ranges.all(), int64(0)
	for _, g := range groups {
		bytes += g.log.SlotBytes()
	}
	share, keep := h.cfg.MemoryBytes/slotsShare, replica.KeepForLive
	if bytes <= share {
		return false
	} else if bytes > 2*share {
		keep = replica.KeepForNone
	}
	for _, g := range groups {
		if g.log.SlotBytes() > share/2/int64(len(groups)) {
			g.do(func(r *replica.Replica) { r.ShrinkLog(keep) })
		}
	}
	return true
}

// isPinnedByBacklog reports whether entries that have yet to be applied keep the log half as large again as its budget.
//
// A log that is over its budget is trimmed, for every range that the node follows, as far as the state is durable. So
// no follower that keeps up needs so old a segment. A diskspace.LogLoan is for what leaders keep, and makes no difference here.
func (j *janitor) isPinnedByBacklog(head uint32) bool {
	h, log := j.host, j.host.cfg.Store.Log
	overdue := head - min(head, log.Segments(h.cfg.LogBytes*3/2))
	pins := func(g *group) bool { return g.hasBacklog.Load() && g.follows() && g.log.Pin() < overdue }
	return log.Tail() < overdue && slices.ContainsFunc(h.ranges.all(), pins)
}

// mayRest reports whether this pass may leave out the chores that visit every replica.
func (j *janitor) mayRest() bool {
	const routineSyncs = 4 // between two passes, for checksums and pegs
	h, before, syncsBefore := j.host, j.activity, j.syncs
	j.syncs, j.activity = h.cfg.Store.Syncs(), activity{
		commands: h.counts.commands(), replicas: h.ranges.size(), leaders: h.leaderships.count.Load(),
		stateMiB: h.cfg.Store.State.Bytes() >> 20, head: h.cfg.Store.Log.Head(),
	}
	active := j.activity != before || j.syncs > syncsBefore+routineSyncs || h.disk.Tight()
	return !j.lull.Due(h.cfg.Runtime.Now(), active, j.activity.replicas)
}

func (j *janitor) reviewDeferredFlush() {
	h := j.host
	commands := h.counts.commands()
	h.flusher.ReviewDeferred(commands >= j.commands+h.cfg.DeferFlushCommands)
	j.commands = commands
}

// release frees the segments that nothing pins. A range made after head was read pins a later one.
func (j *janitor) release(head uint32) {
	log := j.host.cfg.Store.Log
	tail := log.Tail()
	if oldest := j.host.ranges.oldestPin(tail, head); oldest > tail {
		log.Release(oldest)
	}
}

// vacate asks every range to leave the segments before a number. Each trims
// for itself, so neither an idle range nor an absent leader can pin the log.
func (j *janitor) vacate(before uint32, keep replica.Keep) {
	h := j.host
	for _, g := range h.ranges.all() {
		if g.log.Pin() < before {
			g.post(func() { g.vacate(before, keep) })
		}
	}
	h.failed(j.carryOrphans(before))
}

// carryOrphans does the same for the logs that no group owns.
func (j *janitor) carryOrphans(before uint32) error {
	h := j.host
	for _, id := range h.ranges.orphanIDs() {
		var fetch *raftlog.Fetch
		h.ranges.withOrphan(id, func(log *raftlog.Range) {
			if log.Pin() < before {
				fetch = log.FetchAll()
			}
		})
		if fetch == nil {
			continue
		}
		whole, err := fetch.Load() // unlocked: every call and message needs the registry's lock
		if err != nil {
			return err
		}
		h.ranges.withOrphan(id, func(log *raftlog.Range) { log.Carry(whole) })
	}
	return nil
}
