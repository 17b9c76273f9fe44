package directory

import (
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file is the one place that says what a range must survive, and whether some voters do. Placement, the operator's
// verbs and status all ask it.

// Survivability is what a fleet's nodes allow ranges to survive. No outage changes it. It is immutable.
type Survivability struct {
	fleet   *Fleet
	regions Regions
	// spread is the Demand of a range that no rule applies to.
	spread Demand
	// canHoldAll has the regions that can hold a range by themselves, and canHoldMost those that can hold its majority
	// in a cluster of two regions.
	canHoldAll, canHoldMost map[string]bool
}

// A Demand is what the voters of one range must be like. It asks only for what the fleet's nodes can give.
type Demand struct {
	fleet *Fleet
	// Within is the region that must have all voters, and MajorityIn the one that must have most. Either may be empty.
	Within, MajorityIn string
	// SurvivesRegion and SurvivesZone say that no region, or no zone, may have a majority.
	SurvivesRegion, SurvivesZone bool
}

// Survivability returns the fleet's.
func (f *Fleet) Survivability() *Survivability {
	s := &Survivability{fleet: f, regions: f.Regions(), canHoldAll: map[string]bool{}, canHoldMost: map[string]bool{}}
	s.spread = Demand{fleet: f, SurvivesRegion: s.regions.CanSurviveRegion(f.Replicas)}
	s.spread.SurvivesZone = s.spread.SurvivesRegion || s.activeNodesSurviveZone()
	for region, nodes := range s.regions {
		s.canHoldAll[region] = s.regions.CanSurviveZone(region, f.Replicas)
		s.canHoldMost[region] = len(s.regions) == 2 && len(activeOf(nodes)) > f.Replicas/2
	}
	return s
}

func activeOf(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State != Active })
}

// activeNodesSurviveZone reports whether no zone has a majority of any copyset, once all nodes are up. A draining node
// is not kept for the sake of its zone. Copysets are spread over regions first, so each region must be able to spread
// its own part of a set.
func (s *Survivability) activeNodesSurviveZone() bool {
	replicas, byRegion := s.fleet.Replicas, map[string][]Node{}
	var all []Node
	for _, n := range activeOf(s.fleet.Nodes) {
		if s.regions == nil {
			n.Region = ""
		} else if n.Region == "" {
			continue // it is given no range
		}
		all, byRegion[n.Region] = append(all, n), append(byRegion[n.Region], n)
	}
	if len(all) < replicas {
		return false
	}
	perRegion := MostPerRegion(all, replicas)
	for _, own := range byRegion {
		if Places(own, Node.FailureZone, replicas/2) < min(perRegion, len(own)) {
			return false
		}
	}
	return true
}

// FewestPerDomain returns how many of a copyset's places one region or zone must be allowed, for some nodes to fill
// them all. There must be as many nodes as places.
func FewestPerDomain(nodes []Node, domainOf func(Node) string, places int) int {
	most := 1
	for Places(nodes, domainOf, most) < places {
		most++
	}
	return most
}

// MostPerRegion returns how many places one region may have in a copyset of some nodes. It may have any minority, so
// that a home can have a pair of five.
func MostPerRegion(nodes []Node, places int) int {
	return max(FewestPerDomain(nodes, Node.RegionName, places), places/2)
}

// Regions returns the fleet's.
func (s *Survivability) Regions() Regions { return s.regions }

// SurvivesZone reports whether a range that no rule applies to can survive the loss of any one zone.
func (s *Survivability) SurvivesZone() bool { return s.spread.SurvivesZone }

// Demand returns what a placement comes to. One that cannot be met is met as far as it can be.
func (s *Survivability) Demand(p keyrules.Placement) Demand {
	if region := p.ConfinedTo(); s.canHoldAll[region] {
		return Demand{fleet: s.fleet, Within: region, SurvivesZone: true}
	}
	d := s.spread
	if len(p.Home) > 0 && s.canHoldMost[p.Home[0]] {
		d.MajorityIn = p.Home[0]
	}
	return d
}

// DemandOf returns a range's Demand.
func (s *Survivability) DemandOf(d *keyspace.Descriptor) Demand {
	return s.Demand(s.fleet.PlacementOf(d))
}

// Check says how some voters fall short of d, in words for an operator, or returns nil.
func (d Demand) Check(voters []keyspace.NodeID) error {
	inRegion, inZone, minority := map[string]int{}, map[string]int{}, len(voters)/2
	for _, id := range voters {
		n, _ := d.fleet.Node(id)
		inRegion[n.Region]++
		inZone[n.FailureZone()]++
		switch {
		case d.SurvivesRegion && inRegion[n.Region] > minority:
			return fmt.Errorf("most of its voters are in the region %q, whose loss would stop it", n.Region)
		case d.SurvivesZone && inZone[n.FailureZone()] > minority:
			return fmt.Errorf("most of its voters are in the zone %q, whose loss would stop it", n.FailureZone())
		case d.Within != "" && n.Region != d.Within:
			return fmt.Errorf("some of its voters have yet to move to the region %q", d.Within)
		}
	}
	if d.MajorityIn != "" && inRegion[d.MajorityIn] <= minority {
		return fmt.Errorf("most of its voters are outside its home %q, so the other region's loss would stop it",
			d.MajorityIn)
	}
	return nil
}

// Binding returns the part of d that not even a repair gives up. For the rest, a worse place is better than none.
func (d Demand) Binding() Demand {
	d.MajorityIn, d.SurvivesZone = "", d.Within != ""
	return d
}
