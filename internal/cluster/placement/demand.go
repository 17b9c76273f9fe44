package placement

import (
	"errors"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// This file says where the rules allow a range to be. The aims rank in this order, and none undoes a move that was made
// for an earlier one: what the range must survive, the health of its leader, its home, and balance.

// demand is what a range's placement comes to in one Layout. A rule that cannot be met is met as far as it can be.
type demand struct {
	*Layout
	within string // the one region that has all its replicas; empty if it is spread
	wish   wish   // if it is spread
}

func homesKey(homes []string) string { return strings.Join(homes, ",") }

func (l *Layout) demandOf(d *keyspace.Descriptor) demand {
	p := l.Fleet.PlacementOf(d)
	if len(p.Home) == 0 {
		return demand{Layout: l}
	}
	if p.Survive == keyrules.SurviveZone && l.hasLocalSets[p.Home[0]] {
		return demand{Layout: l, within: p.Home[0]}
	}
	return demand{Layout: l, wish: l.wishes[homesKey(p.Home)]}
}

// allows reports whether the range may be on one of the Layout's sets.
func (d demand) allows(set Copyset) bool {
	if d.within != "" {
		return d.countIn(set, d.within) == len(set)
	}
	for region, places := range d.wish {
		if d.countIn(set, region) < places {
			return false
		}
	}
	return len(d.isLocal) == 0 || !d.isLocal[keyOf(set)]
}

// isSurvivedBy reports whether some voters would keep a majority through any loss that the range must survive.
func (d demand) isSurvivedBy(voters Copyset) bool {
	domainOf := directory.Node.RegionName
	switch {
	case d.within != "" && d.countIn(voters, d.within) < len(voters):
		return false
	case d.within != "":
		domainOf = directory.Node.FailureZone
	case !d.survivesRegion:
		return true
	}
	nodes := make([]directory.Node, len(voters))
	for i, id := range voters {
		nodes[i], _ = d.Fleet.Node(id)
	}
	return directory.Places(nodes, domainOf, len(voters)/2) == len(voters)
}

func (l *Layout) regionOf(id keyspace.NodeID) string {
	n, _ := l.Fleet.Node(id)
	return n.Region
}

func (l *Layout) countIn(nodes Copyset, region string) (n int) {
	for _, id := range nodes {
		if l.regionOf(id) == region {
			n++
		}
	}
	return n
}

// mayVote reports whether r may have these voters next. Once no region or zone has a majority that it should not have,
// no step gives it one. A range that is short of voters is held to that too.
func (l *Layout) mayVote(r *Range, voters Copyset) bool {
	d := l.demandOf(r.Descriptor)
	return d.isSurvivedBy(voters) || !d.isSurvivedBy(r.StayingVoters())
}

var (
	errMisplaced    = errors.New("its replicas have yet to move to the regions in which they belong")
	errAwayFromHome = errors.New("it has yet to be led from its home")
)

// Misplacement says why r is not where the regions and the rules want it, or returns nil.
func (v *View) Misplacement(r *Range) error {
	if err := v.regions.Check(v.Fleet.PlacementOf(r.Descriptor), v.Fleet.Replicas); err != nil || v.regions == nil {
		return err
	}
	d, voters := v.demandOf(r.Descriptor), r.StayingVoters()
	if len(voters) > maxReplicas || !d.allows(voters) || !d.isSurvivedBy(voters) {
		return errMisplaced
	}
	shouldLead := func(id keyspace.NodeID) bool {
		entry, _ := v.Fleet.Node(id)
		return v.isNearerHome(r, id) && !v.isFull(id) && entry.State != directory.Draining
	}
	if slices.ContainsFunc(voters, shouldLead) {
		return errAwayFromHome
	}
	return nil
}

// isNearerHome reports whether r's rule had rather have a node lead it than this one.
func (v *View) isNearerHome(r *Range, id keyspace.NodeID) bool {
	return v.Fleet.HomeRank(r.Descriptor, id) < v.Fleet.HomeRank(r.Descriptor, v.Self)
}
