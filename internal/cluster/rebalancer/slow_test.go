package rebalancer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// shop is an even fleet under steady traffic.
type shop struct {
	*fleet
	ranges  int
	hot     bool          // most commands are for key 0
	slowest time.Duration // of the commands sent since
	since   time.Duration
}

func newShop(t *testing.T, nodes int) *shop {
	s := &shop{ranges: 6 * nodes, fleet: newFleet(t, nodes, 1, func(c *cluster.Config) {
		c.Rebalancer.SplitRate, c.Host.Outliers.ProbeRate = 0, 10
	})}
	s.split(s.ranges)
	s.within(time.Minute, s.even())
	s.serve()
	s.Run(3 * time.Second)
	return s
}

func (s *shop) serve() {
	i, sent := s.IntN(s.ranges), s.Now()
	if s.hot && s.Chance(0.7) {
		i = 0
	}
	s.send(key(i), command.Command{Op: world.Pick(s.World, command.Get, command.Get, command.Incr), N: 1}, func(c *command.Call) {
		if c.Status != command.Done {
			s.Failf("a command ended %v", c.Status)
		}
		if sent >= s.since {
			s.slowest = max(s.slowest, s.Now()-sent)
		}
	})
	s.After(5*time.Millisecond, s.serve)
}

// checkPrompt runs for a while, in which no command may be slow and nobody may be elected.
func (s *shop) checkPrompt(d time.Duration) {
	s.t.Helper()
	s.since, s.slowest = s.Now(), 0
	s.checkNoElections(d)
	if s.slowest > 20*time.Millisecond {
		s.t.Errorf("a command took %v", s.slowest)
	}
}

func (s *shop) checkNoElections(d time.Duration) {
	s.t.Helper()
	before := s.count(observe.Elected)
	s.Run(d)
	if s.count(observe.Elected) != before {
		s.t.Errorf("there were %d elections", s.count(observe.Elected)-before)
	}
}

// checkSlow requires that just these nodes are slow.
func (s *shop) checkSlow(cause health.Slowness, nodes ...keyspace.NodeID) {
	s.t.Helper()
	for _, m := range s.Machines {
		want := health.Slowness("")
		if slices.Contains(nodes, m.ID) {
			want = cause
		}
		if got := m.Member().Host.Health().Slow; got != want {
			s.t.Errorf("%v is slow for %q, want %q", m, got, want)
		}
	}
}

func (s *shop) checkNeverSlow() {
	s.t.Helper()
	if n := s.count(observe.FoundSlow); n > 0 {
		s.t.Errorf("nodes were found slow %d times", n)
	}
}

func (s *shop) leaders(node keyspace.NodeID) int {
	return s.Machine(node).Member().Host.Stats().Leaders
}

func TestASlowNodeShedsItsLeadersWithinThreeSecondsAndLeadsAgainOnceWell(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		nodes int
		cause health.Slowness
		harm  func(*shop, *cluster.Machine) (mend func())
	}{
		"stopped for 50 ms in 100":    {3, health.CPU, func(_ *shop, m *cluster.Machine) func() { return m.Stutter(50 * ms) }},
		"stopped for half a second":   {5, health.CPU, func(_ *shop, m *cluster.Machine) func() { return m.Stutter(500 * ms) }},
		"stopped until it seems dead": {5, health.CPU, func(_ *shop, m *cluster.Machine) func() { return m.Stutter(580 * ms) }},
		"behind a slow link":          {3, health.Network, func(s *shop, m *cluster.Machine) func() { return s.Net.Slow(m.ID, 25*ms) }},
		"further than a transfer is":  {3, health.Network, func(s *shop, m *cluster.Machine) func() { return s.Net.Slow(m.ID, 250*ms) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, c.nodes)
			mend := c.harm(s, s.Machine(2))
			s.Run(3 * time.Second)
			s.checkSlow(c.cause, 2) // and so it accuses nobody, though all seem slow to it
			if n := s.leaders(2); n > 0 {
				t.Errorf("it still leads %d ranges", n)
			}
			s.since, s.slowest = s.Now(), 0
			s.Run(5 * time.Second) // in which the others even out what they have been given
			if s.slowest > 20*ms {
				t.Errorf("a command took %v", s.slowest)
			}
			s.checkPrompt(10 * time.Second) // and the balancer hands nothing back
			mend()
			s.Require("it leads its share", 15*time.Second, func() bool { return s.even()() == nil })
			s.checkSlow("")
		})
	}
}

func TestLateSyncsDelayNobodyAndAreBorneForAWhile(t *testing.T) {
	s := newShop(t, 3)
	s.Machine(2).SlowSync = 100 * time.Millisecond
	s.checkPrompt(10 * time.Second)
	s.Run(3 * time.Second)
	s.checkSlow(health.Disk, 2)
	if n := s.leaders(2); n > 0 {
		t.Errorf("it still leads %d ranges", n)
	}
	s.Run(5 * time.Second)
	if s.slowest > 20*time.Millisecond {
		t.Errorf("a command took %v", s.slowest)
	}
	s.checkPrompt(10 * time.Second)
	s.Machine(2).SlowSync = 0
	s.Require("it leads its share", 15*time.Second, func() bool { return s.even()() == nil })
	s.checkSlow("")
}

func TestSeveralSlowNodesAllShedTheirLeadersAndNothingCircles(t *testing.T) {
	for nodes, slow := range map[int][]keyspace.NodeID{5: {1, 4}, 9: {2, 5, 7}} {
		t.Run("", func(t *testing.T) {
			s := newShop(t, nodes)
			for i, node := range slow {
				s.Machine(node).Stutter(time.Duration(40+7*i) * time.Millisecond)
			}
			s.Run(10 * time.Second)
			s.checkSlow(health.CPU, slow...)
			for _, d := range s.Ranges() {
				prompt := slices.ContainsFunc(d.Members, func(m keyspace.Member) bool { return !slices.Contains(slow, m.Node) })
				if leader, _ := s.Leader(d.ID); prompt && slices.Contains(slow, leader.ID) {
					t.Errorf("%v still leads %v", leader, d)
				}
			}
			s.checkNoElections(10 * time.Second)
		})
	}
}

func TestWhenMostNodesAreSlowNoneShedsItsLeaders(t *testing.T) {
	s := newShop(t, 3)
	s.Machine(1).Stutter(40 * time.Millisecond)
	s.Machine(2).Stutter(53 * time.Millisecond)
	s.checkNoElections(15 * time.Second)
	s.checkNeverSlow()
}

// A node that has shed its leaderships is idle, and makes the transferees look slow by comparison.
func TestTheTransfereesOfASlowNodeDoNotPassItsLoadOn(t *testing.T) {
	s := newShop(t, 3)
	s.Machine(2).SlowSync = 100 * time.Millisecond
	s.Run(20 * time.Second)
	s.Net.Slow(1, 20*time.Millisecond)
	s.checkNoElections(10 * time.Second)
	s.checkSlow(health.Disk, 2)
}

func TestANodeThatIsLateForAHotKeyKeepsItHoweverIdleItsCores(t *testing.T) {
	s := newShop(t, 3)
	m, _ := s.Leader(s.RangeOf(key(0)).ID)
	s.hot = true
	s.Run(3 * time.Second)
	for range 100 { // its answers are late half of the time, as when it waits for its disk or its kernel
		mend := s.Net.Slow(m.ID, 25*time.Millisecond)
		s.Run(50 * time.Millisecond)
		mend()
		s.Run(50 * time.Millisecond)
	}
	s.checkNeverSlow()
}

func TestHiccupsAreNotSlowness(t *testing.T) {
	s := newShop(t, 3)
	for _, stall := range []time.Duration{50, 100, 200, 300, 400, 400, 400} {
		m := s.Machine(2)
		m.Process().Pause()
		s.Run(stall * time.Millisecond)
		m.Process().Resume()
		s.Run(time.Second)
		m.SlowSync = stall * time.Millisecond
		s.Run(500 * time.Millisecond)
		m.SlowSync = 0
		s.Run(time.Second)
	}
	s.checkNeverSlow()
}

func TestABusyNodeIsNotSick(t *testing.T) {
	for name, c := range map[string]struct {
		hot  bool
		busy float64
		slow bool
	}{
		"at full stretch":              {false, 0.9, false},
		"with a hot key":               {true, 0.6, false},
		"with a hot key, but kept off": {true, 0.3, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, 3)
			m, _ := s.Leader(s.RangeOf(key(0)).ID)
			s.hot, m.Busy = c.hot, c.busy
			s.Run(3 * time.Second)
			m.Stutter(30 * time.Millisecond)
			s.Run(10 * time.Second)
			if c.slow {
				s.checkSlow(health.CPU, m.ID)
			} else {
				s.checkNeverSlow()
			}
		})
	}
}

func TestANodeThatIsSlowOnlyWhileItLeadsTooMuchKeepsWhatItCanBear(t *testing.T) {
	const bearable = 3
	s := newShop(t, 3)
	run := func() (elections int) {
		before := s.count(observe.Elected)
		for range 60 {
			mend := func() {}
			if s.leaders(2) > bearable {
				mend = s.Net.Slow(2, 30*time.Millisecond)
			}
			s.Run(time.Second)
			mend()
		}
		return s.count(observe.Elected) - before
	}
	run()
	if elections := run(); elections > 0 || s.count(observe.FoundSlow) != 1 {
		t.Errorf("it withdrew %d times, and there were %d elections in the second minute", s.count(observe.FoundSlow), elections)
	}
	if n := s.leaders(2); n == 0 || n > bearable {
		t.Errorf("it leads %d ranges", n)
	}
}

func TestASlowNodeIsStillRefilledAndStillMakesAMajority(t *testing.T) {
	s := newShop(t, 3)
	s.Net.Slow(2, 30*time.Millisecond)
	m := s.Machine(2)
	m.Kill()
	m.Disk = disk.New()
	m.Start()
	s.Run(20 * time.Second)
	s.checkSlow(health.Network, 2)
	if n := m.Member().Host.Stats().Replicas; n != len(s.Ranges()) {
		t.Errorf("it has %d replicas of %d", n, len(s.Ranges()))
	}
	s.Machine(1).Kill()
	s.Run(5 * time.Second) // every command must be answered
}

func TestRangesMoveAndSplitThoughAllTheirNodesAreSlow(t *testing.T) {
	s := newShop(t, 3)
	founders := slices.Clone(s.Machines)
	release := s.StallRebalancers()
	for range 6 {
		s.add()
	}
	for _, m := range founders {
		m.Stutter(100 * time.Millisecond)
	}
	s.Run(10 * time.Second)
	release()
	s.ranges *= 3
	s.split(s.ranges)
	allWereSlow := false
	s.Require("the founders give up most of their replicas", 2*time.Minute, func() bool {
		isPrompt := func(m *cluster.Machine) bool { return m.Member().Host.Health().Slow == "" }
		allWereSlow = allWereSlow || !slices.ContainsFunc(founders, isPrompt)
		return !slices.ContainsFunc(founders, func(m *cluster.Machine) bool { return len(m.Replicas()) > s.ranges/2 })
	})
	if t.Logf("it took until %v", s.Now()); !allWereSlow {
		t.Error("the founders never counted as slow together")
	}
}
