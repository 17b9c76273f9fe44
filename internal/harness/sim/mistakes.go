package sim

import (
	"slices"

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
	victims := r.shuffled(r.Machines)[r.plan.fewestReplicas/2:]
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

// requireNoneDisplaced checks that no sound folder was ever taken for an old copy.
func (r *run) requireNoneDisplaced() {
	for _, m := range r.Machines {
		if m != r.harmed && m.Superseded > 0 {
			r.Failf("%v was displaced by another folder", m)
		}
	}
}
