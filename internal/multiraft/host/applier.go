package host

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// applier is a group's apply half. Everything that touches the range's state
// passes through its one queue, so a snapshot can never overtake an entry.
type applier struct {
	group *group

	mu   sync.Mutex
	jobs []job
	// scheduled says that the applier is with a worker, or waits for one. Whoever sets it must call schedule.
	scheduled bool
	// waitsLow says that it waits for a worker of low priority. Whoever clears it must run or submit the applier.
	waitsLow atomic.Bool

	// These belong to the worker.
	machine     *apply.Machine // nil once erased, or after a failure
	claimed     []job          // taken from the front of jobs, and yet to be run
	quickWrites int            // in the first job, while the applier is in the applyQueue
	nextWork    *replica.Work  // that job's, likewise
	firstJob    *job           // where it was queued; only for prefetching
	worker      *applyWorker   // nil between runs
	shipping    shipping
	comparer    comparer
	carts       cartDuty
	absorption  absorption
	read        []readindex.Read
	overdue     []job         // reads that wait for an entry to expire a hold, or to reach the end of a sweep
	rereadSet   bool          // an alarm will try those again
	saveAt      time.Duration // when an alarm will save the machine, or zero
	announced   uint64        // the saved index that the flusher knows of

	yieldSparingly func()        // see makeWay
	sliceEndsAt    time.Duration // likewise

	// Any goroutine may read these.
	applied      atomic.Uint64
	child        atomic.Uint64 // see statedb.Meta
	bytes, holds atomic.Int64
	unsaved      atomic.Int64 // bytes
	awaitingSave atomic.Int64 // entries that are held
	shared       atomic.Pointer[apply.Shared]
	estimated    atomic.Bool
	effort       effort
	format       rangeFormat
	agenda       atomic.Pointer[dedup.Agenda]
	ticks        atomic.Pointer[ticks.Reading] // the state's latest
	// untrimmedFrom is the earliest logical time that the history may have, or zero if it has nothing.
	untrimmedFrom atomic.Int64
	trimmed       atomic.Int64 // the logical time after which the history is complete for all keys
}

// job is one of: committed entries, a read that needs the machine, a task, a message about saves, or an alarm.
type job struct {
	work    *replica.Work
	scout   *scout // of that, or nil
	read    readindex.Read
	began   time.Duration   // of the read
	arrival command.Arrival // of a listing of carts
	task    func() error
	message *saveMessage
	alarm   alarm
}

// alarm is a job that, unlike a task, need not wait for the entries that a follower holds.
type alarm uint8

const (
	saveByAge alarm = iota + 1
	saveBySize
	saveWritten // by another worker
	lateSaveAlarm
	leaderAlarm   // the term or the leader has changed
	transferAlarm // this leader has begun a transfer
)

// quickWrites returns the number of writes in a job that is fit for the applyQueue, and otherwise zero.
// Such a job takes microseconds, since other ranges' callers wait behind it.
func (j *job) quickWrites() (writes int) {
	const maxWeight = 32 << 10
	w := j.work
	if w == nil || !w.OnlyWrites || w.Weight > maxWeight || j.scout != nil {
		return 0
	}
	for i := range w.Proposals {
		writes += len(w.Proposals[i].Calls)
	}
	if w.Leading && w.First == w.Last.Index { // it may only tell the time
		return max(writes, 1)
	}
	return writes
}

// take queues committed entries.
func (a *applier) take(w *replica.Work) {
	a.group.host.memory.applyBacklog.Add(w.Weight)
	s := a.newScout(w)
	a.queue(job{work: w, scout: s})
	if s != nil {
		sched.SubmitLong(a.group.host.pools.apply, s)
	}
}

// leaderChanged is told that the group has published another term or another leader.
func (a *applier) leaderChanged() {
	a.queue(job{alarm: leaderAlarm})
	a.promote()
}

func (a *applier) queue(j job) {
	a.mu.Lock()
	a.jobs = append(a.jobs, j)
	a.scheduleAndUnlock()
}

// scheduleAndUnlock schedules an applier that is with no worker, if its next job is ready.
func (a *applier) scheduleAndUnlock() {
	if a.scheduled || len(a.jobs) == 0 || !a.jobs[0].isReady() {
		a.mu.Unlock()
		return
	}
	next := a.jobs[0]
	a.scheduled, a.firstJob = true, &a.jobs[0]
	a.mu.Unlock()
	a.schedule(&next)
}

// schedule passes the applier to the workers that suit its next job.
func (a *applier) schedule(next *job) {
	h := a.group.host
	a.quickWrites, a.nextWork = next.quickWrites(), next.work
	switch {
	case a.quickWrites > 0 && len(a.claimed) == 0:
		h.applyQueue.add(a)
	case a.lowPriority():
		a.scheduleLowPriority()
	case next.alarm == saveByAge || next.alarm == saveBySize:
		h.pools.save.Submit(a)
	case next.scout != nil || next.alarm == saveWritten:
		sched.SubmitLong(h.pools.apply, a)
	default:
		h.pools.apply.Submit(a)
	}
}

// release ends a worker's turn with the applier. One that has more to do goes to the back of a queue.
func (a *applier) release() {
	if len(a.claimed) > 0 {
		a.schedule(&a.claimed[0])
		return
	}
	a.mu.Lock()
	a.scheduled = false
	a.scheduleAndUnlock()
}

// do runs f behind all that is queued. An error stops the node.
func (a *applier) do(f func() error) { a.queue(job{task: f}) }

// view passes use the range's state once all that is queued has been applied, or nil if it has none.
func (a *applier) view(use func(*statedb.View)) {
	a.do(func() (err error) {
		var view *statedb.View
		if a.machine != nil {
			view, err = a.machine.View()
		}
		use(view)
		return err
	})
}

// Run implements sched.Task. It runs all that is ready, on a worker that has no other range in hand.
func (a *applier) Run() {
	w := spareApplyWorkers.Get().(*applyWorker)
	defer spareApplyWorkers.Put(w)
	a.mu.Lock()
	ready := 0
	for ready < len(a.jobs) && a.jobs[ready].isReady() {
		ready++
	}
	a.claim(ready)
	a.mu.Unlock()
	rt := a.group.host.cfg.Runtime
	a.effort.beginTurn(rt.Now())
	a.runClaimed(w)
	if a.effort.endTurn(rt.Now()); !a.awaitsNeighbour() {
		a.release()
	}
}

// claimQuickJobs claims those at the front of the queue that are fit for a batch.
func (a *applier) claimQuickJobs() {
	a.mu.Lock()
	defer a.mu.Unlock()
	n := 1 // schedule has judged the first
	for n < len(a.jobs) && a.jobs[n].quickWrites() > 0 {
		n++
	}
	a.claim(n)
}

// claim moves the first n jobs from the queue to the worker. The caller holds a.mu.
func (a *applier) claim(n int) {
	a.claimed = append(a.claimed, a.jobs[:n]...)
	if a.jobs = slices.Delete(a.jobs, 0, n); len(a.jobs) == 0 {
		a.jobs = emptied(a.jobs)
	}
}

// runClaimed runs the claimed jobs. In a batch it does not save, but leaves that as a claimed job for another worker.
func (a *applier) runClaimed(w *applyWorker) {
	h := a.group.host
	a.worker = w
	for i := range a.claimed {
		err := a.runJob(&a.claimed[i])
		if !w.inBatch {
			if w.answers.flush(); err == errSuspended {
				a.suspend(i)
				return
			}
			if err == nil && a.isFull() {
				err = a.machine.Save()
			}
		}
		if h.failed(err) {
			a.machine = nil // its memory may be half changed
		}
		if a.machine != nil {
			a.tidy()
		}
	}
	if len(a.read) > 0 {
		h.readIndex.Confirm(a.read)
		a.read = emptied(a.read)
	}
	a.worker, a.nextWork, a.claimed = nil, nil, emptied(a.claimed)
	if w.inBatch && a.isFull() {
		a.claimed = append(a.claimed, job{alarm: saveBySize})
	}
}

func (a *applier) runJob(j *job) error {
	switch {
	case j.scout != nil:
		return a.workScouted(j.scout)
	case j.work != nil:
		return a.work(j.work)
	case j.message != nil:
		a.takeMessage(j.message)
		return a.comparer.advanceHeld()
	case j.alarm != 0:
		return a.ring(j.alarm)
	}
	if err := a.comparer.applyHeld(); err != nil {
		return err
	}
	if j.task != nil {
		return j.task()
	}
	return a.answer(*j)
}

// ring runs the job of an alarm.
func (a *applier) ring(which alarm) error {
	if a.machine == nil {
		return nil
	}
	switch which {
	case saveByAge:
		if a.saveAt == 0 || a.group.host.cfg.Runtime.Now() < a.saveAt { // a later alarm has replaced this one
			return nil
		}
		a.saveAt = 0
		a.machine.Release()
		return a.machine.Save()
	case saveBySize:
		return a.machine.Save()
	case saveWritten:
		return a.machine.EndWrittenSave()
	case lateSaveAlarm:
		a.comparer.noteAlarm()
	case transferAlarm:
		return a.shipping.shipNow()
	case leaderAlarm:
		a.comparer.askNewLeader()
		if err := a.shipping.shipNow(); err != nil {
			return err
		}
		a.shipping.stop()
	}
	return a.comparer.advanceHeld()
}

// showProgress copies the machine's applied index and sizes to the fields that any goroutine may read.
func (a *applier) showProgress() {
	meta := a.machine.Meta()
	a.applied.Store(meta.Applied.Index)
	a.child.Store(uint64(meta.Child))
	a.bytes.Store(meta.Bytes)
	a.estimated.Store(meta.Estimated)
	a.showFormat(meta.Format)
	a.holds.Store(int64(a.machine.Holds()))
	if agenda, shown := a.machine.Agenda(), a.agenda.Load(); shown == nil || *shown != agenda {
		a.agenda.Store(new(agenda))
	}
	a.untrimmedFrom.Store(int64(a.machine.UntrimmedFrom()))
	a.trimmed.Store(int64(a.machine.Trimmed()))
	if shown := a.ticks.Load(); shown == nil || *shown != meta.Ticks {
		a.ticks.Store(new(meta.Ticks))
	}
	a.group.host.cfg.Ticks.Hear(meta.Ticks)
	a.group.host.cfg.Clock.Observe(time.Duration(meta.Logical) * time.Microsecond) // so that it goes on after a restart
}

// size is what the range counts as for moving: its rows, holds, carts and ids.
func (a *applier) size() int64 {
	if shared := a.shared.Load(); shared != nil {
		return a.bytes.Load() + shared.IDBytes() + shared.CartBytes()
	}
	return 0
}

// splitSize is what the range counts as for splitting: its rows, live holds and carts. Settled ids do not count,
// since they follow the traffic of the last day, and a sale would leave its ranges in splinters.
func (a *applier) splitSize() int64 {
	if shared := a.shared.Load(); shared != nil {
		return a.bytes.Load() + shared.HoldBytes(a.holds.Load()) + shared.CartBytes()
	}
	return 0
}

// historySize is what the range's history adds to a snapshot, on disk.
func (a *applier) historySize() int64 {
	if shared := a.shared.Load(); shared != nil && a.untrimmedFrom.Load() != 0 {
		return shared.HistoryBytes()
	}
	return 0
}

// packedSize is what a snapshot of the range takes on disk, without its history.
func (a *applier) packedSize() int64 {
	if shared := a.shared.Load(); shared != nil {
		return shared.Packed(a.bytes.Load())
	}
	return 0
}
