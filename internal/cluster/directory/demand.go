package directory

import (
	"errors"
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
	// active has the nodes that are to hold ranges, by region. All are in the empty region if regions do not count.
	active map[string][]Node
	// perRegion is the most places that one region has in a copyset of those. It is zero if they are too few for one.
	perRegion int
	// lopsided has the regions in which one zone can have a copyset's majority, since sets are spread over regions first.
	lopsided []string
}

// A Demand is what the voters of one range must be like. It asks only for what the fleet's nodes can give.
type Demand struct {
	fleet *Fleet
	// Within is the region that must have all voters, and MajorityIn the one that must have most. Either may be empty.
	Within, MajorityIn string
	// SurvivesRegion and SurvivesZone say that no region, or no zone, may have a majority.
	SurvivesRegion, SurvivesZone bool
	// OutlastsRegion says that no region may have all voters, so that a copy is left to recover from.
	OutlastsRegion bool
}

// Survivability returns the fleet's.
func (f *Fleet) Survivability() *Survivability {
	s := &Survivability{fleet: f, regions: f.Regions(), canHoldAll: map[string]bool{}, canHoldMost: map[string]bool{}}
	s.active = map[string][]Node{}
	s.surveyActiveNodes()
	s.spread = Demand{fleet: f, SurvivesRegion: s.regions.CanSurviveRegion(f.Replicas)}
	s.spread.SurvivesZone, s.spread.OutlastsRegion = s.survivesZone(nil), f.Replicas > 1 && len(s.active) > 1
	for region, nodes := range s.regions {
		s.canHoldAll[region] = s.regions.CanSurviveZone(region, f.Replicas)
		s.canHoldMost[region] = len(s.regions) == 2 && len(activeOf(nodes)) > f.Replicas/2
	}
	return s
}

func activeOf(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.State != Active })
}

// surveyActiveNodes works out what the copysets are like once all nodes are up. A draining node is not kept for the
// sake of its zone, or of a second region.
func (s *Survivability) surveyActiveNodes() {
	replicas := s.fleet.Replicas
	var all []Node
	for _, n := range activeOf(s.fleet.Nodes) {
		if s.regions == nil {
			n.Region = ""
		}
		if s.regions.Admit(n) {
			all, s.active[n.Region] = append(all, n), append(s.active[n.Region], n)
		}
	}
	if len(all) < replicas {
		return
	}
	s.perRegion = MostPerRegion(all, replicas)
	for region, own := range s.active {
		if Places(own, Node.FailureZone, replicas/2) < min(s.perRegion, len(own)) {
			s.lopsided = append(s.lopsided, region)
		}
	}
}

// survivesZone reports whether no zone has a majority of any copyset that a range with these homes may be on. That
// takes the homes to leave each lopsided region only a minority of the places.
func (s *Survivability) survivesZone(homes []string) bool {
	if s.spread.SurvivesRegion {
		return true
	}
	if len(s.lopsided) == 0 {
		return s.perRegion > 0
	}
	replicas := s.fleet.Replicas
	atHome := PlacesAtHome(homes, func(region string) int { return len(s.active[region]) }, s.perRegion, replicas)
	open := replicas
	for _, places := range atHome {
		open -= places
	}
	return !slices.ContainsFunc(s.lopsided, func(region string) bool { return atHome[region]+open > replicas/2 })
}

// PlacesAtHome gives each home in turn as many of a copyset's places as it has nodes for, and as one region may have.
func PlacesAtHome(homes []string, nodesIn func(region string) int, perRegion, places int) map[string]int {
	atHome := map[string]int{}
	for _, home := range homes {
		if own := min(nodesIn(home), perRegion, places); own > 0 {
			atHome[home], places = own, places-own
		}
	}
	return atHome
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
	d.SurvivesZone = d.SurvivesZone || len(p.Home) > 0 && s.survivesZone(p.Home)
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
	if delete(inRegion, ""); d.OutlastsRegion && len(inRegion) < 2 { // a node without a region may stand in any
		return errors.New("it has voters in only one region, so no copy would outlast that region's loss")
	}
	if d.MajorityIn != "" && inRegion[d.MajorityIn] <= minority {
		return fmt.Errorf("most of its voters are outside its home %q, so the other region's loss would stop it",
			d.MajorityIn)
	}
	return nil
}

// Binding returns the part of d that not even a repair gives up. For the rest, a worse place is better than none.
func (d Demand) Binding() Demand {
	d.MajorityIn, d.SurvivesZone, d.OutlastsRegion = "", d.Within != "", false
	return d
}
