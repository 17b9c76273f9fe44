package sim

import (
	"time"

	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// powerDown stops a node, which lends its mark, and calls then. The machine usually goes off, and loses what it has
// not synced; but a pod may come back where it was. If the fault phase has ended meanwhile, the node just starts again.
func (r *run) powerDown(m *cluster.Machine, then func()) {
	m.ShutDownLending(func() {
		world.Pick(r.World, m.LosePower, m.LoseUnsynced, func() {})()
		if r.injecting {
			then()
		} else {
			r.After(0, m.Start)
		}
	})
}

// plannedReboot reboots one machine while its ranges change. Sometimes its volume comes back on another machine.
func (r *run) plannedReboot() {
	m := r.victim()
	r.amidChange(func() {
		r.powerDown(m, func() {
			r.amidChange(func() {})
			if r.Chance(0.2) {
				r.moveToNewBox(m, cluster.VolumeClone)
			} else {
				r.restart(m, "reboots as planned")
			}
		})
	})
}

// plannedRebootOfMany stops some machines or all at about the same time, so that keepers go down with their lenders.
func (r *run) plannedRebootOfMany() {
	share, spread := world.Pick(r.World, 0.5, 1), r.Spread(time.Millisecond, 2*time.Second)
	for _, m := range r.Machines {
		if r.Chance(share) {
			r.later(r.Between(0, spread), func() { r.powerDown(m, func() { r.restart(m, "reboots with others") }) })
		}
	}
}

// plannedRebootAfterWrite has a machine make a majority for a write, reboot, and meet the minority that lacks it.
func (r *run) plannedRebootAfterWrite() {
	m := r.victim()
	r.divide(r.RangeOf(r.load.AnyKey()).ID, m, func(s *partition) {
		r.powerDown(m, func() { r.joinMinority(m, s) })
	})
}

// rebootInTurn is an operator who waits for each node to be ready. Other faults go on meanwhile.
func (r *run) rebootInTurn() {
	r.faults++
	planned := r.Chance(0.5)
	r.Logf("FAULT: the machines reboot in turn (as planned: %v)", planned)
	var reboot func(machines []*cluster.Machine)
	reboot = func(machines []*cluster.Machine) {
		if len(machines) == 0 {
			return
		}
		m := machines[0]
		comeBack := func() {
			r.later(r.Between(0, time.Second), m.Start)
			r.when(r.plan.length, m.Ready, func() { reboot(machines[1:]) })
		}
		if planned {
			r.powerDown(m, comeBack)
		} else {
			m.LosePower()
			comeBack()
		}
	}
	reboot(r.Machines)
}

// rollBackOverLoan tries to have a lent mark vouch for an old disk. The snapshot is taken while the mark is lent, so it
// has a ticket. The machine then starts, helps to take a write, perhaps lends its mark again, and is rolled back.
func (r *run) rollBackOverLoan(m *cluster.Machine) {
	r.powerDown(m, func() {
		snapshot, id := m.Disk.Copy(), r.RangeOf(r.load.AnyKey()).ID
		if leader, _ := r.Leader(id); leader != nil && len(r.Machines) > 3 && r.Chance(0.5) {
			// The leader will be in the minority. If it is a keeper, this leaves it with an unused ticket.
			r.when(time.Second, func() bool { return !m.HasLoan() }, r.undoLater(r.Net.Cut(m.ID, leader.ID)))
		}
		m.Start()
		rollBack := func(s *partition) {
			m.LosePower()
			snapshot.Free = m.Disk.Free // a fault that is under way will put this back
			m.PutBack(snapshot)
			r.Logf("FAULT: %v is rolled back to when it had lent its mark", m)
			r.joinMinority(m, s)
		}
		r.when(r.plan.length, m.Ready, func() {
			r.divide(id, m, func(s *partition) {
				if r.Chance(0.5) {
					r.powerDown(m, func() { rollBack(s) })
				} else {
					rollBack(s)
				}
			})
		})
	})
}
