package rebalancer_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// Each layout keeps about 70 MiB until the process ends, so try many in batches, with -run.
var survivalSeeds = flag.Uint64("survival-seeds", 8, "how many layouts the test of survival tries")

var (
	survivalPrefixes = strings.Fields("s/*/ s/*/ s/ s/1/ s/2/ s/*/log/ */")
	// The first keys are written at once. The rest are only read, as keys that have yet to be written.
	writtenKeys  = strings.Fields("a s/1/a s/1/z s/2/a s/2/log/1 s/3/a")
	survivalKeys = slices.Concat(writtenKeys, strings.Fields("s/1/log/1 s/15/a s/4/a s/index t/1 w"))
)

// trial is a cluster whose operator does things at random, and which loses a zone or a region at random moments.
type trial struct {
	*fleet
	dice *rand.Rand
	// rules has each version since the ranges were last seen to follow one. A key may still be where any of them asks.
	rules []keyrules.Set
}

// The simulator's audit also judges every step of every move meanwhile.
func TestEveryKeySurvivesWhatItsRulesSayAtAnyMoment(t *testing.T) {
	for seed := range *survivalSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice, hasRegions := rand.New(rand.NewPCG(seed, 5)), seed%4 != 3
			nodes := 4 + dice.IntN(3)
			if hasRegions {
				nodes += 3 // so that the east has three zones
			}
			c := &trial{dice: dice, rules: []keyrules.Set{{}}, fleet: newFleet(t, nodes, 3, func(cfg *cluster.Config) {
				if cfg.Rebalancer.ReplaceAfter, cfg.Rebalancer.MergeAfter = time.Hour, 5*time.Second; hasRegions {
					cfg.Geography = cluster.ThreeRegions()
				}
			})}
			for _, key := range writtenKeys {
				c.put(key, 1)
			}
			operations := []func(){
				c.changeRule, c.changeRule, c.changeRule, c.drainOrActivate, c.resize, c.splitAnywhere,
			}
			if !hasRegions {
				operations = append(operations[3:], c.drainOrActivate)
			}
			for range 5 {
				for range 1 + dice.IntN(3) {
					operations[dice.IntN(len(operations))]()
				}
				if dice.IntN(2) == 0 {
					c.awaitRules()
				}
				c.Run(time.Duration(dice.Int64N(int64(3 * time.Second))))
				c.loseDomain(hasRegions && dice.IntN(3) > 0)
			}
			c.awaitRules()
		})
	}
}

// operate gives a command to a node that has caught up on the directory, and waits for its outcome.
func (c *trial) operate(give func(m *core.Member, done func(error))) {
	outcome := errors.New("no answer")
	c.Machine(1).Do(func(m *core.Member) {
		m.Directory.CatchUp(func(error) { give(m, func(err error) { outcome = err }) })
	})
	c.Settle(c.Now()+20*time.Second, func() error { return outcome })
}

func (c *trial) changeRule() {
	inEast := keyrules.Placement{Home: []string{"east"}, Survive: keyrules.SurviveZone}
	placements := []keyrules.Placement{inEast, inEast, inEast, home("west"), {Survive: keyrules.SurviveRegion}, {}}
	r := keyrules.Rule{Prefix: survivalPrefixes[c.dice.IntN(len(survivalPrefixes))], Together: c.dice.IntN(2) == 0}
	r.Placement = placements[c.dice.IntN(len(placements))]
	c.operate(func(m *core.Member, done func(error)) {
		fleet := m.Directory.Fleet()
		next, _ := fleet.Rules.Without(r.Prefix).With(r) // a rule without a setting is only removed
		if fleet.CheckRuleChange(next, r.Prefix) != nil {
			done(nil)
			return
		}
		c.t.Logf("the rules are %+v", next.Rules())
		c.rules = append(c.rules, next)
		m.Directory.SetRules(fleet.RulesVersion, next, done)
	})
}

func (c *trial) drainOrActivate() {
	id := c.Machines[c.dice.IntN(len(c.Machines))].ID
	c.operate(func(m *core.Member, done func(error)) {
		fleet := m.Directory.Fleet()
		isLeaving := func(n directory.Node) bool { return n.State != directory.Active }
		active := slices.DeleteFunc(slices.Clone(fleet.Nodes), isLeaving)
		state := directory.Active
		if n, _ := fleet.Node(id); n.State == state && len(active) > fleet.Replicas && fleet.CheckLeaving(id) == nil {
			state = directory.Draining
		}
		c.t.Logf("n%d is %v", id, state)
		m.SetState(id, state, done)
	})
}

func (c *trial) resize() {
	c.operate(func(m *core.Member, done func(error)) {
		replicas, version := m.Directory.Replicas()
		if replicas = 3 + 5 - replicas; m.Directory.Fleet().CheckReplicas(replicas) != nil {
			done(nil)
			return
		}
		c.t.Logf("ranges have %d replicas", replicas)
		m.Directory.SetReplicas(version, replicas, done)
	})
}

func (c *trial) splitAnywhere() { c.splitAt(survivalKeys[c.dice.IntN(len(survivalKeys))]) }

// awaitRules waits as larch status --wait does. Each key that has been written must then be just where its rule says.
func (c *trial) awaitRules() {
	c.Run(time.Second) // for all nodes to hear
	c.within(2*time.Minute, c.follows)
	c.rules = c.rules[len(c.rules)-1:]
	for _, key := range writtenKeys {
		p := c.rules[0].RangeAt(key).Placement
		if d := c.RangeOf(key); len(c.Config.Regions) > 0 && !c.Survives(d, p) {
			c.t.Fatalf("%s has %+v, and is in %v", key, p, d)
		}
	}
}

// loseDomain kills a zone or a region. Every key must be served, unless a rule has confined it to that region.
func (c *trial) loseDomain(isRegion bool) {
	victim, domainOf := c.Machines[c.dice.IntN(len(c.Machines))], (*cluster.Machine).Zone
	if isRegion {
		victim, domainOf = c.Machines[c.dice.IntN(4)], (*cluster.Machine).Region // half of the time the east
	}
	c.t.Logf("%s is lost", domainOf(victim))
	isElsewhere := func(m *cluster.Machine) bool { return domainOf(m) != domainOf(victim) }
	lost := slices.DeleteFunc(slices.Clone(c.Machines), isElsewhere)
	for _, m := range lost {
		m.Kill()
	}
	for _, key := range survivalKeys {
		confines := func(rules keyrules.Set) bool { return rules.At(key).ConfinedTo() == victim.Region() }
		if !isRegion || !slices.ContainsFunc(c.rules, confines) {
			c.do(key, command.Command{Op: command.Get})
		}
	}
	for _, m := range lost {
		m.Start()
	}
	isUnready := func(m *cluster.Machine) bool { return !m.Ready() }
	c.Require("they are ready", time.Minute, func() bool { return !slices.ContainsFunc(lost, isUnready) })
	c.within(2*time.Minute, nil)
}
