package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Destination returns the copyset that a range which is not Settled should be on: of those that its rules allow, the
// one that it is nearest to. So a move that lost its leader is undone if the new voters have yet to be named, and
// finished if they have been. If no copyset can take the range, it returns its present voters, and more if those are
// very few.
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
		allowed := slices.DeleteFunc(slices.Clone(v.Sets), func(set Copyset) bool { return !demand.allows(set) })
		start := int(scramble(v.Self, int(r.ID)) % uint64(max(len(allowed), 1)))
		consider(allowed[start:min(start+neighbours, len(allowed))])
	}
	if best != nil {
		return best
	}
	return v.widen(r, r.StayingVoters())
}

// widen adds to a range's voters, if they are no majority of what it should have, as many
// of one copyset's nodes as will take it. Otherwise a reformed range would have one copy for as long as any node is away.
func (v *View) widen(r *Range, voters Copyset) Copyset {
	widest := voters
	for _, set := range v.Of(v.Self) {
		wider := slices.Clone(voters)
		for _, id := range set {
			if _, member := r.On(id); !slices.Contains(wider, id) && len(wider) < v.Fleet.Replicas && !v.down(id) && (member || !v.refuses(id)) {
				wider = with(wider, id)
			}
		}
		if len(voters) <= v.Fleet.Replicas/2 && len(wider) > len(widest) {
			widest = wider
		}
	}
	return widest
}

// nearness ranks a copyset as a destination for r: by the replicas already there, then
// by having the leader, which a finishing move has just chosen, then by lightness.
func (v *View) nearness(r *Range, set Copyset) (rank [3]float64, viable bool) {
	for _, id := range set {
		switch m, member := r.On(id); {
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
