package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

func acrossRegions(cfg *cluster.Config) { cfg.Geography = cluster.ThreeRegions() }

// knowRegions reports whether every node has each machine on record in the region that want gives for it.
func (w *testCluster) knowRegions(want func(*cluster.Machine) string) bool {
	for _, m := range w.Machines {
		for _, other := range w.Machines {
			if m.Member() == nil {
				return false
			}
			if n, known := m.Member().Directory.Fleet().Node(other.ID); !known || n.Region != want(other) {
				return false
			}
		}
	}
	return true
}

func TestANodeIsGivenARegionWhenItJoinsOrRestarts(t *testing.T) {
	t.Parallel()
	w := customTestCluster(t, 1, acrossRegions)
	known := func() bool { return w.knowRegions((*cluster.Machine).Region) }
	w.Add().Start()
	w.Require("the regions of the founders and of a newcomer are known", 10*time.Second, known)
	moved := w.Machines[0]
	moved.Kill()
	moved.PlaceIn("north")
	moved.Start()
	w.Require("a new region is known", 10*time.Second, known)
}

// The last release cannot read a node's entry that has a region.
func TestRegionsAreRecordedOnlyOnceTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	w := customTestCluster(t, 1, acrossRegions, func(cfg *cluster.Config) {
		cfg.Build, cfg.NewBuild = formats.Build(formats.V10), formats.Build(formats.V11)
	})
	w.Add()
	for _, m := range w.Machines {
		m.Kill()
		m.Build = w.Config.NewBuild
		m.Start()
		w.Require("an upgraded node is ready", time.Minute, m.Ready)
	}
	w.Run(5 * time.Second)
	if !w.knowRegions(func(*cluster.Machine) string { return "" }) {
		t.Fatal("a region was recorded before the upgrade was finalized")
	}
	w.Finalize(w.Machines[0], w.Config.NewBuild, func(error) {})
	w.Require("the regions are known", time.Minute, func() bool { return w.knowRegions((*cluster.Machine).Region) })
}

func TestARegionThatHasMostOfTheNodesKnowsThatItIsTheOneCutOff(t *testing.T) {
	t.Parallel()
	w := customTestCluster(t, 1, acrossRegions, func(cfg *cluster.Config) { cfg.Rebalancer.Still = false })
	large := w.Machines[0].Region()
	for range 2 {
		m := w.Add()
		m.PlaceIn(large)
		m.Start()
		w.Require("a node joins", 10*time.Second, func() bool { return m.Member() != nil })
	}
	w.Require("every node has a replica", 10*time.Minute, func() bool {
		return !slices.ContainsFunc(w.Machines, func(m *cluster.Machine) bool { return len(m.Replicas()) == 0 })
	})
	w.Run(10 * time.Second)
	w.Cut(func(from, to *cluster.Machine) bool { return (from.Region() == large) != (to.Region() == large) })
	w.Run(10 * time.Second)
	for _, m := range w.Machines {
		if got := m.Member().CutOff(); got != (m.Region() == large) {
			t.Errorf("%v in the %s takes itself for cut off: %v", m, m.Region(), got)
		}
	}
}
