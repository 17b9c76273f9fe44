package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// These are an operator's mistakes, and leave every disk as it was.

// stage starts a second cluster from copies of some folders, or of all.
func (r *run) stage() {
	if r.staging {
		return
	}
	share := world.Pick(r.World, 0.5, 1)
	var originals []*cluster.Machine
	for _, m := range r.Machines {
		if m.Member() != nil && !m.Damaged && r.Chance(share) {
			originals = append(originals, m)
		}
	}
	stop := r.Stage(r.anyDuplicate(), originals)
	r.staging = true
	r.fault(func() { stop(); r.staging = false }, "copies of %v run at other addresses", originals)
}

// forgetMounts starts machines on empty folders, and later on their own again. It spares less than a majority
// of any range. Otherwise the empty folders would rightly be admitted, and several disks would then come back old.
func (r *run) forgetMounts() {
	victims := r.shuffled(r.Machines)[r.Config.Replicas/2:]
	// An empty folder at an address that some seed has not heard of would be a new node. So would one of a machine that has yet to join.
	unknown := func(m *cluster.Machine) bool { return m.Readdressed || !m.Joined }
	if r.harmed != nil || r.unmounted != nil || r.recovered || slices.ContainsFunc(victims, unknown) {
		return
	}
	r.unmounted = victims
	disks := make([]*disk.Disk, len(victims))
	for i, m := range victims {
		world.Pick(r.World, m.Kill, m.LosePower)()
		disks[i], m.Disk = m.Disk, disk.New()
		m.Start()
	}
	r.fault(func() {
		r.unmounted = nil
		for i, m := range victims {
			m.Kill()
			disks[i].Free = m.Disk.Free // a fault that is under way will put this back
			m.Disk = disks[i]
			m.Start()
		}
	}, "%v start without their disks", victims)
}

// recoverHastily runs larch recover on a range that has no need of it, in the midst of other faults, and often with one machine
// out of the operator's reach. It may be refused, or left half done. It goes through only with a majority halted, so it may lose nothing.
func (r *run) recoverHastily() {
	// A reformed range has one disk for a while.
	if r.harmed != nil || r.unmounted != nil || r.Now() < r.recoveringUntil {
		return
	}
	absent := world.Pick(r.World, nil, r.victim())
	var d *keyspace.Descriptor
	troubled := func() bool {
		d = world.Pick(r.World, r.Ranges()...)
		leader, _ := r.Leader(d.ID)
		return (leader == nil || r.Chance(0.02)) && r.unmounted == nil && r.Now() >= r.recoveringUntil
	}
	r.when(3*time.Second, troubled, func() {
		id := d.ID
		r.faults++
		r.Logf("FAULT: the operator recovers r%d, without %v", id, absent)
		r.recovered, r.recoveringUntil = true, r.Now()+cluster.HaltPatience
		sure := func(halted []*cluster.Machine) bool {
			if r.injecting && r.Chance(0.3) {
				r.trap(cluster.DiskOp, r.IntN(30), r.crash) // in the middle of the reform
			}
			return r.allButOneHalted(id, halted, absent)
		}
		r.ReformIf(sure, id, without(r.Machines, []*cluster.Machine{absent}), r.traceOutcome("recover r%d", id))
	})
}

// allButOneHalted reports whether the replicas that were halted are sure to have all that a range has committed.
func (r *run) allButOneHalted(id keyspace.RangeID, halted []*cluster.Machine, absent *cluster.Machine) bool {
	_ = r.Lagging() // which looks at every replica
	i := slices.IndexFunc(r.Ranges(), func(d *keyspace.Descriptor) bool { return d.ID == id })
	d := r.Ranges()[i]
	for _, m := range halted {
		if s, _ := m.Replica(id); len(s.Waiting) == 0 || s.Range.Span != d.Span {
			return false
		}
	}
	missing := without(r.machinesOf(d), halted)
	return len(missing) == 0 || d.Voters() >= 3 && slices.Equal(missing, []*cluster.Machine{absent})
}

// requireNoneDisplaced checks that no sound folder was ever taken for an old copy.
func (r *run) requireNoneDisplaced() {
	for _, m := range r.Machines {
		if m != r.harmed && m.Superseded > 0 {
			r.Failf("%v was displaced by another folder", m)
		}
	}
}
