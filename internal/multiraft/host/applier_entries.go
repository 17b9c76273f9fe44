package host

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// work applies committed entries, or holds them for the leader's save, if there is still a machine to apply them to.
func (a *applier) work(w *replica.Work) error {
	g, h := a.group, a.group.host
	defer h.memory.applyBacklog.Add(-w.Weight)
	h.cfg.Observer.Event(observe.ApplyStarting, g.id)
	if !w.Leading {
		defer a.comparer.reviewLoad()
	}
	if a.comparer.mayHold(w) {
		a.comparer.hold(w)
		return a.comparer.advanceHeld()
	}
	entries, err := w.Load()
	if err != nil || a.machine == nil {
		return err
	}
	if err := a.comparer.applyHeld(); err != nil {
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
	for _, e := range entries {
		if frozen := a.machine.Needs(e); frozen != nil {
			return a.fetchNeighbour(w, *proposals, frozen)
		}
		var ours replica.Proposal
		if next := *proposals; len(next) > 0 && next[0].Index == e.GetIndex() {
			ours, *proposals = next[0], next[1:]
		}
		effect, err := a.machine.Apply(e, ours.Calls)
		if err != nil {
			return err
		}
		if effect != (apply.Effect{}) {
			a.carryOut(w, e, effect)
		}
		if len(ours.Calls) > 0 {
			a.reportTimes(w, &ours)
		}
		a.worker.answers.add(a.group, ours.Calls)
		a.updateDriver()
		if err := a.saveIfOverfull(); err != nil {
			return err
		}
		if isAdmittedHere := len(ours.Calls) > 0 || a.worker.inBatch; !isAdmittedHere {
			a.assistIfStalled()
		}
	}
	return nil
}

// assistIfStalled bounds the journal under entries that this node could not refuse. A replica that has been away takes
// thousands at once, and each that ends a long cart adds hundreds of times its own size.
func (a *applier) assistIfStalled() {
	if h := a.group.host; h.cfg.Store.State.WriteStalled(0) && !h.disk.IsFull() {
		h.compactor.Assist(sched.YieldSparingly(h.cfg.Runtime))
	}
}

// saveIfOverfull bounds a machine's memtables between any two entries. A Work is bounded by its bytes in the log, which
// say nothing of its effects: an entry of a few bytes can commit a long cart, or take a step of a skip.
// Ordinary Works stay below the bound, and are saved once they have been answered.
func (a *applier) saveIfOverfull() error {
	const leastBytes = 1 << 20
	unsaved := int64(a.machine.UnsavedBytes())
	if unsaved < leastBytes || unsaved < overfullSaves*a.group.host.memory.saveBytes.Load() {
		return nil
	}
	return a.machine.Save()
}

// reportTimes tells the observer how long an entry that has just been applied took, if it is sampled or was slow.
func (a *applier) reportTimes(w *replica.Work, p *replica.Proposal) {
	cfg := &a.group.host.cfg
	times := observe.SlowEntry{
		Range: a.group.id, Writes: len(p.Calls),
		Queue: p.Proposed - p.Calls[0].AdmittedAt, Replicate: w.Committed - p.Proposed, Apply: cfg.Runtime.Now() - w.Committed,
	}
	if replica.Sampled(p.Index) {
		cfg.Observer.Took(observe.Apply, times.Apply)
	}
	if times.Total() >= observe.SlowAfter {
		cfg.Observer.SlowEntry(times)
		for _, c := range p.Calls {
			c.Spent.Queue = command.MillisOf(p.Proposed - c.AdmittedAt)
			c.Spent.Replicate, c.Spent.Apply = command.MillisOf(times.Replicate), command.MillisOf(times.Apply)
		}
	}
}

// handBack returns a Work whose entries have all been applied. The replica may use its memory again at once.
func (a *applier) handBack(w *replica.Work) {
	a.machine.Backdate(w.RunsFrom)
	a.endCartWork()
	w.Due, w.Proposals = a.machine.Due(), nil
	a.group.applied(w)
}

// carryOut does what an admin command requires outside the machine, such as starting the child of a split.
func (a *applier) carryOut(w *replica.Work, e *pb.Entry, effect apply.Effect) {
	g := a.group
	switch {
	case effect.Refused:
		w.Refused = append(w.Refused, e.GetIndex())
	case effect.View != nil:
		g.verifier.checksum(effect.View, effect.Asker, entry.IsAwaited(e))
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

// isFull reports whether the machine has gathered enough to be saved.
func (a *applier) isFull() bool {
	h := a.group.host
	if a.machine == nil {
		return false
	}
	limit := h.memory.saveBytes.Load()
	if a.machine.AwaitsSave() { // which the next save would have to wait for
		limit *= overfullSaves
	}
	return int64(a.machine.UnsavedBytes()) >= limit || 2*a.shipping.weight >= h.cfg.ApplyBytes
}

// tidy sets an alarm if the machine has gathered anything, and has the next flush report what has been saved.
func (a *applier) tidy() {
	g, h, m := a.group, a.group.host, a.machine
	a.unsaved.Store(int64(m.UnsavedBytes()) + a.comparer.heldWeight)
	if saved := m.Saved(); saved > a.announced {
		a.announced = saved
		h.flusher.Eventually(func() { g.durable.Store(saved) })
		h.compactor.Wake()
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
