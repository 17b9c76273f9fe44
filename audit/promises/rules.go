//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// This file changes rules under a shop, takes regions away while the ranges follow, and judges where they come to lie.

// A Rule is one of `larch rule list --json`.
type Rule struct {
	Prefix   string
	Together bool
	Home     []string
	Survive  string
}

func (rule Rule) command() []string {
	words := []string{"rule", "set", rule.Prefix, "--home", strings.Join(rule.Home, ","), "--survive", rule.Survive}
	if rule.Together {
		words = append(words, "--together")
	}
	return words
}

// covered returns the ranges that have keys of the rule. Its prefix ends in a slash.
func (rule Rule) covered(ranges []Range) []Range {
	end := strings.TrimSuffix(rule.Prefix, "/") + "0"
	return slices.DeleteFunc(slices.Clone(ranges), func(r Range) bool {
		return r.Start >= end || r.End != "" && r.End <= rule.Prefix
	})
}

// probes stands for the start and the middle of the rule's keys, whatever ranges they are in.
func (rule Rule) probes() []Range {
	return []Range{{Start: rule.Prefix}, {Start: rule.Prefix + "scarce"}}
}

// misplaces reports whether a range's voters break the rule. Each node is a zone of its own.
func (rule Rule) misplaces(r Range, regionOf map[int]string) bool {
	voters, total := map[string]int{}, 0
	for _, p := range r.Replicas {
		if !p.Learner {
			voters[regionOf[p.Node]]++
			total++
		}
	}
	if rule.Survive == "zone" {
		return total < 3 || voters[rule.Home[0]] != total
	}
	return total < 3 || slices.ContainsFunc(regions, func(region string) bool { return 2*voters[region] > total })
}

// Planner is the operator of the trial changing-rules. It gives each lane a rule.
type Planner struct {
	*Shop
	rules    [lanes]Rule
	regionOf map[int]string // by the nodes' ids
}

func (t *Trial) changingRules() {
	t.regions = regions
	t.found(3 * len(regions))
	t.runShop(false, func(s *Shop) []Fault {
		p := &Planner{Shop: s, regionOf: map[int]string{}}
		for _, n := range s.all() {
			p.regionOf[int(num(s.id(n)[1:]))] = n.region
		}
		for lane := range lanes {
			p.redraw(lane)
		}
		p.refusesWhatCannotBeMet()
		return slices.Repeat([]Fault{{"lose-region-during-moves", "", p.duringMoves}, {"lose-region-at-rest", "", p.atRest}}, 6)
	})
}

// redraw replaces a lane's rule.
func (p *Planner) redraw(lane int) {
	rule := Rule{keyName(lane, 0)[:2], p.r.IntN(3) > 0, nil, pick(p.r, "region", "region", "zone")}
	for _, i := range p.r.Perm(len(regions))[:2] {
		rule.Home = append(rule.Home, regions[i])
	}
	p.do(rule.command()...)
	p.rules[lane] = rule
}

func (p *Planner) refusesWhatCannotBeMet() {
	for _, flags := range []string{"--home north", "--home east,north", "--survive zone", "--survive planet"} {
		out, accepted := p.larch(strings.Fields("rule set z/ " + flags)...)
		p.judge("P80", "rules/accepted", !accepted && out != "", "%s: %s", flags, out)
	}
}

// loseRegion kills, pauses or cuts off the region of the few, while the step runs with the nodes of both sides.
func (p *Planner) loseRegion(g Stage, step func(how string, lost, left []*Node)) {
	region := g.few[0].region
	lost := slices.DeleteFunc(g.all(), func(n *Node) bool { return n.region != region })
	how := pick(g.r, "killed", "paused", "cut off", "cut off")
	say("   %s is %s, under %v", region, how, p.rules)
	stage := g.on(lost, func() { step(how, lost, without(g.all(), lost)) })
	map[string]func(){"killed": stage.Kill, "paused": stage.Pause, "cut off": stage.Partition}[how]()
}

func (p *Planner) requireService(rule Rule, via *Node, kind string) bool {
	left := p.unserved(via, rule.probes(), now()+20*time.Second)
	return p.judge("P78", "rules/"+kind, left == nil, "at %v, through %s: %+v, %q", now(), via.name, rule, left)
}

// duringMoves takes a region away just after half of the rules have changed. Keys that had to survive that under both
// their rules must be served.
func (p *Planner) duringMoves(g Stage) {
	before := p.rules
	for _, lane := range g.r.Perm(lanes)[:lanes/2] {
		p.redraw(lane)
	}
	g.wait(0, 2)
	p.loseRegion(g, func(_ string, _, left []*Node) {
		for lane, rule := range p.rules {
			if rule.Survive == "region" && before[lane].Survive == "region" {
				p.requireService(rule, pick(g.r, left...), "region-had-a-majority")
			}
		}
		g.wait(1, 4)
	})
	p.settle()
	p.checkPlaces()
}

// atRest takes a region away once the ranges have followed. Each store must be served by the side that its rule names.
func (p *Planner) atRest(g Stage) {
	p.checkPlaces()
	p.loseRegion(g, func(how string, lost, left []*Node) {
		region := lost[0].region
		for _, rule := range p.rules {
			switch {
			case rule.Survive == "region" || rule.Home[0] != region:
				homes := slices.DeleteFunc(slices.Clone(rule.Home), func(home string) bool { return home == region })
				if p.requireService(rule, pick(g.r, left...), "region-had-a-majority") {
					p.requireLeaders(rule, homes[0], left[0])
				}
			case how == "cut off":
				p.requireService(rule, pick(g.r, lost...), "home-is-not-enough")
			}
		}
		p.requireProblem(how, region, left[0])
	})
}

// requireProblem requires that `larch status` names a lost region. The operator still reaches one that is only cut off
// from the other nodes, so any problem will do then.
func (p *Planner) requireProblem(how, region string, via *Node) {
	var status string
	isSaid := soon(10*time.Second, func() bool {
		status, _ = p.larch("status", "--addr", via.addr(0))
		_, problems, hasAny := strings.Cut(status, "PROBLEM")
		return hasAny && (how == "cut off" || strings.Contains(problems, region))
	})
	p.judge("P80 P38", "rules/lost-region-not-named", isSaid, "at %v: %s", now(), status)
}

// requireLeaders allows the leaderships 30 s to reach a home.
func (p *Planner) requireLeaders(rule Rule, home string, via *Node) {
	var ranges []Range
	led := soon(30*time.Second, func() bool {
		ranges = rule.covered(p.listing("--addr", via.addr(0)))
		return len(ranges) > 0 && !slices.ContainsFunc(ranges, func(r Range) bool { return p.regionOf[r.Leader] != home })
	})
	p.judge("P79", "rules/led-from-elsewhere", led, "at %v, not from %s: %+v has %+v", now(), home, rule, ranges)
}

// checkPlaces follows a success of `larch status --wait`.
func (p *Planner) checkPlaces() {
	ranges := p.ranges()
	for _, rule := range p.rules {
		for _, r := range rule.covered(ranges) {
			p.judge("P78", "rules/misplaced", !rule.misplaces(r, p.regionOf), "at %v: %+v has %+v", now(), rule, r)
		}
	}
	for _, rule := range p.rules {
		p.requireLeaders(rule, rule.Home[0], p.all()[0])
		if rule.Together { // the shop's own splits come again and again
			whole := soon(time.Minute, func() bool { return len(rule.covered(p.ranges())) == 1 })
			p.judge("P79", "rules/not-together", whole, "at %v: %+v has %+v", now(), rule, rule.covered(p.ranges()))
		}
	}
	var listed []Rule
	json.Unmarshal([]byte(p.do("rule", "list", "--json")), &listed)
	p.judge("P80", "rules/forgotten", fmt.Sprint(listed) == fmt.Sprint(p.rules), "%v, not %v", listed, p.rules)
}
