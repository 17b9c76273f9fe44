package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// planHarm picks the one machine whose disk will come back empty, old, damaged
// or not at all. A second could take a write's last copy, which no promise covers.
func (r *run) planHarm() {
	m := r.Any()
	r.harmed = m
	if r.plan.harmsOnlyARun {
		r.later(r.Between(0, r.plan.length), func() { r.harmOnlyARun(m) })
		return
	}
	if len(r.Machines) > r.plan.mostReplicas && r.Chance(0.25) {
		r.drained = true // or the rest might be too few
		r.After(r.Between(0, r.plan.length-time.Millisecond), func() { r.scrap(m) })
		return
	}
	if r.Chance(0.15) {
		r.After(r.Between(0, r.plan.length-time.Millisecond), func() { r.amidChange(func() { r.clone(m) }) })
		return
	}
	if r.Chance(0.3) {
		r.After(r.Between(0, r.plan.length/2), func() { r.amidChange(func() { r.rollBackOverLoan(m) }) })
		return
	}
	var old *disk.Disk
	keep, harm := func() { old = m.Disk.Copy() }, func() { r.harm(m, old) }
	if r.Chance(0.4) {
		keep, harm = func() { r.moveToNewBox(m, r.anyDuplicate()); m.Start() }, func() { r.fallBack(m) }
	}
	keepAt := r.Between(0, r.plan.length/2)
	r.After(keepAt, keep)
	strike := func() {
		if r.Chance(0.5) {
			r.forgetMajority(m, harm)
		} else {
			harm()
			r.restart(m, "is down")
		}
	}
	for range 1 + r.IntN(3) {
		r.After(r.Between(keepAt, r.plan.length-time.Millisecond), func() { r.amidChange(strike) })
	}
}

// forgetMajority is the hard case. m helps to make a majority that takes a write, and is then
// harmed, and left alone with the minority that never saw the write.
func (r *run) forgetMajority(m *cluster.Machine, harm func()) {
	r.divide(r.RangeOf(r.load.AnyKey()).ID, m, func(s *partition) {
		harm()
		r.joinMinority(m, s)
	})
}

// joinMinority starts m, gives it a moment to reach any keepers of its mark, and leaves it alone with a minority.
func (r *run) joinMinority(m *cluster.Machine, s *partition) {
	m.Start()
	r.when(time.Second, func() bool { return !m.HasLoan() }, func() {
		s.mend()
		side := append(s.minority, m)
		r.After(r.Between(time.Second, 5*time.Second), r.undoLater(r.Isolate(side...)))
		r.later(r.Between(0, 200*time.Millisecond), func() { r.aimReads(s, side) })
	})
}

// fallBack returns to a machine that m has left: usually to the folder that is there, but sometimes with the present one.
func (r *run) fallBack(m *cluster.Machine) {
	box := world.Pick(r.World, m.Left()...)
	r.Logf("FAULT: %v returns to box %s", m, box)
	if r.Chance(0.75) {
		m.FallBackTo(box)
	} else {
		m.MoveTo(box, r.anyDuplicate())
	}
}

func (r *run) anyDuplicate() cluster.Duplicate {
	return world.Pick(r.World, cluster.FileCopy, cluster.VolumeClone)
}

// amidChange calls f while a split, a move or a change of members is under way, or sometimes with none.
func (r *run) amidChange(f func()) {
	world.Pick(r.World, r.split, r.relocate, r.changeMember, func() {})()
	r.later(r.Spread(time.Millisecond, 500*time.Millisecond), f)
}

// clone runs a second copy of m beside it, with peers changing their minds about which is which. Then one of the two is stopped.
func (r *run) clone(m *cluster.Machine) {
	r.faults++
	lasts := r.Between(200*time.Millisecond, 8*time.Second)
	r.Logf("FAULT for %v: %v has a clone", lasts.Round(time.Millisecond), m)
	clone := m.Clone(r.anyDuplicate())
	r.After(lasts, r.undoLater(func() {
		box := newBox(m)
		m.EndClone(clone, box)
		if r.Chance(0.5) {
			m.FallBackTo(box)
			m.Start()
		}
	}))
	r.repeat(r.Spread(50*time.Millisecond, time.Second), func() {
		if !clone.Scrapped {
			r.Net.Divert(r.Any().ID, m.ID, r.Chance(0.6))
			r.load.ReadAt(world.Pick(r.World, m, clone), r.load.AnyKey())
		}
	})
}

// scrap loses a machine for good. The operators then keep saying so until it is on record.
func (r *run) scrap(m *cluster.Machine) {
	r.fault(func() {}, "%v is gone for good", m)
	m.LosePower()
	m.Scrapped = true
	removed := false
	var remove func()
	remove = func() {
		if !removed {
			r.Any().Do(func(member *core.Member) {
				member.SetState(m.ID, directory.Removed, func(err error) { removed = removed || err == nil })
			})
			r.After(time.Second, remove)
		}
	}
	r.After(r.Between(0, r.plan.length), remove)
}

func (r *run) harm(m *cluster.Machine, old *disk.Disk) {
	world.Pick(r.World, m.Kill, m.LosePower)()
	files, runs := withoutSuperseded(m.Disk.Files()), runFiles(m)
	if len(runs) > 0 && r.Chance(0.25) {
		r.harmRun(m, world.Pick(r.World, runs...))
		return
	}
	switch r.IntN(4) {
	case 0:
		m.Disk = disk.New()
		r.Logf("FAULT: %v's disk is emptied", m)
	case 1:
		if len(files) > 0 {
			file := world.Pick(r.World, files...)
			m.Damaged = true
			m.Disk.FlipBit(file, r.Uint64())
			r.Logf("FAULT: %v has a bit flipped in %s", m, file)
			break
		}
		fallthrough
	default:
		as := r.anyDuplicate()
		m.PutBack(r.Duplicate(old, as))
		m.Disk.Free = m.Disk.Size / 2
		r.Logf("FAULT: %v's disk is put back to an old %s", m, as)
	}
}

func runFiles(m *cluster.Machine) []string {
	return slices.DeleteFunc(m.Disk.Files(), func(file string) bool { return !strings.HasPrefix(file, cluster.RunsDir) })
}

// withoutSuperseded leaves out of some sorted files all but Pebble's last manifest and options. Nothing reads the
// others, and its cleaner removes them on a goroutine of its own, so a seed does not decide whether they are there.
func withoutSuperseded(files []string) (kept []string) {
	for i, file := range files {
		kind, _, _ := strings.Cut(file, "-")
		numbered := strings.HasSuffix(kind, "/MANIFEST") || strings.HasSuffix(kind, "/OPTIONS")
		if !numbered || i+1 == len(files) || !strings.HasPrefix(files[i+1], kind) {
			kept = append(kept, file)
		}
	}
	return kept
}

func (r *run) harmRun(m *cluster.Machine, file string) {
	m.Damaged = true
	m.Events[RunHarmed]++
	if r.Chance(0.3) {
		m.Disk.Lose(file)
		r.Logf("FAULT: %v has lost %s", m, file)
	} else {
		m.Disk.FlipBit(file, r.Uint64())
		r.Logf("FAULT: %v has a bit flipped in %s", m, file)
	}
}
