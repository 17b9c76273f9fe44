package multiraft

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/apply"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/confirm"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/replica"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/state"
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
	spare     []job
	planned   []*pb.Entry // of the first job, while their plan is fetched
	read      []confirm.Read
	foldSet   bool   // an alarm is set to consider a fold again
	saveSet   bool   // an alarm will save the machine
	announced uint64 // the saved index that the flusher knows of
	footprint footprint

	// Any goroutine may read these.
	applied      atomic.Uint64
	child        atomic.Uint64 // see state.Meta
	bytes, holds atomic.Int64
	resident     atomic.Int64 // holds
	fetching     atomic.Int64 // look-ups that the first job still waits for
	estimated    atomic.Bool
}

// job is committed entries, a read that the cache could not answer, or a task.
type job struct {
	work *replica.Work
	read confirm.Read
	task func() error
}

func (a *applier) queue(j job) {
	a.mu.Lock()
	a.jobs = append(a.jobs, j)
	a.mu.Unlock()
	a.serial.Wake()
}

// Submit implements sched.Pool.
func (a *applier) Submit(run sched.Task) {
	if h := a.group.host; a.trails() {
		h.trailers.Submit(run)
	} else {
		h.appliers.Submit(run)
	}
}

// trails reports whether the replica's work should give way to the leaders'. Nobody is
// waiting for a follower, unless it has only just handed over and still has callers.
// But it must not fall so far behind that it would be slow to take over.
func (a *applier) trails() bool {
	const farBytes = 4 << 20
	h, leader := a.group.host, a.group.leaderNode()
	return leader != 0 && leader != h.self.Node && a.group.admitted.Load() == 0 && h.memory.applyBacklog.Load() <= farBytes
}

// do runs f behind all that is queued. An error stops the node.
func (a *applier) do(f func() error) { a.queue(job{task: f}) }

// view passes use the range's state once all that is queued has been applied, or nil if it has none.
func (a *applier) view(use func(*state.View)) {
	a.do(func() (err error) {
		var view *state.View
		if a.machine != nil {
			view, err = a.machine.View()
		}
		use(view)
		return err
	})
}

func (a *applier) run() {
	if a.fetching.Load() > 0 {
		return
	}
	a.mu.Lock()
	jobs := a.jobs
	a.jobs = a.spare
	a.mu.Unlock()

	h := a.group.host
	done, plan := a.runJobs(jobs)
	h.confirm.Confirm(a.read)
	if a.read = emptied(a.read); done < len(jobs) {
		a.mu.Lock()
		jobs, a.jobs = a.jobs, append(slices.Delete(jobs, 0, done), a.jobs...)
		a.mu.Unlock()
		a.fetch(plan)
	}
	a.spare = emptied(jobs)
}

// runJobs stops at the first job that needs much from the disk, and says what.
func (a *applier) runJobs(jobs []job) (done int, plan apply.Plan) {
	h := a.group.host
	for i, j := range jobs {
		var err error
		switch {
		case j.work != nil:
			if plan, err = a.work(j.work); plan.Lookups > 0 {
				return i, plan
			}
		case j.task != nil:
			err = j.task()
		default:
			err = a.answer(j.read)
		}
		if err == nil && a.machine != nil {
			err = a.tidy()
		}
		if h.failed(err) {
			a.machine = nil // its memory may be half changed
		}
		h.memory.account(&a.footprint, a.machine)
	}
	return len(jobs), plan
}

func (a *applier) answer(read confirm.Read) error {
	g, call := a.group, read.Call
	if !g.reigns(read.Reign) { // only this worker changes the state, so it can ask beforehand
		g.Reroute([]*command.Call{call})
		return nil
	}
	if call.Status = command.Elsewhere; a.machine != nil {
		if err := a.machine.Read(call); err != nil {
			return err
		}
	}
	g.discharge(call)
	if call.Status == command.Done {
		a.read = append(a.read, read)
	} else {
		g.host.reroute(g, call)
	}
	return nil
}

// work applies committed entries, unless it returns a plan that must be fetched first.
func (a *applier) work(w *replica.Work) (plan apply.Plan, err error) {
	if a.planned == nil {
		if a.planned, err = a.prepare(w); a.planned != nil {
			plan = a.machine.Plan(a.planned)
		}
		if plan.Lookups > lookupsPerTask {
			return plan, nil
		}
		// The range must wait for these few whoever makes them, and another worker would first have to be woken.
		err = cmp.Or(err, plan.Fetch(0, plan.Lookups))
	}
	if a.planned != nil && err == nil {
		err = a.apply(w, a.planned)
	}
	a.planned = nil
	a.group.host.memory.applyBacklog.Add(-w.Weight)
	return apply.Plan{}, err
}

// prepare returns w's entries, or nil if there is nothing to apply them to.
func (a *applier) prepare(w *replica.Work) (entries []*pb.Entry, err error) {
	a.group.host.cfg.Observer.Event(observe.ApplyStarting, a.group.id)
	if entries = w.Entries; w.Fetch != nil {
		entries, err = w.Fetch.Load()
	}
	if err != nil || a.machine == nil {
		return nil, err
	}
	if err := a.machine.Warm(w.Weight); err != nil {
		return nil, err
	}
	return entries, nil
}

func (a *applier) apply(w *replica.Work, entries []*pb.Entry) error {
	g, h, proposals := a.group, a.group.host, w.Proposals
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
			a.carryOut(w, e.GetIndex(), effect)
		}
		g.finish(calls)
		if calls != nil && replica.Sampled(e.GetIndex()) {
			h.cfg.Observer.Took(observe.Apply, h.cfg.Runtime.Now()-w.Committed)
		}
	}
	w.Due, w.Proposals = a.machine.Due(), nil
	a.showProgress()
	g.applied(w)
	return nil
}

func (a *applier) carryOut(w *replica.Work, index uint64, effect apply.Effect) {
	g := a.group
	switch {
	case effect.Refused:
		w.Refused = append(w.Refused, index)
	case effect.View != nil:
		g.checksum(effect.View, effect.Asker)
	case effect.Child != nil:
		child := g.host.enrol(effect.Child, g.self, w.Doubt, func() { g.occupy(effect.Range) })
		g.host.cfg.Observer.Event(observe.SplitPublished, g.id)
		child.launch(false, w.Leading)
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
	a.bytes.Store(meta.Size())
	a.estimated.Store(meta.Estimated)
	a.showHolds()
	a.group.host.cfg.Clock.Observe(meta.Now) // this is how cluster time survives a restart of every node
}

func (a *applier) showHolds() {
	live, resident := a.machine.Holds()
	a.holds.Store(int64(live))
	a.resident.Store(int64(resident))
}

// tidy saves the machine if it has gathered enough, sets an alarm if it has gathered
// anything, has the next flush report what has been saved, and sees to spilled holds.
func (a *applier) tidy() error {
	g, h, m := a.group, a.group.host, a.machine
	if int64(m.UnsavedBytes()) >= h.memory.saveBytes.Load() {
		if err := m.Save(); err != nil {
			return err
		}
	}
	if !m.Idle() && !a.saveSet {
		a.saveSet = true
		at := h.cfg.Runtime.Now() + sched.Jitter(h.cfg.Runtime, h.cfg.SavePeriod/2)
		h.wheel.At(at, sched.Func(func() { a.do(a.save) }))
	}
	if saved := m.Saved(); saved > a.announced {
		a.announced = saved
		h.flusher.eventually(func() { g.durable.Store(saved) })
	}
	if err := a.considerFold(); err != nil {
		return err
	}
	if scan := m.BeginScan(); scan != nil {
		a.scanHolds(m, scan)
	}
	a.showHolds()
	return nil
}

func (a *applier) save() error {
	if a.saveSet = false; a.machine == nil {
		return nil
	}
	a.machine.Release()
	return a.machine.Save()
}

func (a *applier) spill() error {
	if a.machine == nil {
		return nil
	}
	return a.machine.Save()
}

func (a *applier) considerFold() (err error) {
	h, m := a.group.host, a.machine
	due, scarce := m.FoldDue(), h.space.reclaiming.Load()
	if scarce {
		due, err = m.FoldPays()
	}
	switch {
	case !due:
	case (!scarce || h.space.spare() > h.space.get().Floor) && h.folding.CompareAndSwap(false, true):
		a.fold(m, "")
	case scarce && !a.foldSet: // no command may come to make it look again
		a.foldSet = true
		h.wheel.At(h.cfg.Runtime.Now()+reclaimRest, sched.Func(func() { a.do(func() error { a.foldSet = false; return nil }) }))
	}
	return err
}

// fold packs a machine's changed rows, in steps so short and so far apart that its commands hardly notice.
func (a *applier) fold(m *apply.Machine, from string) {
	const pause = 20 * time.Millisecond
	h := a.group.host
	h.cfg.Runtime.After(pause, func() {
		a.do(func() (err error) {
			next := ""
			if a.machine == m {
				next, err = m.Fold(from)
			}
			if next == "" {
				h.folding.Store(false)
			} else {
				a.fold(m, next)
			}
			return err
		})
	})
}
