package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Home returns the copyset that a range which is not Settled should be on: the
// one that it is nearest to. So a move that lost its leader is undone if the old
// voters are all still there, and finished if they are not.
// If no copyset can take the range, its home is its present voters, and more if those are very few.
func (v *View) Home(r *Range) Copyset {
	var best Copyset
	var bestRank [3]float64
	consider := func(sets []Copyset) {
		for _, set := range sets {
			rank, viable := v.nearness(r, set)
			if viable && (best == nil || slices.Compare(rank[:], bestRank[:]) > 0) {
				best, bestRank = set, rank
			}
		}
	}
	for _, m := range r.Members {
		consider(v.Of(m.Node))
	}
	if best == nil && len(v.Sets) > 0 {
		// Start at a place of the range's own, so that a node's ranges do not all go one way.
		start := int(scramble(v.Self, int(r.ID)) % uint64(len(v.Sets)))
		consider(v.Sets[start:min(start+neighbours, len(v.Sets))])
	}
	if best != nil {
		return best
	}
	for _, m := range r.Members {
		if !m.Learner {
			best = with(best, m.Node)
		}
	}
	return v.widen(r, best)
}

// widen adds to a range's voters, if they are no majority of what it should have, as many
// of one copyset's nodes as will take it. Otherwise a reformed range would have one copy for as long as any node is away.
func (v *View) widen(r *Range, voters Copyset) Copyset {
	widest := voters
	for _, set := range v.Of(v.Self) {
		wider := slices.Clone(voters)
		for _, id := range set {
			if _, member := r.On(id); !slices.Contains(wider, id) && len(wider) < v.Fleet.Replicas && !v.down(id) && (member || !v.refusesRange(id, r)) {
				wider = with(wider, id)
			}
		}
		if len(voters) <= v.Fleet.Replicas/2 && len(wider) > len(widest) {
			widest = wider
		}
	}
	return widest
}

// nearness ranks a copyset as a home for r: by the replicas already there, then
// by having the leader, which a finishing move has just chosen, then by lightness.
func (v *View) nearness(r *Range, set Copyset) (rank [3]float64, viable bool) {
	for _, id := range set {
		switch m, member := r.On(id); {
		case member && !m.Learner && !v.down(id):
			rank[0] += 4
		case member && !m.Learner:
			rank[0] += 3
		case v.down(id) || !member && v.refusesRange(id, r):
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

// Endangered reports whether r has fewer voters that work than it should.
func (v *View) Endangered(r *Range) bool {
	return v.workingVoters(r) < v.Fleet.Replicas
}

func (v *View) workingVoters(r *Range) (n int) {
	for _, m := range r.Members {
		if !m.Learner && v.works(r, m.Node) {
			n++
		}
	}
	return n
}

// Verb is the kind of an Action.
type Verb uint8

// The verbs.
const (
	Arrived        Verb = iota // the range is on the copyset
	Change                     // apply Step to Node
	TransferLeader             // give the leadership to Node, which finishes the move
	Wait                       // Node is catching up
	Stuck                      // Node is down
)

// Action is the next thing to do about a range.
type Action struct {
	Verb Verb
	Step keyspace.Step
	Node keyspace.NodeID
}

// Next returns the next step of a range's move to a copyset. It needs no memory
// of the steps before. Newcomers all catch up at once, as learners, and all vote
// before any working voter leaves; the leader leaves last.
func (v *View) Next(r *Range, to Copyset) Action {
	// A broken member is of no use to any majority, and its node can only have a new one once it is out.
	for _, m := range r.Members {
		broken := slices.Contains(r.Broken, m.Node)
		if m.Learner && (broken || !slices.Contains(to, m.Node)) {
			return Action{Change, keyspace.RemoveLearner, m.Node}
		}
		if broken && v.workingVoters(r) >= r.Majority() {
			return Action{Change, keyspace.Demote, m.Node}
		}
	}
	if a := v.enter(r, to); a.Verb != Arrived {
		return a
	}
	return v.leave(r, to)
}

// enter makes every node of a copyset a voter.
func (v *View) enter(r *Range, to Copyset) (pending Action) {
	for _, id := range to {
		switch m, member := r.On(id); {
		case member && !m.Learner:
		case v.down(id):
			return Action{Verb: Stuck, Node: id}
		case !member:
			return Action{Change, keyspace.AddLearner, id}
		case !v.works(r, id):
			if pending.Verb == Arrived {
				pending = Action{Verb: Wait, Node: id}
			}
		default:
			pending = Action{Change, keyspace.Promote, id}
		}
	}
	return pending
}

// leave takes out the voters that are not in a copyset, whose nodes all vote.
func (v *View) leave(r *Range, to Copyset) Action {
	var leaver keyspace.NodeID
	for _, m := range r.Members {
		switch {
		case slices.Contains(to, m.Node):
		case r.Voters() <= v.Fleet.Replicas && !v.removed(m.Node):
			// The copyset is too small, perhaps only because this node has yet to hear of others.
		case v.down(m.Node) && v.workingVoters(r) >= r.Majority():
			return Action{Change, keyspace.Demote, m.Node}
		case leaver == 0 || leaver == v.Self:
			leaver = m.Node
		}
	}
	if leaver == 0 {
		return Action{Verb: Arrived}
	}
	for _, id := range to {
		if v.down(id) {
			return Action{Verb: Stuck, Node: id}
		}
		if !v.works(r, id) {
			return Action{Verb: Wait, Node: id}
		}
	}
	if leaver != v.Self {
		return Action{Change, keyspace.Demote, leaver}
	}
	// The transferee is the newest member that will have it: of the copysets within these voters, it prefers its own.
	for _, m := range slices.Backward(r.Members) {
		if m.Node != v.Self && !v.refuses(m.Node) {
			return Action{Verb: TransferLeader, Node: m.Node}
		}
	}
	return Action{Verb: Stuck, Node: to[0]}
}

// Newcomers returns the nodes of a copyset that must be sent r.
func Newcomers(r *Range, to Copyset) (nodes []keyspace.NodeID) {
	for _, id := range to {
		if _, member := r.On(id); !member || slices.Contains(r.Broken, id) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// Unbroken returns the nodes of r's members, without those that are broken.
func Unbroken(r *Range) (nodes Copyset) {
	for _, m := range r.Members {
		if !slices.Contains(r.Broken, m.Node) {
			nodes = with(nodes, m.Node)
		}
	}
	return nodes
}
