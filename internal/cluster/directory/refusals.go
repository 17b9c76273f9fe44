package directory

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file refuses an operator's change that would end a survival which the cluster has. It compares the demands that
// the nodes can meet before the change with those that they can meet after it.

// ErrSurvivesLess ends the refusal of such a change. An operator who means it can overrule it.
var ErrSurvivesLess = errors.New("if that is meant, add --survive-less")

// ErrDispensableNeedsUpgrade refuses to record that a node is Dispensable while some nodes might not read that.
var ErrDispensableNeedsUpgrade = fmt.Errorf("to give up a node that a region needs takes format %v: "+
	"start every node with this build, and run larch upgrade finalize", formats.V12)

// counting returns f as if the nodes that do not count had been removed.
func (f *Fleet) counting(counts func(Node) bool) *Fleet {
	less := *f
	less.Nodes = slices.Clone(f.Nodes)
	for i, n := range less.Nodes {
		if !counts(n) {
			less.Nodes[i].State = Removed
		}
	}
	return &less
}

// CheckLeaving says what ranges would cease to survive without a node. Each check counts other nodes: first all that
// hold replicas, then those that are to stay, and then those of them that are up.
func (f *Fleet) CheckLeaving(leaver keyspace.NodeID) error {
	present := f.counting(func(Node) bool { return true })
	i, known := present.search(leaver)
	if !known || present.Nodes[i].State == Removed || present.Nodes[i].Dispensable {
		return nil
	}
	present.Nodes[i].State, present.Nodes[i].Gone = Active, false
	for _, counts := range waysToCount {
		before := present.counting(counts)
		after := before.counting(func(n Node) bool { return n.ID != leaver })
		why := checkLoss(before, after)
		if why == nil {
			continue
		}
		if region := present.Nodes[i].Region; region != "" && len(after.Regions()[region]) == 0 {
			why = fmt.Errorf("no other node of the region %s is up and can take over, and %w", region, why)
		}
		return fmt.Errorf("without n%d, %w; first add a node in its place, or %w", leaver, why, ErrSurvivesLess)
	}
	return nil
}

var waysToCount = []func(Node) bool{
	func(Node) bool { return true },
	func(n Node) bool { return n.State == Active },
	Node.InService,
}

// checkSurvival says what the ranges would cease to survive, if they had so many replicas.
func (f *Fleet) checkSurvival(replicas int) error {
	for _, counts := range waysToCount {
		before, after := f.counting(counts), f.counting(counts)
		after.Replicas = replicas
		if why := checkLoss(before, after); why != nil {
			remedy := "add nodes to the smaller regions or zones"
			if f.Regions() == nil {
				lacking := replicas - Places(activeOf(after.Nodes), Node.FailureZone, replicas/2)
				remedy = fmt.Sprintf("add %d more to the nodes of the smaller zones", lacking)
			}
			return fmt.Errorf("with %d replicas, %w; first %s, or %w", replicas, why, remedy, ErrSurvivesLess)
		}
	}
	return nil
}

// checkLoss says what some keys survive in one fleet, and not in another that has the same rules.
func checkLoss(before, after *Fleet) error {
	was, would := before.Survivability(), after.Survivability()
	for prefix, p := range before.Rules.Placements() {
		switch old, next := was.Demand(p), would.Demand(p); {
		case old.Within != "" && next.Within == "":
			return fmt.Errorf("the region %s could no longer hold the keys under %q with no zone having most of their "+
				"replicas, as --survive zone asks", old.Within, prefix)
		case old.MajorityIn != "" && next.MajorityIn == "" && len(would.regions) > 1:
			return fmt.Errorf("the region %s could no longer have most of the replicas of the keys under %q, "+
				"so the loss of the other region would stop them", old.MajorityIn, prefix)
		}
	}
	switch old, next := was.spread, would.spread; {
	case old.SurvivesRegion && !next.SurvivesRegion:
		return errors.New("one region would have most of some ranges' replicas, so its loss would stop them")
	case old.SurvivesZone && !next.SurvivesZone:
		return errors.New("one zone would have most of some ranges' replicas, so its loss would stop them")
	case old.OutlastsRegion && !next.OutlastsRegion:
		return errors.New("one region would have all replicas, so none would outlast its loss")
	}
	return checkZoneLoss(was, would)
}

// checkZoneLoss names some keys under a rule that survive the loss of a zone in one fleet, and not in another.
func checkZoneLoss(was, would *Survivability) error {
	if would.spread.SurvivesZone {
		return nil // no rule asks for less
	}
	before, after := was.fleet.Rules, would.fleet.Rules
	for _, rules := range []keyrules.Set{before, after} {
		for prefix := range rules.Placements() {
			if was.Demand(before.At(prefix).Placement).SurvivesZone && !would.Demand(after.At(prefix).Placement).SurvivesZone {
				return fmt.Errorf("one zone would have most of the replicas of some keys under %q, "+
					"so its loss would stop them", prefix)
			}
		}
	}
	return nil
}

// checkMajorityAtHome says why a home in a cluster of two regions cannot have the majority of its ranges' voters.
func (s *Survivability) checkMajorityAtHome(p keyrules.Placement) error {
	if len(s.regions) != 2 || len(p.Home) == 0 || len(s.regions[p.Home[0]]) == 0 || s.canHoldMost[p.Home[0]] {
		return nil
	}
	return fmt.Errorf("the region %s needs %d active nodes to have most of a range's replicas, "+
		"so the loss of the other region would stop its keys", p.Home[0], s.fleet.Replicas/2+1)
}
