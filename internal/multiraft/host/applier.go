package host

import (
	"cmp"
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
	group  *group
	serial *sched.Serial

	mu   sync.Mutex
	jobs []job

	// These belong to the worker.
	machine   *apply.Machine // nil once erased, or after a failure
	carts     cartDuty
	spare     []job
	read      []readindex.Read
	overdue   []job  // reads that wait for an entry to expire a hold, or to reach the end of a sweep
	rereadSet bool   // an alarm will try those again
	saveSet   bool   // an alarm will save the machine
	announced uint64 // the saved index that the flusher knows of

	// Any goroutine may read these.
	applied      atomic.Uint64
	child        atomic.Uint64 // see statedb.Meta
	bytes, holds atomic.Int64
	unsaved      atomic.Int64 // bytes
	shared       atomic.Pointer[apply.Shared]
	estimated    atomic.Bool
	agenda       atomic.Pointer[dedup.Agenda]
	// untrimmedFrom is the earliest logical time that the history may have, or zero if it has nothing.
	untrimmedFrom atomic.Int64
}

// job is committed entries, a read that the cache could not answer, or a task.
type job struct {
	work  *replica.Work
	read  readindex.Read
	began time.Duration // of the read
	task  func() error
}

func (a *applier) queueRead(read readindex.Read) {
	a.queue(job{read: read, began: a.group.host.cfg.Runtime.Now()})
}

// take queues committed entries.
func (a *applier) take(w *replica.Work) {
	a.group.host.memory.applyBacklog.Add(w.Weight)
	a.queue(job{work: w})
}

// leaderChanged is told that the group has published another term or another leader.
func (a *applier) leaderChanged() {}

func (a *applier) queue(j job) {
	a.mu.Lock()
	a.jobs = append(a.jobs, j)
	a.mu.Unlock()
	a.serial.Wake()
}

// Submit implements sched.Pool.
func (a *applier) Submit(run sched.Task) {
	if h := a.group.host; a.lowPriority() {
		h.pools.applyLowPriority.Submit(run)
	} else {
		h.pools.apply.Submit(run)
	}
}

// lowPriority reports whether the replica's work should yield to the leaders'. Nobody is
// waiting for a follower, unless it has only just transferred its leadership and still has callers.
// But it must not fall so far behind that it would be slow to take over.
func (a *applier) lowPriority() bool {
	const farBytes = 4 << 20
	return a.group.follows() && a.group.share.Idle() && a.group.host.memory.applyBacklog.Load() <= farBytes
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

func (a *applier) run() {
	a.mu.Lock()
	jobs := a.jobs
	a.jobs = a.spare
	a.mu.Unlock()

	h := a.group.host
	for _, j := range jobs {
		var err error
		switch {
		case j.work != nil:
			err = a.work(j.work)
		case j.task != nil:
			err = j.task()
		default:
			err = a.answer(j)
		}
		if err == nil && a.machine != nil {
			err = a.tidy()
		}
		if h.failed(err) {
			a.machine = nil // its memory may be half changed
		}
	}
	h.readIndex.Confirm(a.read)
	a.read, a.spare = emptied(a.read), emptied(jobs)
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

// work applies committed entries, if there is still a machine to apply them to.
func (a *applier) work(w *replica.Work) (err error) {
	h, entries := a.group.host, w.Entries
	defer h.memory.applyBacklog.Add(-w.Weight)
	h.cfg.Observer.Event(observe.ApplyStarting, a.group.id)
	if w.Fetch != nil {
		entries, err = w.Fetch.Load()
	}
	if err != nil || a.machine == nil {
		return err
	}
	if h.janitor.cold.Load() && !w.Leading { // a leader has done so as the writes came in
		a.machine.Prefetch(entries)
	}
	return a.apply(w, entries)
}

func (a *applier) apply(w *replica.Work, entries []*pb.Entry) error {
	g, h, proposals := a.group, a.group.host, w.Proposals
	a.beginCartWork(w, entries)
	for _, e := range entries {
		var calls []*command.Call
		if len(proposals) > 0 && proposals[0].Index == e.GetIndex() {
			calls, proposals = proposals[0].Calls, proposals[1:]
		}
		effect, err := a.machine.Apply(e, calls)
		if err != nil {
			return err
		}
		if effect != (apply.Effect{}) {
			a.carryOut(w, e, effect)
		}
		g.finish(calls)
		a.updateDriver()
		if calls != nil && replica.Sampled(e.GetIndex()) {
			h.cfg.Observer.Took(observe.Apply, h.cfg.Runtime.Now()-w.Committed)
		}
	}
	a.machine.Backdate(w.RunsFrom)
	a.endCartWork()
	w.Due, w.Proposals = a.machine.Due(), nil
	a.showProgress()
	g.applied(w)
	return a.reread()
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
		g.desc.Store(effect.Range)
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

// tidy saves the machine if it has gathered enough, sets an alarm if it has gathered
// anything, and has the next flush report what has been saved.
func (a *applier) tidy() error {
	g, h, m := a.group, a.group.host, a.machine
	if int64(m.UnsavedBytes()) >= h.memory.saveBytes.Load() {
		if err := m.Save(); err != nil {
			return err
		}
	}
	a.unsaved.Store(int64(m.UnsavedBytes()))
	if !m.Idle() && !a.saveSet {
		a.saveSet = true
		at := h.cfg.Runtime.Now() + sched.Jitter(h.cfg.Runtime, h.cfg.SavePeriod/2)
		h.wheel.At(at, sched.Func(func() { a.do(a.save) }))
	}
	if saved := m.Saved(); saved > a.announced {
		a.announced = saved
		h.flusher.eventually(func() { g.durable.Store(saved) })
		h.compactor.wake()
	}
	return nil
}

func (a *applier) save() error {
	a.saveSet = false
	if a.machine == nil {
		return nil
	}
	a.machine.Release()
	return a.machine.Save()
}
