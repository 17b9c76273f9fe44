package leadership

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/network/liveness"
)

// period is how often these tests observe a node.
const period = 100 * time.Millisecond

func cores(n int) liveness.Processors { return liveness.Processors{Cores: n} }

// group is nodes of one core each, which share a load at once in proportion to their capacities.
type group struct {
	now      time.Duration
	load     float64
	limits   []float64
	impaired []bool
	// occupied, unless it is nil, says how occupied a node's processors are.
	occupied func(node int) float64
	isImport bool // the load is an import's, and the nodes have no callers
	// isOnlyLate says that a node beyond its limit answers late, and refuses nothing.
	isOnlyLate bool
	served     []float64 // so far
	gauges     []Gauge
	outcomes   []Outcome
}

func newGroup(load float64, limits ...float64) *group {
	n := len(limits)
	g := &group{load: load, limits: limits, impaired: make([]bool, n), gauges: make([]Gauge, n), outcomes: make([]Outcome, n)}
	g.served = make([]float64, n)
	for i := range n {
		g.outcomes[i] = g.gauges[i].Observe(0, Signs{Processors: cores(1)})
	}
	return g
}

func (g *group) led(node int) float64 {
	sum := 0.0
	for _, o := range g.outcomes {
		if o.Slow == "" {
			sum += o.Capacity
		}
	}
	if g.outcomes[node].Slow != "" {
		return 0
	}
	return g.load * g.outcomes[node].Capacity / sum
}

// run returns how often a capacity changed, or a node withdrew or came back.
func (g *group) run(d time.Duration) (changes int) {
	for end := g.now + d; g.now < end; g.now += period {
		for i, was := range g.outcomes {
			s := Signs{Processors: cores(1), Shedding: g.led(i) > g.limits[i], Neighbourhood: Neighbourhood{Own: Usage(g.led(i) / was.Capacity)}}
			g.served[i] += min(g.led(i), g.limits[i]) * period.Seconds()
			if s.Commands = uint64(g.served[i]); g.isOnlyLate {
				s.Overworked, s.Shedding = s.Shedding, false
			}
			if s.Importing = g.isImport; g.impaired[i] {
				s.Impaired = health.CPU
			}
			if g.occupied != nil {
				s.Occupied = g.occupied(i)
			}
			for other, o := range g.outcomes {
				if other != i {
					s.Add(Usage(g.led(other)/o.Capacity), o.Strain, o.Slow != "")
				}
			}
			g.outcomes[i] = g.gauges[i].Observe(g.now, s)
			if is := g.outcomes[i]; is.Capacity != was.Capacity || is.Slow != was.Slow {
				changes++
			}
		}
	}
	return changes
}

func TestAnImportLowersNoCapacity(t *testing.T) {
	g := newGroup(240, 55, 100, 100)
	g.isImport = true
	if changes := g.run(time.Minute); changes > 0 {
		t.Errorf("there were %d changes", changes)
	}
	g.limits[0], g.impaired[0] = 100, true
	g.run(time.Second)
	g.impaired[0] = false
	if g.run(2 * evidenceTime); g.outcomes[0] != g.outcomes[1] {
		t.Errorf("a node that was late only while it led part of the import comes back as %+v", g.outcomes[0])
	}
}

func TestAWeakNodeFindsItsShareWithinAMinuteAndIsTriedLessAndLessOften(t *testing.T) {
	g := newGroup(240, 55, 100, 100)
	if g.run(time.Minute); g.led(0) > 55 || g.led(0) < 55*step {
		t.Errorf("it leads %.0f", g.led(0))
	}
	if changes := g.run(4 * time.Minute); changes > 0 {
		t.Errorf("there were %d changes in the next four minutes", changes)
	}
	g.run(3 * time.Hour)
	if changes := g.run(2 * time.Hour); changes > 4 {
		t.Errorf("there were %d changes in two hours, long after", changes)
	}
	g.limits[0] = 100
	if g.run(longestHold + time.Minute); g.outcomes[0].Level != 1 {
		t.Errorf("it has been mended, and its level stays at %.2f", g.outcomes[0].Level)
	}
}

// The host of each machine in turn takes most of its processors, for half a minute.
func TestSpellsOfStolenTimeThatCostNoCommandsChangeNothing(t *testing.T) {
	g, changes := newGroup(300, 100, 100, 100, 100, 100, 100), 0
	g.isOnlyLate = true
	for spell := range 12 {
		g.limits[spell%4] = 20
		changes += g.run(30 * time.Second)
		g.limits[spell%4] = 100
	}
	if changes > 0 {
		t.Errorf("there were %d changes", changes)
	}
}

// Each spell is long enough to lower the level. Processors that are idle between the spells are no reason to raise it.
func TestLongSpellsChangeALevelEverLessOften(t *testing.T) {
	g := newGroup(240, 100, 100, 100)
	g.occupied = func(node int) float64 { return min(1, g.led(node)/g.limits[node]) }
	spells := func(n int) (changes int) {
		for range n {
			g.limits[0] = 55
			changes += g.run(time.Minute)
			g.limits[0] = 150
			changes += g.run(time.Minute)
		}
		return changes
	}
	spells(60)
	if changes := spells(30); changes > 6 {
		t.Errorf("there were %d changes in the third hour", changes)
	}
}

func TestALoweredLevelIsHeldWhateverTheNodeWasShortOf(t *testing.T) {
	for name, occupied := range map[string]func(shareOfLimit float64) float64{
		"short of processors": func(share float64) float64 { return min(share, 1) },
		"short of disk":       func(share float64) float64 { return 0.2 + share/10 },
	} {
		g := newGroup(240, 55, 100, 100)
		g.occupied = func(node int) float64 { return occupied(g.led(node) / g.limits[node]) }
		g.run(time.Minute)
		if changes := g.run(4 * time.Minute); changes > 0 || g.led(0) > 55 {
			t.Errorf("a node that is %s makes %d more changes, and leads %.0f", name, changes, g.led(0))
		}
	}
}

func TestAnOverloadIsNotPassedRound(t *testing.T) {
	for name, g := range map[string]*group{
		"of all alike":       newGroup(600, 100, 100, 100),
		"of unequal nodes":   newGroup(600, 80, 100, 120),
		"just beyond a trio": newGroup(305, 95, 102, 105),
		"just beyond a pair": newGroup(204, 100, 103),
	} {
		g.run(2 * time.Minute)
		if changes := g.run(3 * time.Minute); changes > 0 {
			t.Errorf("an overload %s still makes %d changes", name, changes)
		}
		for _, o := range g.outcomes {
			if o.Level < step {
				t.Errorf("an overload %s has brought a level down to %.2f", name, o.Level)
			}
		}
	}
}

func TestBriefPressureChangesNothing(t *testing.T) {
	for lasts, isOnlyLate := range map[time.Duration]bool{firstCutAfter - time.Second: true, refusalsBorne - period: false} {
		g, changes := newGroup(240, 100, 100, 100), 0
		g.isOnlyLate = isOnlyLate
		for range 20 {
			g.limits[0] = 10
			changes += g.run(lasts)
			g.limits[0] = 100
			changes += g.run(2 * pressureLasts)
		}
		if changes > 0 {
			t.Errorf("pressure of %v made %d changes", lasts, changes)
		}
	}
}

// A host takes most of one machine's processors, and its neighbours have room.
func TestANodeThatRefusesBesideIdleNeighboursIsRelievedWithinSeconds(t *testing.T) {
	g := newGroup(300, 20, 100, 100, 100, 100, 100)
	if g.run(5 * time.Second); g.led(0) > g.limits[0] {
		t.Errorf("it still leads %.0f", g.led(0))
	}
	if changes := g.run(4 * time.Minute); changes > 0 {
		t.Errorf("there were %d more changes", changes)
	}
}

// Its transfers take seconds, in which it goes on refusing.
func TestANodeThatIsALittleOverloadedFallsByOneStep(t *testing.T) {
	var g Gauge
	var o Outcome
	const served, usual = 9500, 10_000
	for now := time.Duration(0); now < 3*refusalsBorne; now += period {
		s := Signs{Processors: cores(1), Shedding: true, Commands: uint64(served * now.Seconds())}
		for range 8 {
			s.Add(usual, placement.AtEase, false)
		}
		o = g.Observe(now, s)
	}
	if o.Level > step || o.Level < 0.9*step {
		t.Errorf("its level is %.2f", o.Level)
	}
}

func TestNodesDoNotHurryTheirLoadOnToAFewNeighbours(t *testing.T) {
	g := newGroup(300, 20, 20, 20, 20, 100, 100)
	if changes := g.run(firstCutAfter - time.Second); changes > 0 {
		t.Errorf("there were %d changes", changes)
	}
}

func TestAnImpairedNodeLeadsAShareIfTheOthersCannotDoWithoutIt(t *testing.T) {
	g := newGroup(230, 100, 100, 100)
	g.impaired[0] = true
	g.run(time.Minute)
	if changes := g.run(30 * time.Minute); changes > 0 || g.led(1) > 100 {
		t.Errorf("there were %d more changes, and the others lead %.0f each", changes, g.led(1))
	}
}

func TestANodeThatWasImpairedWhileIdleComesBackWhole(t *testing.T) {
	g := newGroup(150, 100, 100, 100)
	g.impaired[0] = true
	if g.run(time.Minute); g.led(0) > 0 {
		t.Errorf("it leads %.0f", g.led(0))
	}
	g.impaired[0] = false
	if g.run(2 * evidenceTime); g.led(0) != 50 {
		t.Errorf("it leads %.0f once it is well", g.led(0))
	}
}

func TestAHotKeyIsNotTheFaultOfItsNode(t *testing.T) {
	var g Gauge
	s := Signs{Processors: cores(1), Shedding: true, Neighbourhood: Neighbourhood{Own: 300}}
	s.Add(100, placement.AtEase, false)
	for now := time.Duration(0); now < time.Minute; now += period {
		if o := g.Observe(now, s); o.Level != 1 {
			t.Fatalf("its level is %.2f after %v", o.Level, now)
		}
	}
}

func TestAPassingFaultCostsAMinuteAtMost(t *testing.T) {
	g := newGroup(150, 100, 100, 100)
	g.impaired[0] = true
	g.run(time.Second)
	g.impaired[0] = false
	if g.run(time.Minute + 2*evidenceTime); g.led(0) != 50 {
		t.Errorf("it leads %.0f", g.led(0))
	}
}

func TestANodeThatIsSlowBeforeItLeadsAnythingLosesNoCapacity(t *testing.T) {
	var g Gauge
	s := Signs{Processors: cores(1)}
	s.Add(100, placement.AtEase, false)
	s.Impaired = health.CPU
	g.Observe(0, s)
	s.Impaired = ""
	if o := g.Observe(evidenceTime, s); o.Level != 1 || o.Slow != "" {
		t.Errorf("its outcome is %+v", o)
	}
}

// The host of each machine in turn takes most of its processors, for long enough to lower its level.
func TestANodeWithIdleProcessorsRisesWhenANeighbourIsPressed(t *testing.T) {
	g := newGroup(300, 100, 100, 100, 100, 100, 100)
	g.occupied = func(node int) float64 { return min(1, 1-g.limits[node]/200+g.led(node)/200) } // following takes half
	for spell := range 5 {
		g.limits[spell] = 20
		g.run(70 * time.Second)
		g.limits[spell] = 100
		for earlier := range spell {
			if level := g.outcomes[earlier].Level; level < step {
				t.Errorf("after spell %d, node %d is still at %.2f", spell, earlier, level)
			}
		}
	}
}
