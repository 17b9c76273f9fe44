package sim

import (
	"time"

	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// plan is what a seed settles before it starts.
type plan struct {
	cluster.Config

	length        time.Duration // of the fault phase
	keys          int
	burst         int // the most requests that arrive together
	adminCommands int // about how many the operators give
	faults        int
	trappedShare  float64 // the share of faults that wait for an event
	slowReplays   float64 // the share of restarts
	// Each seed knows only some kinds of fault and of admin command. A rare race needs
	// several of one kind in a row, which an even mix of all would seldom give.
	faultKinds, adminKinds []func(*run)
	harms                  bool // one machine's disk comes back wrong
	harmsOnlyARun          bool
	aims                   []func(*run) // see takeAim
	// The setting of replicas stays within these bounds.
	fewestReplicas, mostReplicas int
}

func drawPlan(w *world.World) plan {
	p := plan{
		length: w.Between(6*time.Second, 20*time.Second), keys: 24 + w.IntN(30), burst: world.Pick(w, 2, 8, 24),
		adminCommands: 5 + w.IntN(25), faults: 6 + w.IntN(world.Pick(w, 10, 10, 30)), trappedShare: world.Pick(w, 0, 0.3, 0.7),
		harms: w.Chance(0.3), slowReplays: world.Pick(w, 0, 0.3, 1),
		faultKinds: someOf(w, faultKinds), adminKinds: append(someOf(w, adminKinds), (*run).split),
	}
	p.Config = cluster.Config{
		Nodes: world.Pick(w, 3, 3, 3, 3, 4, 4, 5, 5, 6), Replicas: 3, Zones: world.Pick(w, 1, 3),
		Host: drawHost(w), Rebalancer: drawRebalancer(w), SegmentBytes: world.Pick[int64](w, 16<<10, 32<<10, 128<<10),
		OpenFiles:  world.Pick(w, 0, 1),
		Conditions: drawConditions(w),
		Latency:    w.Spread(10*time.Microsecond, 3*time.Millisecond),
		SyncTime:   w.Spread(200*time.Microsecond, 20*time.Millisecond),
		Hiccups:    world.Pick(w, 0, 0.02, 0.2),
		Drift:      0.0005, // so that any two clocks differ by at most 0.1%
	}
	if p.Nodes >= 5 && w.Chance(0.35) {
		p.Replicas = 5
	}
	if p.Nodes == 3 && !p.harms && w.Chance(0.15) {
		p.Replicas = 1
	}
	if p.Nodes >= 2*p.Replicas { // few seeds have enough nodes for a range to leave all its nodes, so these use it
		p.adminKinds = append(p.adminKinds, (*run).relocate, (*run).relocate)
	}
	return p
}

// cutRuns gives two seeds in ten files of a few rows each, and one of them no room to merge many.
// Two in seven often have no room for a snapshot. It draws nothing, so that a seed keeps its settings.
func (p *plan) cutRuns(seed uint64) {
	switch fileBytes := []int64{1, 30, 200}[seed/10%3]; seed % 10 {
	case 3:
		p.FileBytes = fileBytes
	case 7:
		p.FileBytes, p.Host.MergeBytes = fileBytes, []int64{300, 900}[seed/30%2]
	}
	p.Host.FeignNoRoom = seed%7 < 2
}

// sizePools gives a third of the seeds no buffer pool, so that reads wait for the disk, and a third one that is always
// evicting. Like cutRuns, it draws nothing.
func (p *plan) sizePools(seed uint64) {
	p.PoolBytes = []int64{0, 16 << 10, 128 << 10}[(seed+seed/pairingSeeds)%3]
}

// pairingSeeds in a row pair each size of pool with one size of the log's ring, and one of them with carts. The next
// as many pair them otherwise.
const pairingSeeds = 1_000_000_000

// shipSaves has the followers of three seeds in four compare their leaders' saves, however few the writes.
// In the others they seldom have enough, and execute their logs. Like cutRuns, it draws nothing.
func (p *plan) shipSaves(seed uint64) {
	if seed%4 != 1 {
		p.Host.CompareRangeRate, p.Host.CompareNodeRate = 0, 0
	}
}

// pipelineApplying has the leaders of three seeds in seven apply a few writes as they would a hot key's thousands.
// Like cutRuns, it draws nothing.
func (p *plan) pipelineApplying(seed uint64) {
	if commands := [7]int{0: 1, 2: 2, 4: 1}[seed%7]; commands > 0 {
		p.Host.PipelineCommands = commands
	}
}

// drawHost draws thresholds so small that saves, flushes, trims and snapshots collide all the time.
func drawHost(w *world.World) host.Tuning {
	t := host.DefaultTuning(world.Pick(w, 1, 2, 4), world.Pick[int64](w, 4<<10, 256<<10))
	t.IDWindow = world.Pick(w, t.IDWindow, w.Spread(4*time.Second, 12*time.Second))
	t.TrimEntries = world.Pick[uint64](w, 3, 10, 30, 200)
	t.LogBytes = world.Pick[int64](w, 64<<10, 256<<10, 16<<20)
	t.FollowerPatience = w.Spread(100*time.Millisecond, 10*time.Second)
	t.ApplyBytes = world.Pick(w, 1, 500, t.ApplyBytes)
	t.DeferFlushCommands = world.Pick(w, 1, 20, t.DeferFlushCommands)
	t.BusyRate = world.Pick(w, 1, 20, t.BusyRate)
	t.SaveBytes = world.Pick(w, 1, 200, 2000, 1<<20)
	t.TreeBytes = world.Pick(w, 1, 300, 2000, t.TreeBytes)
	t.JournalBytes = world.Pick[int64](w, 0, 0, 8<<10)
	t.SavePeriod = w.Spread(50*time.Millisecond, 5*time.Second)
	t.FlushPeriod = w.Spread(time.Second, 30*time.Second)
	t.SnapshotChunkBytes = world.Pick(w, 200, 2000, 1<<20)
	t.Outliers.ProbeRate = world.Pick(w, 1, t.Outliers.ProbeRate)
	t.LeapHolds = world.Pick(w, 0, t.LeapHolds)
	t.ChoreBytesPerSec = world.Pick[int64](w, 100<<10, 100<<20)
	return t
}

func drawRebalancer(w *world.World) rebalancer.Tuning {
	t := rebalancer.DefaultTuning()
	t.SplitBytes = world.Pick(w, t.SplitBytes, t.SplitBytes, 4<<10)
	t.SplitRate = world.Pick(w, 0, 0, 40.0)
	t.ReplaceAfter = world.Pick(w, t.ReplaceAfter, w.Between(2*time.Second, 6*time.Second))
	t.VerifyPeriod = world.Pick(w, t.VerifyPeriod, 5*time.Second)
	t.Still = w.Chance(0.5)
	return t
}

func drawConditions(w *world.World) network.Conditions {
	sometimes := func() float64 { return world.Pick(w, 0, 0, 0.002, 0.03) }
	return network.Conditions{
		Delay: w.Spread(100*time.Microsecond, 10*time.Millisecond),
		Loss:  sometimes(), Repeat: sometimes(), Straggle: sometimes(),
		StraggleFor: w.Spread(50*time.Millisecond, 15*time.Second),
	}
}

// someOf keeps each choice with even odds, and at least one.
func someOf[T any](w *world.World, choices []T) []T {
	kept := []T{world.Pick(w, choices...)}
	for _, c := range choices {
		if w.Chance(0.5) {
			kept = append(kept, c)
		}
	}
	return kept
}
