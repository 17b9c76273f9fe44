package host

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/statemachine/entry"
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
	installer   installer
	carts       cartDuty
	absorption  absorption
	read        []readindex.Read
	overdue     []job         // reads that wait for an entry to expire a hold, or to reach the end of a sweep
	rereadSet   bool          // an alarm will try those again
	saveAt      time.Duration // when an alarm will save the machine, or zero
	announced   uint64        // the saved index that the flusher knows of

	yieldSparingly func() // see makeWay

	// Any goroutine may read these.
	applied      atomic.Uint64
	child        atomic.Uint64 // see statedb.Meta
	bytes, holds atomic.Int64
	unsaved      atomic.Int64 // bytes
	awaitingSave atomic.Int64 // entries that are held
	shared       atomic.Pointer[apply.Shared]
	estimated    atomic.Bool
	format       rangeFormat
	agenda       atomic.Pointer[dedup.Agenda]
	// untrimmedFrom is the earliest logical time that the history may have, or zero if it has nothing.
	untrimmedFrom atomic.Int64
}

// job is one of: committed entries, a read that needs the machine, a task, a message about saves, or an alarm.
type job struct {
	work    *replica.Work
	scout   *scout // of that, or nil
	read    readindex.Read
	began   time.Duration // of the read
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

func (a *applier) queueRead(read readindex.Read) {
	a.queue(job{read: read, began: a.group.host.cfg.Runtime.Now()})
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
	if a.runClaimed(w); !a.awaitsNeighbour() {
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

// claim needs the lock.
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
		return a.advanceHeld()
	case j.alarm != 0:
		return a.ring(j.alarm)
	}
	if err := a.applyHeld(); err != nil {
		return err
	}
	if j.task != nil {
		return j.task()
	}
	return a.answer(*j)
}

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
		a.installer.heardAllBefore, a.installer.alarmAt = a.installer.alarmAt, 0
	case transferAlarm:
		return a.shipNow()
	case leaderAlarm:
		a.askNewLeader()
		if err := a.shipNow(); err != nil {
			return err
		}
		a.stopShipping()
	}
	return a.advanceHeld()
}

func (a *applier) answer(j job) error {
	g, read, call := a.group, j.read, j.read.Call
	if !g.stillReads(read.State) { // only this worker changes the state, so it can ask beforehand
		g.Reroute([]*command.Call{call})
		return nil
	}
	call.Status = command.Redirect
	switch {
	case a.machine == nil:
	case call.Commands[0].Op.ReadsHistory():
		if a.openHistory(read, j.began) {
			return nil
		}
	default:
		if err := a.machine.Read(call, j.began); err != nil {
			return err
		}
	}
	if a.waitsForCart(call) {
		g.release(call)
		a.updateDriver()
		return nil
	}
	if call.Status == command.Unavailable {
		a.awaitExpiry(j)
		return nil
	}
	g.release(call)
	switch call.Status {
	case command.Done:
		a.read = append(a.read, read)
	case command.Forbidden:
		call.Finish(call.Status)
	default:
		g.host.reroute(g, call)
	}
	return nil
}

// awaitExpiry keeps a read until the next entries have been applied, or refuses it. A new
// copy would begin later, and on a slow range a busy key always has some hold that is overdue.
func (a *applier) awaitExpiry(j job) {
	const limit, period = 3 * time.Second, 250 * time.Millisecond
	h := a.group.host
	now := h.cfg.Runtime.Now()
	if now > j.began+limit || j.read.Call.PastDeadline(h.cfg.Runtime) {
		a.group.Refuse([]*command.Call{j.read.Call}, command.Unavailable)
		return
	}
	a.overdue = append(a.overdue, j)
	if !a.rereadSet {
		a.rereadSet = true
		h.wheel.At(now+period, sched.Func(func() {
			a.do(func() error {
				a.rereadSet = false
				return a.reread()
			})
		}))
	}
}

func (a *applier) reread() (err error) {
	jobs := a.overdue
	a.overdue = nil
	for _, j := range jobs {
		err = cmp.Or(err, a.answer(j))
	}
	return err
}

// work applies committed entries, or holds them for the leader's save, if there is still a machine to apply them to.
func (a *applier) work(w *replica.Work) error {
	g, h := a.group, a.group.host
	defer h.memory.applyBacklog.Add(-w.Weight)
	h.cfg.Observer.Event(observe.ApplyStarting, g.id)
	if !w.Leading {
		defer a.reviewLoad()
	}
	if a.mayHold(w) {
		a.hold(w)
		return a.advanceHeld()
	}
	entries, err := w.Load()
	if err != nil || a.machine == nil {
		return err
	}
	if err := a.applyHeld(); err != nil {
		return err
	}
	if entries = a.unapplied(w, entries); len(entries) == 0 {
		return nil
	}
	if err := a.execute(w, entries); err != nil {
		return err
	}
	if a.shipping.active() {
		a.shipping.weight += w.Weight
	}
	// The rest of a busy range's progress can wait for its next save, which comes within two ship periods.
	if a.shipping.active() && w.OnlyWrites {
		if a.holds.Load() == 0 { // any other count is an estimate, but zero says that there is none
			a.holds.Store(int64(a.machine.Holds()))
		}
		a.applied.Store(w.Last.Index)
	} else {
		a.showProgress()
	}
	a.handBack(w)
	return a.reread()
}

// execute runs some of a Work's entries through the machine. If the Work has proposals, they must be all of them.
func (a *applier) execute(w *replica.Work, entries []*pb.Entry) error {
	a.beginCartWork(w, entries)
	proposals, worker := w.Proposals, a.worker
	if worker.inBatch || worker.scouted {
		return a.applyEntries(w, entries, &proposals)
	}
	for len(entries) > 0 {
		n := a.lookAhead(entries, proposals, a.makeWay())
		err := a.applyEntries(w, entries[:n], &proposals)
		worker.lookahead.Reset()
		worker.answers.flush()
		if err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

// lookAhead makes the look-ups of about so many writes, and returns how many entries that covers. Those that were
// proposed here need no decoding.
func (a *applier) lookAhead(entries []*pb.Entry, proposals []replica.Proposal, writes int) (covered int) {
	w := a.worker
	for covered < min(len(entries), len(proposals)) && len(w.writes) < writes {
		p := &proposals[covered]
		if p.Index != entries[covered].GetIndex() || len(p.Calls) == 0 {
			break
		}
		w.expect(a.machine, p.Calls)
		covered++
	}
	if covered == 0 {
		return a.machine.LookAhead(&w.lookahead, entries, writes)
	}
	w.lookAhead()
	return covered
}

// applyEntries applies entries, and uses up the proposals that they are.
func (a *applier) applyEntries(w *replica.Work, entries []*pb.Entry, proposals *[]replica.Proposal) error {
	g, h := a.group, a.group.host
	for _, e := range entries {
		if frozen := a.machine.Needs(e); frozen != nil {
			return a.fetchNeighbour(w, *proposals, frozen)
		}
		var calls []*command.Call
		if next := *proposals; len(next) > 0 && next[0].Index == e.GetIndex() {
			calls, *proposals = next[0].Calls, next[1:]
		}
		effect, err := a.machine.Apply(e, calls)
		if err != nil {
			return err
		}
		if effect != (apply.Effect{}) {
			a.carryOut(w, e, effect)
		}
		a.worker.answers.add(g, calls)
		a.updateDriver()
		if calls != nil && replica.Sampled(e.GetIndex()) {
			h.cfg.Observer.Took(observe.Apply, h.cfg.Runtime.Now()-w.Committed)
		}
	}
	return nil
}

// handBack returns a Work whose entries have all been applied. The replica may use its memory again at once.
func (a *applier) handBack(w *replica.Work) {
	a.machine.Backdate(w.RunsFrom)
	a.endCartWork()
	w.Due, w.Proposals = a.machine.Due(), nil
	a.group.applied(w)
}

func (a *applier) carryOut(w *replica.Work, e *pb.Entry, effect apply.Effect) {
	g := a.group
	switch {
	case effect.Refused:
		w.Refused = append(w.Refused, e.GetIndex())
	case effect.View != nil:
		g.checksum(effect.View, effect.Asker, entry.IsAwaited(e))
	case effect.Child != nil:
		child := g.host.register(effect.Child, g.self, w.Recovery, &split{g, effect.Range})
		g.host.cfg.Observer.Event(observe.SplitPublished, g.id)
		if !child.adopted { // or its log may have later entries
			child.handover = w.Clock
		}
		child.start(false, w.Leading)
	default:
		a.occupy(effect.Range)
	}
	if effect.Range != nil {
		w.Ranges = append(w.Ranges, effect.Range)
		g.host.announce(effect.Range)
	}
}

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

// isFull reports whether the machine has gathered enough to be saved.
func (a *applier) isFull() bool {
	h := a.group.host
	if a.machine == nil {
		return false
	}
	limit := h.memory.saveBytes.Load()
	if a.machine.AwaitsSave() { // which the next save would have to wait for
		limit *= 4
	}
	return int64(a.machine.UnsavedBytes()) >= limit || 2*a.shipping.weight >= h.cfg.ApplyBytes
}

// tidy sets an alarm if the machine has gathered anything, and has the next flush report what has been saved.
func (a *applier) tidy() {
	g, h, m := a.group, a.group.host, a.machine
	a.unsaved.Store(int64(m.UnsavedBytes()) + a.installer.heldWeight)
	if saved := m.Saved(); saved > a.announced {
		a.announced = saved
		h.flusher.eventually(func() { g.durable.Store(saved) })
		h.compactor.wake()
		a.showProgress()
	}
	if a.saveAt == 0 && !m.Idle() {
		period := h.cfg.SavePeriod / 2
		if a.shipping.active() {
			period = h.cfg.shipPeriod()
		}
		a.saveIn(sched.Jitter(h.cfg.Runtime, period))
	}
}

// saveIn sets the alarm for the next save, in place of any other.
func (a *applier) saveIn(d time.Duration) {
	h := a.group.host
	a.saveAt = h.cfg.Runtime.Now() + d
	h.wheel.At(a.saveAt, sched.Func(func() { a.queue(job{alarm: saveByAge}) }))
}
