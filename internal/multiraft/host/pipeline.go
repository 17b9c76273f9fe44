package host

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// A key cannot be split, so its rate is what one apply worker can do. This file leaves that worker only the executing,
// whenever a leader has committed Tuning.PipelineCommands or more together. Other workers do the rest, side by side:
//
//	scout: look up rows and ids ─▶ execute, in order ─┬▶ answer
//	                                                  └▶ pack, store and merge the save
//
// The applier's queue still orders everything. A job waits there until its scout has finished, and so do those behind it.

// scout makes the look-ups of one Work, while earlier ones are being executed.
type scout struct {
	applier   *applier
	work      *replica.Work
	lookahead apply.Lookahead
	finished  bool // guarded by the applier's lock
}

var spareScouts = sync.Pool{New: func() any { return new(scout) }}

// newScout returns nil if the Work has too few commands to be worth the hand-overs.
func (a *applier) newScout(w *replica.Work) *scout {
	if !w.OnlyWrites || !hasCommands(w, a.group.host.cfg.PipelineCommands) {
		return nil
	}
	s := spareScouts.Get().(*scout)
	s.applier, s.work = a, w
	return s
}

// hasCommands reports whether callers wait for so many in a Work. Of most Works it reads only the weight.
func hasCommands(w *replica.Work, wanted int) bool {
	const leastCommandBytes = 16
	if w.Weight < int64(wanted)*leastCommandBytes {
		return false
	}
	for i := range w.Proposals {
		for _, call := range w.Proposals[i].Calls {
			if wanted -= len(call.Commands); wanted <= 0 {
				return true
			}
		}
	}
	return false
}

// Run implements sched.Task.
func (s *scout) Run() {
	a := s.applier
	if shared := a.shared.Load(); shared != nil {
		rt := a.group.host.cfg.Runtime
		began := rt.Now()
		s.lookahead.Scout(shared, s.eachEntry)
		a.effort.add(rt.Now() - began)
	}
	a.group.host.cfg.Observer.Event(observe.Scouted, a.group.id)
	a.mu.Lock()
	s.finished = true
	a.scheduleAndUnlock()
}

func (s *scout) eachEntry(yield func([]*command.Call) bool) {
	for _, proposal := range s.work.Proposals {
		if !yield(proposal.Calls) {
			return
		}
	}
}

// isReady reports whether a job may be run once those before it have been. It needs the applier's lock.
func (j *job) isReady() bool { return j.scout == nil || j.scout.finished }

// workScouted is applier.work for a Work whose scout has finished.
func (a *applier) workScouted(s *scout) error {
	worker := a.worker
	worker.scouted = a.machine != nil && s.lookahead.Adopt(a.machine)
	err := a.work(s.work)
	s.lookahead.Reset()
	worker.scouted, s.applier, s.work, s.finished = false, nil, nil, false
	spareScouts.Put(s)

	worker.answers.flushOn(a.group.host.pools.apply)
	if err != nil || !a.isFull() {
		return err
	}
	return a.saveInBackground()
}

// saveInBackground has another worker write the machine's save. Sealed memtables have no share of the node's memory, so
// it does nothing if as many saves are under way as there are cores.
func (a *applier) saveInBackground() error {
	h := a.group.host
	if h.memory.backgroundSaves.Load() >= int64(h.cfg.Cores) {
		return nil
	}
	save, err := a.machine.BeginSave()
	if err != nil {
		return err
	}
	a.shipping.weight = 0
	h.memory.backgroundSaves.Add(1)
	sched.SubmitLong(h.pools.save, sched.Func(func() {
		h.cfg.Observer.Event(observe.SaveSealed, a.group.id)
		save.Write()
		h.memory.backgroundSaves.Add(-1)
		a.queue(job{alarm: saveWritten})
	}))
	return nil
}
