package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// This file is an operator who upgrades the cluster in the midst of all the other faults, and waits for nothing.

// upgrades says which seeds do: three in seven, of which one also merges ranges.
func upgrades(seed uint64) bool { return seed%7 == 3 || seed%7 == 4 || rehearses(seed) }

// rehearses says which of those upgrade from this release to formats.Rehearsal. The others begin under the rules of
// the last release's format, and switch to this one's.
func rehearses(seed uint64) bool { return seed%7 == 5 }

// chooseBuilds has the seed's cluster founded by the last release, if that is what it upgrades from.
func (p *plan) chooseBuilds(seed uint64) {
	if upgrades(seed) && !rehearses(seed) {
		p.Build, p.NewBuild = formats.Build(formats.Latest-1), formats.Build(formats.Latest)
	}
}

// planUpgrade adds an upgrade to the fault phase. Nodes first go back and forth between the builds, and then forward.
func (r *run) planUpgrade() {
	r.OnRefusal = func(m *cluster.Machine) {
		m.Build = r.Config.NewBuild
		if !r.injecting { // or some fault may be holding the machine down
			m.Start()
		}
	}
	wavering := r.Between(0, r.plan.length/2)
	for range r.IntN(2 * len(r.Machines)) {
		r.later(r.Between(0, wavering), func() {
			r.install(r.victim(), world.Pick(r.World, r.Config.NewBuild, r.Config.NewBuild, r.Founder))
		})
	}
	rolled := wavering + r.Between(0, r.plan.length/4)
	for _, m := range r.Machines {
		r.later(r.Between(wavering, rolled), func() { r.install(m, r.Config.NewBuild) })
	}
	r.later(rolled, func() {
		r.Config.Build = world.Pick(r.World, r.Founder, r.Config.NewBuild) // of a machine that is added
		r.repeat(500*time.Millisecond, r.finalize)
		step := world.Pick(r.World, observe.FolderUpgraded, observe.RangeUpgraded)
		r.trap(step, r.IntN(2), world.Pick(r.World, r.crash, r.crash, r.goBackLate))
	})
}

// install gives a machine a build, and restarts its process if it has one that runs.
func (r *run) install(m *cluster.Machine, build formats.Build) {
	if m.Build == build {
		return
	}
	r.Logf("FAULT: %v gets the build of %v", m, build)
	r.faults++
	if m.Build = build; m.Process() != nil {
		m.Kill()
		m.Start()
	}
}

// goBackLate puts the old build back on some machine, though finalizing has begun.
func (r *run) goBackLate(*cluster.Machine) error {
	r.later(0, func() {
		m := r.Any()
		r.install(m, r.Founder)
		r.later(r.Between(0, 3*time.Second), func() { r.install(m, r.Config.NewBuild) })
	})
	return nil
}

// finalize asks any node to. Once that has succeeded, the old build may run only on a disk that has come back wrong.
func (r *run) finalize() {
	via := r.Any()
	if via.Member() == nil || via.Member().Upgrader.Active() == r.Founder.Newest() {
		r.Finalize(via, r.Config.NewBuild, r.traceOutcome("finalize the upgrade through %v", via))
		return
	}
	for _, m := range r.Machines {
		if m.Member() != nil && m.RunningBuild() == r.Founder && m != r.harmed {
			r.Failf("%v runs the old build, and the upgrade is finalized", m)
		}
	}
}

// finishUpgrade requires that a cluster which has recovered can finalize, however far it had come.
func (r *run) finishUpgrade() {
	for _, m := range r.Machines {
		r.install(m, r.Config.NewBuild)
	}
	hasUpgradedFolder := func(m *cluster.Machine) bool { return m.Events[cluster.NewFormatTaken] > 0 }
	r.Settle(r.Now()+recoveryLimit, func() error {
		// What has begun must end without the operator, unless larch recover has lost the beginning.
		if hasBegun := slices.ContainsFunc(r.Machines, hasUpgradedFolder); !hasBegun || r.recovered {
			r.finalize()
		}
		return r.Unfinalized()
	})
	r.Settle(r.Now()+repairLimit, r.NeedsRepair)
}
