package rebalancer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// country is a fleet in three regions, whose stores each have a range and a trickle of writes.
// The simulator's audit checks at every change of members that a range goes on surviving what it must.
type country struct {
	*fleet
	rules   keyrules.Set
	slowest time.Duration
}

// Each rule of a country is for so many stores, whose keys begin alike.
const storesPerRule, countryRules = 10, 3

func newCountry(t *testing.T, nodes, replicas int, tune func(*cluster.Config)) *country {
	c := &country{fleet: newFleet(t, nodes, 3, func(cfg *cluster.Config) {
		cfg.Geography, cfg.Replicas, cfg.Rebalancer.MergeAfter = cluster.ThreeRegions(), replicas, 0
		if cfg.Host.Outliers.ProbeRate = 1; tune != nil {
			tune(cfg)
		}
	})}
	c.split(storesPerRule * countryRules)
	c.write()
	return c
}

func (c *country) write() {
	sent := c.Now()
	c.send(key(c.IntN(storesPerRule*countryRules)), command.Command{Op: command.Set, Value: "x"}, func(*command.Call) {
		c.slowest = max(c.slowest, c.Now()-sent)
	})
	c.After(20*time.Millisecond, c.write)
}

// setRules gives each placement to the next storesPerRule stores.
func (c *country) setRules(placements ...keyrules.Placement) {
	var rules []keyrules.Rule
	for i, p := range placements {
		first := key(i * storesPerRule)
		rules = append(rules, keyrules.Rule{Prefix: first[:len(first)-1], Placement: p})
	}
	c.rules = keyrules.NewSet(rules...)
	isSet := false
	c.Machine(1).Do(func(m *core.Member) {
		m.Directory.SetRules(m.Directory.Fleet().RulesVersion, c.rules, func(err error) { isSet = err == nil })
	})
	c.Require("the rules are set", 5*time.Second, func() bool { return isSet })
}

// within waits until trouble returns nil, and no range is half moved. Writes go on, so followers are seldom quite
// current.
func (c *country) within(limit time.Duration, trouble func() error) {
	c.t.Helper()
	c.Settle(c.Now()+limit, func() error {
		for _, d := range c.Ranges() {
			if len(d.Members) != c.Replicas() || len(d.StayingVoters()) != c.Replicas() {
				return fmt.Errorf("%v is being moved", d)
			}
		}
		return trouble()
	})
	if c.Failure() != nil {
		c.t.FailNow()
	}
}

func home(regions ...string) keyrules.Placement { return keyrules.Placement{Home: regions} }

// placed is trouble unless each range survives what it must, and is led from the first of its homes that is not lost.
func (c *country) placed(lost string) func() error {
	return func() error {
		for _, d := range c.Ranges() {
			p := keyrules.Placement{}
			if !d.IsDirectory() {
				p = c.rules.Of(d.Span)
			}
			homes := slices.DeleteFunc(slices.Clone(p.Home), func(region string) bool { return region == lost })
			switch leader, _ := c.Leader(d.ID); {
			case !c.Survives(d, p):
				return fmt.Errorf("%v does not survive what it must", d)
			case p.Survive == keyrules.SurviveZone && p.Home[0] == lost:
			case leader == nil || leader.Region() == lost || len(homes) > 0 && leader.Region() != homes[0]:
				return fmt.Errorf("%v is led by %v, and its homes are %v", d, leader, p.Home)
			}
		}
		return nil
	}
}

func (c *country) checkRest() {
	c.t.Helper()
	c.Run(30 * time.Second)
	c.checkStill()
	if n := c.count(observe.FoundSlow, observe.CapacityLowered); n > 0 {
		c.t.Errorf("distance was taken for slowness %d times", n)
	}
}

func TestRangesFollowTheirRulesAndComeToRest(t *testing.T) {
	c := newCountry(t, 9, 3, nil)
	inEast := keyrules.Placement{Home: []string{"east"}, Survive: keyrules.SurviveZone}
	c.setRules(home("east"), home("west", "central"), inEast)
	c.within(time.Minute, c.placed(""))
	c.checkRest()
	c.setRules(inEast, home("central"), home("west"))
	c.within(time.Minute, c.placed(""))
	c.checkRest()
	for _, m := range c.Machines {
		if m.Member().Host.Stats().Leaders == 0 {
			t.Errorf("%v leads nothing", m)
		}
	}
	if t.Log("the slowest write took", c.slowest); c.slowest > time.Second {
		t.Error("that is too long")
	}
}

func TestALostRegionIsNotRebuiltAndGetsItsLeadersBack(t *testing.T) {
	c := newCountry(t, 8, 3, func(cfg *cluster.Config) { cfg.Regions = append(cfg.Regions, "north") })
	c.setRules(home("east", "west"), home("east", "central"), home("west"))
	c.within(time.Minute, c.placed(""))
	c.checkRest()
	inEast := func() (ranges []keyspace.RangeID) {
		for _, d := range c.Ranges() {
			if slices.ContainsFunc(d.Members, func(m keyspace.Member) bool { return c.Machine(m.Node).Region() == "east" }) {
				ranges = append(ranges, d.ID)
			}
		}
		return ranges
	}
	before, transfers := inEast(), c.count(observe.TransferForHome)
	for _, m := range c.InRegion("east") {
		m.Kill()
	}
	c.Settle(c.Now()+3*time.Second, c.placed("east"))
	if n := c.count(observe.TransferForHome) - transfers; n > 2 {
		t.Errorf("%d ranges were not elected in their second homes", n)
	}
	c.Run(4 * replaceAfter)
	for _, m := range c.InRegion("east") {
		if now := inEast(); !slices.Equal(now, before) {
			t.Fatalf("the east had the ranges %v, and while it was away came to have %v", before, now)
		}
		m.Start()
		c.Run(replaceAfter / 3)
	}
	c.within(30*time.Second, c.placed(""))
}

func TestALostNodeIsRebuiltWithinItsRegion(t *testing.T) {
	c := newCountry(t, 6, 3, nil)
	c.setRules(home("east"), home("central"), home("west"))
	c.within(time.Minute, c.placed(""))
	c.Machine(4).LosePower()
	c.within(3*replaceAfter, c.without(4))
	c.within(20*time.Second, c.placed(""))
}

func TestALostRegionIsReplacedByAddingNodesAndDrainingItsOwn(t *testing.T) {
	for _, successor := range []string{"west", "north"} {
		t.Run(successor, func(t *testing.T) {
			c := newCountry(t, 9, 3, func(cfg *cluster.Config) { cfg.Rebalancer.ReplaceAfter = time.Hour })
			c.setRules(home("west", "central"))
			c.within(time.Minute, c.placed(""))
			lost := c.InRegion("west")
			for _, m := range lost {
				m.LosePower()
			}
			for range lost {
				m := c.Add()
				m.PlaceIn(successor)
				m.Start()
				c.Require("a node joins", 10*time.Second, func() bool { return m.Member() != nil })
			}
			c.setRules(home(successor, "central"))
			for _, m := range lost {
				c.setState(m.ID, directory.Draining)
				c.Settle(c.Now()+30*time.Second, c.without(m.ID)) // which is as long as larch node remove waits
				c.setState(m.ID, directory.Removed)
				c.Run(time.Second)
			}
			c.within(30*time.Second, c.placed(""))
		})
	}
}

func TestFiveReplicasHaveAPairAtHomeWhichKeepsTheLeaderThroughAStop(t *testing.T) {
	c := newCountry(t, 6, 5, nil)
	c.setRules(home("east"), home("central"), home("west"))
	c.within(time.Minute, func() error {
		for _, d := range c.Ranges()[1:] {
			homes := c.rules.Of(d.Span).Home
			isAway := func(id keyspace.NodeID) bool { return len(homes) > 0 && c.Machine(id).Region() != homes[0] }
			if len(slices.DeleteFunc(d.StayingVoters(), isAway)) < 2 {
				return fmt.Errorf("%v has no pair in %v", d, homes)
			}
		}
		return c.placed("")()
	})
	c.checkRest()
	transfers, stopped, killed := c.count(observe.TransferForHome), c.Machine(1), c.Machine(2)
	stopped.Do(func(m *core.Member) { m.Leave(stopped.Kill) })
	c.Require("it stops", 15*time.Second, func() bool { return stopped.Process() == nil })
	killed.Kill()
	c.Settle(c.Now()+3*time.Second, c.placed(""))
	if n := c.count(observe.TransferForHome) - transfers; n > 1 {
		t.Errorf("%d leaderships left their homes meanwhile", n)
	}
}

func TestAClusterIsGivenRegionsWhileItServes(t *testing.T) {
	c := newCountry(t, 6, 3, func(cfg *cluster.Config) { cfg.Regions = nil })
	c.within(time.Minute, c.even())
	for i, m := range c.Machines {
		m.Do(func(member *core.Member) { member.Leave(m.Kill) })
		c.Require("it stops", 15*time.Second, func() bool { return m.Process() == nil })
		m.PlaceIn([]string{"east", "central", "west"}[i/2])
		m.Start()
		c.Require("it is ready", 15*time.Second, m.Ready)
	}
	c.setRules(home("west"))
	c.within(time.Minute, c.placed(""))
	if t.Log("the slowest write took", c.slowest); c.slowest > time.Second {
		t.Error("that is too long")
	}
}

func TestAHomeThatCannotLeadDoesNotKeepOthersFromLeading(t *testing.T) {
	c := newCountry(t, 3, 3, nil)
	c.setRules(home("east", "west"), home("east", "central"))
	c.within(time.Minute, c.placed(""))
	mend := c.Machine(1).HangDisk()
	c.Settle(c.Now()+10*time.Second, c.placed("east"))
	c.checkStill()
	mend()
	c.within(30*time.Second, c.placed(""))
}

func TestStoresThatSurviveAZoneServeLocallyWhileTheirRegionIsCutOff(t *testing.T) {
	c := newCountry(t, 9, 3, nil)
	c.setRules(keyrules.Placement{Home: []string{"east"}, Survive: keyrules.SurviveZone}, home("east"))
	c.within(time.Minute, c.placed(""))
	local := c.NewClient()
	local.Locate("east")
	var slowest time.Duration
	write := func(d time.Duration) {
		for end := c.Now() + d; c.Now() < end && c.Failure() == nil; c.Run(10 * time.Millisecond) {
			began, status := c.Now(), command.Unknown
			call := &command.Call{Request: command.Request{Key: key(c.IntN(storesPerRule)), Commands: []command.Command{{Op: command.Incr, N: 1}}}}
			call.Caller = command.CallerFunc(func(call *command.Call) { status, slowest = call.Status, max(slowest, c.Now()-began) })
			local.Submit([]*command.Call{call})
			c.Require("a write is done", 5*time.Second, func() bool { return status == command.Done })
		}
	}
	write(20 * time.Second)
	slowest = 0
	c.Isolate(c.InRegion("east")...)
	if write(3 * replaceAfter); slowest > 20*time.Millisecond {
		t.Errorf("a write took %v", slowest)
	}
}
