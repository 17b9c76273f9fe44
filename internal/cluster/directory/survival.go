package directory

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file says which homes and which survival a fleet's nodes can give. Package placement then gives them.

// Regions has the nodes of each region, but for those that are removed or Dispensable. A node that is away or draining
// still counts, so no outage changes what a range must survive.
type Regions map[string][]Node

// Regions returns nil until every node that may hold a range has a region. Otherwise the first few nodes to be given
// theirs would have to hold all ranges. From then on, a node without a region is given nothing.
func (f *Fleet) Regions() Regions {
	var regions Regions
	for _, n := range f.Nodes {
		switch {
		case n.State == Removed || n.Dispensable:
		case n.Region != "":
			if regions == nil {
				regions = Regions{}
			}
			regions[n.Region] = append(regions[n.Region], n)
		case len(f.Copysets) == 0 || f.IsInACopyset(n.ID):
			return nil
		}
	}
	return regions
}

// Admit reports whether a node may be given a range. Once regions count, one without a region may not: it could stand
// in any of them.
func (r Regions) Admit(n Node) bool { return r == nil || n.Region != "" }

// IsInACopyset reports whether a node is in a published copyset.
func (f *Fleet) IsInACopyset(id keyspace.NodeID) bool {
	return slices.ContainsFunc(f.Copysets, func(set Copyset) bool { return slices.Contains(set, id) })
}

// RegionName is what Places counts by to survive a region, as Node.FailureZone is to survive a zone.
func (n Node) RegionName() string { return n.Region }

// Places returns how many of a range's replicas some nodes can hold, if no one domain may hold more than so many.
func Places(nodes []Node, domainOf func(Node) string, most int) (places int) {
	sizes := map[string]int{}
	for _, n := range nodes {
		domain := domainOf(n)
		if sizes[domain]++; sizes[domain] <= most {
			places++
		}
	}
	return places
}

// CanSurviveRegion reports whether a range with so many replicas can have only a minority in each region.
func (r Regions) CanSurviveRegion(replicas int) bool {
	places := 0
	for _, nodes := range r {
		places += min(len(nodes), replicas/2)
	}
	return places >= replicas
}

// CanSurviveZone reports whether one region can hold all of a range's replicas, with only a minority in each zone.
func (r Regions) CanSurviveZone(region string, replicas int) bool {
	return Places(r[region], Node.FailureZone, replicas/2) >= replicas
}

// Check says why ranges with so many replicas cannot have a placement, in words for an operator.
func (r Regions) Check(p keyrules.Placement, replicas int) error {
	if p.IsZero() {
		return nil
	}
	if len(r) == 0 {
		return errors.New("--home and --survive need every node to have been started with --region")
	}
	names := strings.Join(slices.Sorted(maps.Keys(r)), ", ")
	for _, home := range p.Home {
		if len(r[home]) == 0 {
			return fmt.Errorf("no node is in the region %q; the cluster has %s", home, names)
		}
	}
	switch {
	case p.Survive == keyrules.SurviveDefault:
	case replicas == 1:
		return errors.New("a range with one replica survives the loss of nothing")
	case p.Survive == keyrules.SurviveRegion && len(r) < 3:
		return fmt.Errorf("--survive region needs nodes in three regions, and the cluster has only %s", names)
	case p.Survive == keyrules.SurviveRegion && !r.CanSurviveRegion(replicas):
		return fmt.Errorf("--survive region needs %d nodes, of which at most %d are in any one region", replicas, replicas/2)
	case p.Survive == keyrules.SurviveZone && len(p.Home) == 0:
		return errors.New("--survive zone needs a --home, from this rule or from one with a shorter prefix")
	case p.Survive == keyrules.SurviveZone && !r.CanSurviveZone(p.Home[0], replicas):
		return fmt.Errorf("--survive zone needs %d nodes in the region %q, of which at most %d can be in any one --zone",
			replicas, p.Home[0], replicas/2)
	}
	return nil
}

// placementUnder returns what the rules ask for the keys under one's prefix, where no longer prefix says otherwise.
func placementUnder(rules keyrules.Set, r keyrules.Rule) keyrules.Placement {
	return rules.At(r.Prefix).Placement // a star matches itself, as it does any segment
}

// CheckRuleChange says why the fleet's nodes could not meet the homes and the survival that next asks for, in words for
// an operator. next is the fleet's rules after the one with this prefix has been set or removed.
//
// What the change leaves as it was is not judged, so one rule that can no longer be met does not bar all others. Nodes
// that are draining do not count. An error that is ErrSurvivesLess is the only objection.
func (f *Fleet) CheckRuleChange(next keyrules.Set, prefix string) error {
	staying := f.counting(func(n Node) bool { return n.State == Active })
	regions := staying.Regions()
	for _, r := range next.Rules() {
		p := placementUnder(next, r)
		isSetAnew := r.Prefix == prefix && !r.Placement.IsZero()
		if !isSetAnew && p.Equal(placementUnder(f.Rules, r)) {
			continue
		}
		if err := regions.Check(p, f.Replicas); err != nil && r.Prefix == prefix {
			return err
		} else if err != nil {
			return fmt.Errorf("the rule for %q could then not be met: %w", r.Prefix, err)
		}
	}
	for c, why := range regions.unmetCrossings(next, f.Replicas) {
		if !next.At(c.Prefix).Placement.Equal(f.Rules.At(c.Prefix).Placement) {
			return fmt.Errorf("the keys under %q would have --survive zone from %q and their --home from %q, and %w; "+
				"first give them a rule of their own", c.Prefix, c.A.Prefix, c.B.Prefix, why)
		}
	}
	set, _ := next.Find(prefix)
	if why := staying.Survivability().checkMajorityAtHome(set.Placement); why != nil {
		return fmt.Errorf("%w; first add nodes there, or %w", why, ErrSurvivesLess)
	}
	changed := *staying
	changed.Rules = next
	if why := checkZoneLoss(staying.Survivability(), changed.Survivability()); why != nil {
		return fmt.Errorf("%w; first add nodes in another zone, or %w", why, ErrSurvivesLess)
	}
	return nil
}

// unmetCrossings yields the keys that have their survival from one rule and their home from another, and cannot have
// both. That takes --survive zone, since every other setting can be met or not by itself.
func (r Regions) unmetCrossings(rules keyrules.Set, replicas int) iter.Seq2[keyrules.Crossing, error] {
	canHoldAll := map[string]bool{}
	for region := range r {
		canHoldAll[region] = r.CanSurviveZone(region, replicas)
	}
	survivesZone := func(rule keyrules.Rule) bool { return rule.Survive == keyrules.SurviveZone }
	hasSmallHome := func(rule keyrules.Rule) bool { return len(rule.Home) > 0 && !canHoldAll[rule.Home[0]] }
	return func(yield func(keyrules.Crossing, error) bool) {
		for c := range rules.Crossings(survivesZone, hasSmallHome) {
			p := rules.At(c.Prefix).Placement
			isDecisive := p.Equal(keyrules.Placement{Home: c.B.Home, Survive: c.A.Survive}) // no longer prefix overrules them
			if isDecisive && !yield(c, r.Check(p, replicas)) {
				return
			}
		}
	}
}

// unmetRule says why the first rule that ranges with so many replicas could not meet cannot be met.
func (f *Fleet) unmetRule(replicas int) (prefix string, why error) {
	regions := f.Regions()
	for _, r := range f.Rules.Rules() {
		if err := regions.Check(placementUnder(f.Rules, r), replicas); err != nil {
			return r.Prefix, err
		}
	}
	for c, why := range regions.unmetCrossings(f.Rules, replicas) {
		return c.A.Prefix, fmt.Errorf("the keys under %q have their --home from %q, and %w", c.Prefix, c.B.Prefix, why)
	}
	return "", nil
}

// A Shortfall is a way in which a fleet cannot place its ranges as it is asked to. Its words are for an operator.
type Shortfall struct{ Why, Advice string }

// Shortfalls returns the fleet's, with at most one of each kind.
func (f *Fleet) Shortfalls() (all []Shortfall) {
	if prefix, why := f.unmetRule(f.Replicas); why != nil {
		all = append(all, Shortfall{
			Why:    fmt.Sprintf("the rule for %q can no longer be met, since %v", prefix, why),
			Advice: "add nodes, or change the rule",
		})
	}
	if f.RulesErr != nil {
		all = append(all, Shortfall{
			Why: f.RulesErr.Error(), Advice: "set them all again, the first with --survive-less",
		})
	}
	s := f.Survivability()
	regions := s.regions
	if len(regions) >= 3 && f.Replicas > 1 && !s.spread.SurvivesRegion {
		all = append(all, Shortfall{
			Why:    "one region holds most of each range's replicas, so its loss would stop them",
			Advice: "add nodes to the smaller regions",
		})
	}
	for _, r := range f.Rules.Rules() {
		if why := s.checkMajorityAtHome(r.Placement); why != nil {
			all = append(all, Shortfall{
				Why:    fmt.Sprintf("for the rule for %q, %v", r.Prefix, why),
				Advice: "add nodes there, or change the rule",
			})
			break
		}
	}
	hasRegion := func(n Node) bool { return n.State != Removed && n.Region != "" }
	lacking := slices.IndexFunc(f.Nodes, func(n Node) bool { return n.State == Active && n.Region == "" })
	if lacking >= 0 && slices.ContainsFunc(f.Nodes, hasRegion) {
		effect := "no range is placed by region"
		if regions != nil {
			effect = "it is given no range"
		}
		all = append(all, Shortfall{
			Why:    fmt.Sprintf("n%d has no region, so %s", f.Nodes[lacking].ID, effect),
			Advice: "restart it with --region",
		})
	}
	return all
}

// HomeRank returns how far down a range's homes a node's region is. It is zero for the first home, and for every node
// if the range has no home.
func (f *Fleet) HomeRank(d *keyspace.Descriptor, id keyspace.NodeID) int {
	if f.Rules.IsEmpty() || d.IsDirectory() {
		return 0
	}
	homes := f.Rules.At(d.Start).Home // as in PlacementOf, which would also look at the rest of the span
	n, _ := f.Node(id)
	if rank := slices.Index(homes, n.Region); rank >= 0 {
		return rank
	}
	return len(homes)
}

// PlacementOf returns what the rules ask for a range. No rule applies to the directory's.
func (f *Fleet) PlacementOf(d *keyspace.Descriptor) keyrules.Placement {
	if f.Rules.IsEmpty() || d.IsDirectory() {
		return keyrules.Placement{}
	}
	return f.Rules.Of(d.Span)
}
