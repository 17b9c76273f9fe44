package liveness

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/peer"
)

// What whole nodes do about being slow is tested in package rebalancer.

// trio is three nodes, of which only the first has traffic.
type trio struct {
	*world.World
	net        *network.Network
	nodes      [4]*loaded
	heartbeats int
}

type loaded struct {
	*Tracker
	process           *world.Process
	vitals            Vitals
	rate              uint64 // commands each time that it is asked
	syncing, eachRead time.Duration
}

func (n *loaded) Slow() health.Slowness { return n.Finding().Impaired }

func (n *loaded) read() Vitals {
	v := &n.vitals
	v.Commands, v.DiskReads, v.DiskReadTime = v.Commands+n.rate, v.DiskReads+1, v.DiskReadTime+n.eachRead
	return *v
}

func newTrio() *trio {
	c := &trio{World: world.New(1, nil)}
	c.net = network.New(c.World, network.Conditions{Delay: time.Millisecond})
	c.net.Lose = func(peer.Topic, []byte) bool { c.heartbeats++; return false }
	for id := keyspace.NodeID(1); id <= 3; id++ {
		n, mux := &loaded{process: c.Spawn(0)}, &peer.Mux{}
		port := c.net.Port(id, n.process, mux)
		n.Tracker = New(Config{
			Runtime: n.process, Clock: clustertime.NewClock(n.process), Ticks: new(ticks.Heard), Network: port, Mux: mux,
			Fence: fence.New(fence.Config{Runtime: n.process}), Tuning: DefaultTuning(),
		})
		n.Start(Self{Report: func() Report { return Report{State: health.State{Slow: n.Slow()}} }, Vitals: n.read, Syncs: func() uint64 { return 0 }, Syncing: func() time.Duration { return n.syncing }})
		port.Listen()
		sched.Every(n.process, heartbeatPeriod, func() { n.Watch(id%3 + 1) })
		c.nodes[id] = n
	}
	c.nodes[1].rate = 100
	c.Run(5 * time.Second)
	return c
}

func TestADiskThatIsSlowToReadAndToSyncIsFoundWithinThreeSeconds(t *testing.T) {
	c := newTrio()
	c.nodes[1].syncing, c.nodes[1].eachRead = 80*time.Millisecond, 20*time.Millisecond
	c.Run(2500 * time.Millisecond)
	if c.nodes[1].Slow() != health.Disk {
		t.Errorf("it is slow for %q", c.nodes[1].Slow())
	}
}

func TestDisksThatAreAllSlowAreNobodysFault(t *testing.T) {
	c := newTrio()
	for _, n := range c.nodes[1:] {
		n.syncing, n.eachRead = 80*time.Millisecond, 20*time.Millisecond
	}
	c.Run(20 * time.Second)
	if c.nodes[1].Slow() != "" {
		t.Errorf("it is slow for %q", c.nodes[1].Slow())
	}
}

func TestOneNeighboursWordIsNotEnough(t *testing.T) {
	for name, harm := range map[string]func(*trio) (mend func()){
		"cut":  func(c *trio) func() { return c.net.Cut(1, 2) },
		"slow": func(c *trio) func() { return c.net.Hold(1, 2) }, // but not given up, so it is still probed
	} {
		c := newTrio()
		for range 50 {
			mend := harm(c)
			c.Run(100 * time.Millisecond)
			mend()
			for i, n := range c.nodes[1:] {
				if n.Slow() != "" {
					t.Fatalf("with a %s link, n%d is slow for %q", name, i+1, n.Slow())
				}
			}
		}
	}
}

func TestHeartbeatsSlowDownWhenTheTrafficStops(t *testing.T) {
	const quiet = int(3 * 2 * time.Minute / heartbeatPeriod)
	c := newTrio()
	count := func() int {
		before := c.heartbeats
		c.Run(time.Minute)
		return c.heartbeats - before
	}
	busy := count()
	c.nodes[1].rate = 0
	c.Run(5 * time.Second)
	if idle := count(); busy < 10*quiet || idle > quiet {
		t.Errorf("%d heartbeats in a minute of traffic, and %d in one without", busy, idle)
	}
}

func TestNodesThatAreMostlyStoppedKnowItThoughNoneIsAnOutlier(t *testing.T) {
	c := newTrio()
	for range 30 {
		for _, n := range c.nodes[2:] {
			n.process.Pause()
		}
		c.Run(100 * time.Millisecond)
		for _, n := range c.nodes[2:] {
			n.process.Resume()
		}
		c.Run(50 * time.Millisecond)
	}
	for i, n := range c.nodes[1:] {
		if slow, starved := n.Slow(), n.Starved(); slow != "" || starved != (i > 0) {
			t.Errorf("n%d is slow for %q, and that it is starved is %v", i+1, slow, starved)
		}
	}
	c.Run(3 * time.Second)
	if c.nodes[2].Starved() {
		t.Error("a node that runs again is still starved")
	}
}

func TestUnderTrafficASilentNodeIsMissedSoonerAndAPausedOneBlamesNobody(t *testing.T) {
	c := newTrio()
	blamed := 0
	c.nodes[3].OnChange(func(keyspace.NodeID) { blamed++ })
	c.nodes[3].process.Pause()
	if c.Run(290 * time.Millisecond); !c.nodes[1].Get(3).Live {
		t.Error("a node was given up sooner than TCP repeats a lost packet")
	}
	if c.Run(80 * time.Millisecond); c.nodes[1].Get(3).Live || c.nodes[2].Get(3).Live {
		t.Error("a node that has been silent for 370 ms still counts as live")
	}
	c.nodes[3].process.Resume()
	if c.Run(time.Second); blamed > 0 || !c.nodes[1].Get(3).Live {
		t.Errorf("after its pause, it saw %d changes in its neighbours", blamed)
	}
}

// pause stops a node for a while, and reports whether the first node gave it up meanwhile.
func (c *trio) pause(id keyspace.NodeID, d time.Duration) (wasGivenUp bool) {
	c.nodes[id].process.Pause()
	c.Run(d)
	wasGivenUp = !c.nodes[1].Get(id).Live
	c.nodes[id].process.Resume()
	c.Run(time.Second)
	return wasGivenUp
}

func TestANodeThatIsKnownToPauseIsWaitedForLongerForAMinute(t *testing.T) {
	c := newTrio()
	c.pause(3, 200*time.Millisecond)
	if c.pause(3, 450*time.Millisecond) {
		t.Error("it was given up in its second pause")
	}
	if !c.pause(3, gapLimit+probePeriod) || !c.pause(2, 450*time.Millisecond) {
		t.Error("a long silence, or another node's first, was borne")
	}
	if c.Run(pausesRemembered); !c.pause(3, 450*time.Millisecond) {
		t.Error("it is still waited for after a minute without a pause")
	}
}

func TestANodeThatPausesIsSlowOnlyIfItsNeighboursDoNot(t *testing.T) {
	for _, doOthersPause := range []bool{false, true} {
		c, isFound := newTrio(), false
		stutter := func(n *loaded) {
			for range 12 {
				n.process.Pause()
				c.Run(150 * time.Millisecond)
				n.process.Resume()
				c.Run(200 * time.Millisecond)
				isFound = n.Slow() != ""
			}
			c.Run(5 * time.Second)
		}
		if doOthersPause {
			stutter(c.nodes[2])
			stutter(c.nodes[3])
		}
		if stutter(c.nodes[1]); isFound == doOthersPause {
			t.Errorf("that the others have paused is %v, and that it is found slow is %v", doOthersPause, isFound)
		}
	}
}

func TestHiccupsOfANeighbourDoNotExcuseANodeThatKeepsPausing(t *testing.T) {
	for _, calm := range []time.Duration{100 * time.Millisecond, 3 * time.Second} {
		c := newTrio()
		pause := func(n *loaded, stopped, running time.Duration) {
			n.process.Pause()
			c.Run(stopped)
			n.process.Resume()
			c.Run(running)
		}
		pause(c.nodes[2], 500*time.Millisecond, 3*time.Second)
		pause(c.nodes[2], 500*time.Millisecond, calm)
		for range 7 {
			pause(c.nodes[1], 150*time.Millisecond, 250*time.Millisecond)
		}
		if c.nodes[1].Slow() == "" {
			t.Errorf("it began %v after the last hiccup, and is not found slow within three seconds", calm)
		}
	}
}

func TestANeighbourThatIsWellAgainExcusesNobody(t *testing.T) {
	c := newTrio()
	stutter := func(n *loaded, pauses int) {
		for range pauses {
			n.process.Pause()
			c.Run(150 * time.Millisecond)
			n.process.Resume()
			c.Run(250 * time.Millisecond)
		}
	}
	stutter(c.nodes[2], 50)
	c.Run(8 * time.Second)
	if stutter(c.nodes[1], 7); c.nodes[1].Slow() == "" {
		t.Error("it is not found slow within three seconds")
	}
}
