package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// This file adds faults that aim at the RareEvents which random faults reach in under five seeds of a hundred.
// A batch would often miss one of those by chance.

// takeAim chooses those faults. Like cutRuns, it draws nothing.
func (p *plan) takeAim(seed uint64) {
	if seed%11 < 4 && p.Host.IDWindow < time.Minute {
		p.aims = append(p.aims, (*run).holdUpOften)
	}
	if seed%11 == 4 && !p.harms && p.Replicas > 1 {
		p.harms, p.harmsOnlyARun = true, true
	}
	if seed%11 >= 5 && seed%11 < 9 && usesCarts(seed) {
		p.aims = append(p.aims, (*run).outdateCartSteps)
	}
	if seed%11 >= 9 && upgrades(seed) {
		p.aims = append(p.aims, (*run).goBackAtTheEnd)
	}
}

// holdUpOften aims at observe.StaleRefused. Most requests that are held up never reach a log, since their node has
// restarted or ceased to lead meanwhile.
func (r *run) holdUpOften() { r.repeat(r.plan.length/8, r.holdUp) }

// harmOnlyARun aims at RunHarmed.
func (r *run) harmOnlyARun(m *cluster.Machine) {
	r.when(r.plan.length, func() bool { return len(runFiles(m)) > 0 }, func() {
		world.Pick(r.World, m.Kill, m.LosePower)()
		if runs := runFiles(m); len(runs) > 0 {
			r.harmRun(m, world.Pick(r.World, runs...))
		}
		r.restart(m, "is down")
	})
}

// outdateCartSteps aims at observe.CartStepTooOld. While carts owe writes to their lines, cluster time leaps by more than
// a range's floor trails it, as when suspended machines hear from one that has run on.
func (r *run) outdateCartSteps() {
	const leaps, leap = 4, 11 * time.Second
	owes := func(m *cluster.Machine) bool { return m.Member() != nil && m.Member().Carts.Stats().OwedLines > 0 }
	for range leaps {
		r.later(r.Between(0, r.plan.length), func() {
			r.when(r.plan.length, func() bool { return slices.ContainsFunc(r.Machines, owes) }, func() {
				r.faults++
				r.Logf("FAULT: cluster time leaps by %v", leap)
				for _, m := range r.Machines {
					if member := m.Member(); member != nil {
						member.Clock.Observe(member.Clock.Now() + leap)
					}
				}
			})
		})
	}
}

// goBackAtTheEnd aims at cluster.BuildRefused. By then most upgrades are finalized.
func (r *run) goBackAtTheEnd() {
	r.later(r.plan.length-time.Second, func() { _ = r.goBackLate(nil) })
}

// mergesUnequalClocks reports whether a seed ends with mergeUnequalClocks.
func mergesUnequalClocks(seed uint64) bool { return mergesRanges(seed) && seed%11 >= 7 }

// mergeUnequalClocks aims at observe.HoldsPostponed. It has a healthy cluster merge two ranges with live holds, after
// the clock of one has stood still.
func (r *run) mergeUnequalClocks() {
	const period, patience = 200 * time.Millisecond, 10 * time.Second
	r.Await(period, patience, func() bool {
		r.split()
		return len(r.Ranges()) > 2
	})
	r.Run(period)
	ranges := r.Ranges()[1:]
	if len(ranges) < 2 {
		return
	}
	at := r.IntN(len(ranges) - 1)
	left, right := ranges[at], ranges[at+1]
	leader, _ := r.Leader(left.ID)
	if leader == nil {
		return
	}
	frozen := leader.Process()
	if others := without(r.machinesOf(right), []*cluster.Machine{leader}); len(others) > 0 {
		leader.Do(func(m *core.Member) { m.Host.Transfer(right.ID, others[0].ID) })
	}
	r.Run(period)

	r.faults++
	r.Logf("FAULT for %v: %v's clock is frozen before a merge", period, leader)
	frozen.FreezeClock(true)
	r.Run(period)
	frozen.FreezeClock(false)

	r.load.HoldIn(left.Span)
	r.Run(period)
	ended := false
	leader.Do(func(m *core.Member) { m.Merge(left.End, func(error) { ended = true }) })
	r.Await(period, patience, func() bool { return ended })
	r.Settle(r.Now()+recoveryLimit, r.Lagging)
	r.Settle(r.Now()+repairLimit, r.NeedsRepair)
}
