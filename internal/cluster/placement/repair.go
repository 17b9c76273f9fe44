package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// Destination returns the copyset that a range which is not Settled should be on: of those that its rules allow, the
// one that it is nearest to. So a move that lost its leader is undone if the new voters have yet to be named, and
// finished if they have been. If no copyset can take the range, it returns its present voters, and more if those are
// too few.
func (v *View) Destination(r *Range) Copyset {
	if r.IsJoint() {
		return r.unbroken(r.StayingVoters())
	}
	var best Copyset
	var bestRank [3]float64
	demand := v.demandOf(r.Descriptor)
	consider := func(sets []Copyset) {
		for _, set := range sets {
			rank, viable := v.nearness(r, set)
			if viable && demand.allows(set) && (best == nil || slices.Compare(rank[:], bestRank[:]) > 0) {
				best, bestRank = set, rank
			}
		}
	}
	for _, m := range r.Members {
		consider(v.Of(m.Node))
	}
	if best == nil {
		// Start at a place of the range's own, so that a node's ranges do not all go one way.
		allowed := v.Allowed(r.Descriptor)
		start := int(scramble(v.Self, int(r.ID)) % uint64(max(len(allowed), 1)))
		for some := range slices.Chunk(slices.Concat(allowed[start:], allowed[:start]), neighbours) {
			if consider(some); best != nil {
				break
			}
		}
	}
	if best != nil {
		return best
	}
	return v.widen(r)
}

// widen returns r's voters, and any nodes that will make up for those that it lacks. Otherwise a recovered range would
// have one copy for as long as every copyset has a node that is away. A voter is as good as lacking if it is down, and
// an operator wants it gone.
//
// If the others are no majority of what r should have, or the operator has accepted that, a worse place is better than
// none. Otherwise r can wait for the copysets to be mended, and gives up no part of its demand.
func (v *View) widen(r *Range) Copyset {
	widest, demand := r.StayingVoters(), v.survivability.DemandOf(r.Descriptor)
	isGivenUp := func(id keyspace.NodeID) bool {
		entry, _ := v.Fleet.Node(id)
		return v.down(id) && entry.State != directory.Active && len(v.Of(id)) == 0
	}
	voters := slices.DeleteFunc(r.StayingVoters(), isGivenUp)
	isDispensable := func(id keyspace.NodeID) bool { entry, _ := v.Fleet.Node(id); return entry.Dispensable }
	if len(voters) <= v.Fleet.Replicas/2 || slices.ContainsFunc(widest, isDispensable) {
		demand = demand.Binding()
	}
	// A range that can bear a failure already grows only to where it belongs, even if it is not there now.
	mayFallShort := (len(voters) < 3 || len(voters) < len(widest)) && demand.Check(widest) != nil
	fewest := min(len(widest), v.Fleet.Replicas)
	for wider := voters; len(wider) < v.Fleet.Replicas; {
		id := v.bestAddition(r, wider)
		if id == 0 {
			break
		}
		// No range grows to four voters: see fewestVoters.
		wider = with(wider, id)
		isEnough := len(wider) == fewest || len(wider) > fewest && len(wider) != 4
		if isEnough && (mayFallShort || demand.Check(wider) == nil) {
			widest = wider
		}
	}
	return widest
}

// bestAddition returns the node that had best vote beside some others, or zero if no node can. It prefers one that is
// known to be up, then the region and the zone that have the fewest, and then one that is a learner already.
func (v *View) bestAddition(r *Range, voters Copyset) (best keyspace.NodeID) {
	within := v.survivability.DemandOf(r.Descriptor).Within
	var bestRank [6]uint64
	for _, n := range v.Fleet.Nodes {
		_, isMember := r.On(n.ID)
		if !n.InService() || !v.regions.Admit(n) {
			continue
		}
		if slices.Contains(voters, n.ID) || v.down(n.ID) || !isMember && v.refuses(n.ID) {
			continue
		}
		var inRegion, inZone uint64
		for _, id := range voters {
			other, _ := v.Fleet.Node(id)
			inRegion += oneIf(other.Region == n.Region)
			inZone += oneIf(other.FailureZone() == n.FailureZone())
		}
		rank := [6]uint64{
			oneIf(v.Nodes[n.ID] == nil && !isMember), oneIf(within != "" && n.Region != within),
			inRegion, inZone, oneIf(!isMember), scramble(n.ID, int(r.ID)),
		}
		if best == 0 || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = n.ID, rank
		}
	}
	return best
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// nearness ranks a copyset as a destination for r: by the replicas already there, then
// by having the leader, which a finishing move has just chosen, then by lightness.
func (v *View) nearness(r *Range, set Copyset) (rank [3]float64, viable bool) {
	for _, id := range set {
		switch m, member := r.On(id); {
		case r.isBroken(id) && !v.down(id): // its node must be sent the range again
		case member && !m.Learner && !v.down(id):
			rank[0] += 4
		case member && !m.Learner:
			rank[0] += 3
		case v.down(id) || !member && v.refuses(id):
			return rank, false
		case member:
			rank[0] += 0.5
		}
		if id == v.Self {
			rank[1] = 1
		}
		if n := v.Nodes[id]; n != nil {
			rank[2] -= n.Held[Count]
		}
	}
	return rank, true
}

// Endangered reports whether r has fewer voters that work than it should. One that is only waiting to grow is not.
func (v *View) Endangered(r *Range) bool {
	return len(v.working(r, r.StayingVoters())) < v.fewestVoters(r)
}

// Newcomers returns the nodes of a copyset that must be sent r.
func Newcomers(r *Range, to Copyset) (nodes []keyspace.NodeID) {
	for _, id := range to {
		if _, member := r.On(id); !member || r.isBroken(id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// Unbroken returns where r can go without any copying, once it is rid of its broken members.
// Its learners are part of that only if it is short of voters.
func (v *View) Unbroken(r *Range) Copyset {
	nodes := r.unbroken(r.StayingVoters())
	for _, m := range r.Members {
		if m.Learner && !r.isBroken(m.Node) && len(nodes) < v.fewestVoters(r) {
			nodes = with(nodes, m.Node)
		}
	}
	return nodes
}

func (r *Range) isBroken(id keyspace.NodeID) bool { return slices.Contains(r.Broken, id) }

func (r *Range) unbroken(nodes Copyset) Copyset {
	return slices.DeleteFunc(slices.Clone(nodes), r.isBroken)
}
