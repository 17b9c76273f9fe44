package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// This file is the operators' uses of larch recover. None of them may lose a write, so the run's checks stay as strict.

// hastySilence stands for directory.GiveUpAfter, which is longer than most faults last.
const hastySilence = time.Second

func (r *run) operator(o recovery.Options) *cluster.Operator {
	o.Silence = hastySilence
	return &cluster.Operator{Options: o, Reaches: func() []*cluster.Machine { return r.Machines }}
}

// runRecover runs the command, unless it is running already.
func (r *run) runRecover(o *cluster.Operator, then func(error)) {
	if r.recovering {
		return
	}
	r.recovering = true
	r.Recover(o, func(err error) {
		if r.Logf("larch recover ends: %v", err); err == nil && !o.OnlyExcuse && r.shop != nil {
			r.shop.NoteRecovered()
		}
		r.After(0, func() {
			r.recovering = false
			then(err)
		})
	})
}

// runImpatiently runs the command again after a failure or an interruption, as its message advises, but without giving
// the nodes time to open their folders.
func (r *run) runImpatiently(o *cluster.Operator) {
	r.runRecover(o, func(err error) {
		if err == nil || !r.Chance(0.7) {
			return
		}
		r.later(r.Spread(time.Millisecond, time.Second), func() {
			if r.injecting && r.mayRecoverHastily() {
				r.runImpatiently(o)
			}
		})
	})
}

// mayRecoverHastily reports whether every disk is sound. An excuse takes the operator's word for that, and a range that
// is founded may have just one disk for a while.
func (r *run) mayRecoverHastily() bool { return r.harmed == nil && r.unmounted == nil && !r.recovering }

// excuseHastily has a machine crash while another is cut off, and excuses whoever is then waited for. They all come
// back.
func (r *run) excuseHastily() {
	if !r.mayRecoverHastily() || r.Config.Replicas == 1 {
		return
	}
	members := r.shuffled(r.machinesOf(r.RangeOf(r.load.AnyKey())))
	away, crashed := members[:len(members)/2], members[len(members)-1]
	r.recovered = true
	r.fault(r.Isolate(away...), "%v are cut off, and are excused after %v has crashed", away, crashed)
	r.later(r.Between(0, time.Second), func() {
		crashed.LosePower()
		crashed.Start()
		o := r.operator(recovery.Options{OnlyExcuse: true})
		o.Reaches = func() []*cluster.Machine { return without(r.Machines, away) }
		o.Confirm = func(*recovery.Proposal) bool { return r.injecting }
		o.Interrupted = r.meddle
		r.later(r.Between(500*time.Millisecond, 1500*time.Millisecond), func() { r.runImpatiently(o) })
	})
}

// recoverHastily begins a new lineage for which there is no need, in the midst of other faults, and often without some
// machine. It may be refused, cancelled or left half done.
func (r *run) recoverHastily() {
	if !r.mayRecoverHastily() {
		return
	}
	absent, first := world.Pick(r.World, nil, r.victim()), r.Any()
	r.faults++
	r.recovered = true
	r.Logf("FAULT: the operator freezes %v, and recovers without %v", first, absent)
	if absent != nil {
		_ = r.crash(absent)
	}
	first.Freeze() // as an earlier run would have, which is reason enough for a lineage
	o := r.operator(recovery.Options{Restored: r.Chance(0.3)})
	o.Confirm = func(p *recovery.Proposal) bool { return r.injecting && r.losesNothing(p) && r.confirm(p) }
	o.Interrupted = r.meddle
	r.later(r.Between(300*time.Millisecond, time.Second), func() { r.runImpatiently(o) })
}

// meddle is an Operator's Interrupted. It may also have a machine crash in the middle of the step.
func (r *run) meddle(step recovery.Step, m *cluster.Machine) bool {
	m.Events[stepEvents[step]]++
	if r.injecting && r.Chance(0.1) {
		m.Set(&cluster.Trap{Event: cluster.DiskOp, Skip: r.IntN(120), Spring: func() error {
			if !r.injecting {
				return nil
			}
			return r.crash(m)
		}})
	}
	return r.Chance(0.03)
}

// stepEvents are counted beside the nodes' own events.
var stepEvents = map[recovery.Step]observe.Event{
	recovery.Excuse: "told-to-excuse", recovery.Freeze: "told-to-freeze", recovery.Prepare: "told-to-prepare",
	recovery.Commit: "told-to-commit", recovery.Thaw: "told-to-thaw",
}

// losesNothing reports whether a proposal is sure to keep every write, and lets each machine come back as the same
// node.
func (r *run) losesNothing(p *recovery.Proposal) bool {
	if p.Plan == nil {
		return true
	}
	allThere := true
	for _, m := range r.Machines {
		if p.Plan.Includes(m.ID) || len(p.GivenUp) == 0 && m.Newcomer() {
			continue
		}
		i := slices.IndexFunc(p.GivenUp, func(n directory.Node) bool { return n.ID == m.ID && n.Addr == m.Addr })
		if i < 0 {
			return false
		}
		hasNothing := p.GivenUp[i].Gone && !m.Joined // an earlier run gave it up, and its emptied folder has yet to join
		allThere = allThere && hasNothing
	}
	return !p.Separate && (allThere || !p.AdmitsLoss())
}

// confirm says yes to a proposal. The nodes cannot know that it loses nothing, so if it admits to a possible loss, they
// may end carts as lost.
func (r *run) confirm(p *recovery.Proposal) bool {
	if p.AdmitsLoss() && r.shop != nil {
		r.shop.AllowLostCarts()
	}
	return true
}

// recoverIfNeeded acts as the operator once the faults have ended, if something has happened that can rightly need one.
func (r *run) recoverIfNeeded() {
	const operatorDelay = 20 * time.Second
	if r.recovering {
		return
	}
	// Any trap of meddle's has sprung, and every machine has opened its folder.
	frozen := slices.ContainsFunc(r.Machines, func(m *cluster.Machine) bool { return m.Waiting() != nil })
	if frozen && r.Now() > r.healedAt+time.Second {
		r.clearUp()
		return
	}
	awaitsKeepers := func(m *cluster.Machine) bool { return m.Process() != nil && m.Member() == nil && m.HasLoan() }
	if r.Now() < r.healedAt+operatorDelay || slices.ContainsFunc(r.Machines, awaitsKeepers) {
		return
	}
	for _, m := range r.Machines {
		for _, s := range m.Replicas() {
			if leader, _ := r.Leader(s.Range.ID); leader == nil && r.mayWaitForGood(m, s) {
				r.Logf("the operator is needed in r%d, in which %v waits for %v", s.Range.ID, m, s.Waiting)
				m.Events[OperatorNeeded]++
				r.recoverInEarnest()
				return
			}
		}
	}
	// A stray folder does not give way to a seed that could be the clone.
	if m := r.harmed; m != nil && m.Member() != nil && m.Member().Directory.Outnumbered() {
		m.Events[OperatorNeeded]++
		r.rebuild(m)
	}
}

// mayWaitForGood reports whether a replica can rightly need an operator: it waits for a disk that was harmed, or a
// larch recover was left half done or has left the range a single voter.
func (r *run) mayWaitForGood(m *cluster.Machine, s host.Status) bool {
	if r.recovered {
		return s.Range.Voters() == 1 || slices.ContainsFunc(r.Machines, (*cluster.Machine).HasExcused)
	}
	return r.harmed != nil && m != r.harmed && slices.Contains(s.Waiting, r.harmed.ID)
}

// mustOutwaitTicket reports whether larch recover is to do without a machine that is stopped or emptied, and that for
// all it can tell still keeps a ticket of a node which waits. It goes by what has happened, not by what the command says.
func (r *run) mustOutwaitTicket() bool {
	if !r.recovering || r.harmed == nil || r.harmed.Member() != nil {
		return false
	}
	waits := func(s host.Status) bool { return slices.Contains(s.Waiting, r.harmed.ID) }
	return slices.ContainsFunc(r.Machines, func(m *cluster.Machine) bool {
		return m.LeftTicketWith(r.harmed) && slices.ContainsFunc(m.Replicas(), waits)
	})
}

// awaitsExcuse reports whether a replica of a range waits for the harmed machine. So may a replica that has missed the
// split or the merge that made the range, and still holds its keys.
func (r *run) awaitsExcuse(d *keyspace.Descriptor) bool {
	waits := func(s host.Status) bool {
		sharesKeys := !d.IsDirectory() && !s.Range.IsDirectory() && s.Range.Overlaps(d.Span)
		return (s.Range.ID == d.ID || sharesKeys) && slices.Contains(s.Waiting, r.harmed.ID)
	}
	return slices.ContainsFunc(r.Machines, func(m *cluster.Machine) bool {
		_, isMember := d.On(m.ID)
		return isMember && slices.ContainsFunc(m.Replicas(), waits)
	})
}

// recoverInEarnest does as the command says. If that is to stop a node, the node is the one whose disk was harmed.
func (r *run) recoverInEarnest() {
	o := r.operator(recovery.Options{})
	o.Confirm = func(p *recovery.Proposal) bool {
		return !p.Separate && (r.harmed != nil || r.losesNothing(p)) && r.confirm(p)
	}
	r.runRecover(o, func(err error) {
		var abandoned *recovery.AbandonedPlanError
		var leftOut *recovery.LeftOutError
		switch {
		case errors.As(err, &leftOut):
			for _, id := range leftOut.Nodes {
				r.rebuildLeftOut(r.Machine(id))
			}
		case errors.As(err, &abandoned):
			r.ForgetPlanOf(abandoned.Entered)
			for _, id := range abandoned.Entered {
				r.rebuild(r.Machine(id))
			}
		case errors.Is(err, recovery.ErrNotConfirmed), // all have rebooted at new addresses
			errors.Is(err, recovery.ErrMaybeRestored) && r.harmed != nil:
			o.Restored = true
			r.runRecover(o, func(error) {})
		case errors.As(err, new(*recovery.DisputeError)) && r.harmed != nil:
			r.harmed.Kill()
			r.runRecover(o, func(error) {
				if r.harmed.GivenUpBy(r.latestLineage()) {
					r.rebuild(r.harmed) // its folder is too old to believe the survivors, and so would not freeze
				}
				r.harmed.Start()
			})
		}
	})
}

// rebuildLeftOut empties a folder that the command says will stay frozen. It first checks that against what has happened,
// since a rebuild would hide a node that has lost its plan for no reason, or that the command has named by mistake.
func (r *run) rebuildLeftOut(m *cluster.Machine) {
	if m != r.harmed && !m.WasFrozenAfterPlan(r.latestLineage()) {
		r.Failf("larch recover says that %v has dropped the plan, but it has had no later freeze and no old folder", m)
		return
	}
	r.rebuild(m)
}

// clearUp empties the folders that have been given up. If others are frozen, it cancels or finishes the run that froze
// them.
func (r *run) clearUp() {
	if r.emptyGivenUp() {
		return
	}
	if r.Chance(0.5) {
		r.recoverInEarnest()
		return
	}
	r.recovering = true
	r.CancelRecovery(r.operator(recovery.Options{}), func(err error) {
		r.Logf("larch recover --cancel ends: %v", err)
		r.After(time.Second, func() { r.recovering = false })
	})
}

// emptyGivenUp empties a folder that is frozen for having been given up, and reports whether there was one.
func (r *run) emptyGivenUp() bool {
	for _, m := range r.Machines {
		if m.Waiting() != nil && m.GivenUpBy(r.latestLineage()) {
			r.rebuild(m)
			return true
		}
	}
	return false
}

func (r *run) latestLineage() (latest keyspace.Lineage) {
	for _, m := range r.Machines {
		if m.Member() != nil {
			latest = max(latest, m.Member().Lineage)
		}
	}
	return latest
}

func (r *run) rebuild(m *cluster.Machine) {
	r.Logf("the operator empties the folder of %v", m)
	m.Kill()
	m.Disk, m.Joined = disk.New(), false
	m.Start()
}
