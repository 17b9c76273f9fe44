package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// spreadOverRegions puts the machines of two seeds in thirteen in three regions, which fail as wholes. Between those of
// one of the two, TCP must often repeat a packet. Like cutRuns, it draws nothing.
func (p *plan) spreadOverRegions(seed uint64) {
	if seed%13 >= 2 {
		return
	}
	p.Geography = cluster.ThreeRegions()
	p.faultKinds = append(p.faultKinds, (*run).killRegion, (*run).freezeRegion, (*run).cutOffRegion, (*run).reroute)
	if seed%13 == 1 {
		p.Conditions.Drops, p.Conditions.Jitter = 0.01, 10*time.Millisecond
	}
}

// anyRegion draws a victim, and returns its region with all the machines there.
func (r *run) anyRegion() (name string, machines []*cluster.Machine) {
	name = r.victim().Region()
	return name, r.InRegion(name)
}

func (r *run) killRegion() {
	_, machines := r.anyRegion()
	strike := world.Pick(r.World, r.cutPower, func(m *cluster.Machine) { _ = r.crash(m) })
	for _, m := range machines {
		strike(m)
	}
}

func (r *run) freezeRegion() {
	name, machines := r.anyRegion()
	var paused []*world.Process
	for _, m := range machines {
		if p := m.Process(); p != nil {
			p.Pause()
			paused = append(paused, p)
		}
	}
	r.fault(func() {
		for _, p := range paused {
			p.Resume()
		}
	}, "the region %s is frozen", name)
}

func (r *run) cutOffRegion() {
	name, machines := r.anyRegion()
	cut := world.Pick(r.World, "both ways", "inwards", "outwards")
	r.fault(r.Cut(func(from, to *cluster.Machine) bool {
		leaves, enters := slices.Contains(machines, from), slices.Contains(machines, to)
		return leaves && !enters && cut != "inwards" || enters && !leaves && cut != "outwards"
	}), "the region %s is cut off %s", name, cut)
}

// reroute sends the traffic between two regions another way, so that the round trip which the nodes measured is wrong.
func (r *run) reroute() {
	first := r.IntN(len(r.Config.Regions))
	a, b := r.Config.Region(first), r.Config.Region(first+1)
	original, roundTrip := cluster.ThreeRegions(), r.Spread(time.Millisecond, 400*time.Millisecond)
	r.Net.SetRoundTrip(a, b, roundTrip)
	r.fault(func() { r.Net.SetRoundTrip(a, b, 2*original.OneWay(a, b)) },
		"the round trip from %s to %s is %v", a, b, roundTrip)
}
