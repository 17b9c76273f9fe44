package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// This file says where the rules allow a range to be. The aims rank in this order, and none undoes a move that was made
// for an earlier one: what the range must survive, the health of its leader, its home, and balance.

// demand is a range's directory.Demand, and the copysets of one Layout that it allows.
type demand struct {
	*Layout
	directory.Demand
	wish wish // if it is spread
}

func homesKey(homes []string) string { return strings.Join(homes, ",") }

func (l *Layout) demandOf(d *keyspace.Descriptor) demand {
	p := l.Fleet.PlacementOf(d)
	return demand{Layout: l, Demand: l.survivability.Demand(p), wish: l.wishes[homesKey(p.Home)]}
}

// Allowed returns the copysets that a range may be on.
func (l *Layout) Allowed(d *keyspace.Descriptor) []Copyset {
	demand := l.demandOf(d)
	return slices.DeleteFunc(slices.Clone(l.Sets), func(set Copyset) bool { return !demand.allows(set) })
}

// allows reports whether the range may be on one of the Layout's sets.
func (d demand) allows(set Copyset) bool {
	if d.Within != "" {
		return d.countIn(set, d.Within) == len(set)
	}
	for region, places := range d.wish {
		if d.countIn(set, region) < places {
			return false
		}
	}
	return len(d.isLocal) == 0 || !d.isLocal[keyOf(set)]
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

// mayVote reports whether r may have these voters next. Once a range meets the binding part of its demand, no step
// undoes that. A range that is short of voters is held to that too.
func (l *Layout) mayVote(r *Range, voters Copyset) bool {
	d := l.survivability.DemandOf(r.Descriptor).Binding()
	return d.Check(voters) == nil || d.Check(r.StayingVoters()) != nil
}

var (
	errMisplaced    = errors.New("its replicas have yet to move to the regions in which they belong")
	errAwayFromHome = errors.New("it has yet to be led from its home")
	errLedByLeaver  = errors.New("it has yet to be led by a node that is not draining")
)

// Misplacement says why r is not where the regions and the rules want it, or returns nil.
func (v *View) Misplacement(r *Range) error {
	err := cmp.Or(v.Fleet.RulesErr, v.regions.Check(v.Fleet.PlacementOf(r.Descriptor), v.Fleet.Replicas))
	if err != nil || v.regions == nil {
		return err
	}
	d, voters := v.demandOf(r.Descriptor), r.StayingVoters()
	ofRegions := d.Binding()
	ofRegions.OutlastsRegion = d.OutlastsRegion
	if len(voters) > maxReplicas || !d.allows(voters) || ofRegions.Check(voters) != nil {
		return errMisplaced
	}
	for _, id := range voters {
		entry, _ := v.Fleet.Node(id)
		switch {
		case !v.hadBetterLead(r, id) || v.isFull(id) || entry.State == directory.Draining:
		case v.isKeptWhileDraining():
			return errLedByLeaver
		default:
			return fmt.Errorf("%w, where n%d %s", errAwayFromHome, id, v.whyNotLeading(r, id))
		}
	}
	return nil
}

// whyNotLeading says what keeps Homeward from choosing a voter.
func (v *View) whyNotLeading(r *Range, id keyspace.NodeID) string {
	switch n := v.Nodes[id]; {
	case n == nil || n.Down:
		return "does not answer"
	case v.pressed(id):
		return "has more work than it can do"
	case n.Slow:
		return "is slow"
	case n.Closed:
		return "is stopping, or has only just come back"
	case !v.works(r, id):
		return "is behind"
	}
	return "takes it once it has been well for some seconds, and has the range in memory"
}

// hadBetterLead reports whether another node should lead r in place of this one, whatever their loads.
func (v *View) hadBetterLead(r *Range, id keyspace.NodeID) bool {
	return v.isKeptWhileDraining() || v.Fleet.HomeRank(r.Descriptor, id) < v.Fleet.HomeRank(r.Descriptor, v.Self)
}

// isKeptWhileDraining reports whether this node is draining, and yet cannot be spared. Its leaderships would otherwise
// stay for as long as its replicas do.
func (v *View) isKeptWhileDraining() bool {
	self, _ := v.Fleet.Node(v.Self)
	return self.State == directory.Draining && len(v.Of(v.Self)) > 0
}
