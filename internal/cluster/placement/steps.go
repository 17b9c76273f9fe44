package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Verb is the kind of an Action.
type Verb uint8

// The verbs.
const (
	Arrived        Verb = iota // the range is on the copyset
	Change                     // propose the Change
	TransferLeader             // give the leadership to Node, which finishes the move
	Wait                       // Node is catching up
	Stuck                      // Node is down or broken, or is this one if the step would put what the range survives at risk
)

// Action is the next thing to do about a range. Other verbs than Change use only the Node.
type Action struct {
	Verb Verb
	keyspace.Change
}

// On returns the action that applies a verb to a node.
func (verb Verb) On(node keyspace.NodeID) Action { return Action{verb, keyspace.Change{Node: node}} }

func changeVoters(to Copyset) Action {
	return Action{Change, keyspace.Change{Step: keyspace.EnterJoint, Voters: to}}
}

// Next returns the next step of a range's move to a copyset. It needs no memory of the steps before. Newcomers all
// catch up at once, as learners. They then take the place of the leavers in one change of voters.
func (v *View) Next(r *Range, to Copyset) Action {
	a := v.next(r, to)
	if a.Verb == Change && a.Step == keyspace.EnterJoint && !v.mayVote(r, a.Voters) {
		return Stuck.On(v.Self)
	}
	return a
}

func (v *View) next(r *Range, to Copyset) Action {
	if r.IsJoint() {
		return v.leaveJoint(r)
	}
	if a := v.DropBroken(r); a.Verb != Arrived {
		return a
	}
	for _, m := range r.Members {
		if m.Learner && !slices.Contains(to, m.Node) {
			return Action{Change, keyspace.Change{Step: keyspace.RemoveLearner, Node: m.Node}}
		}
	}
	if a := v.catchUp(r, to); a.Verb != Arrived {
		return a
	}
	return v.enterJoint(r, v.withKept(r, to))
}

// DropBroken returns the next step in removing r's broken members, if one can be taken.
// A broken member is of no use to any majority, and its node can only have a new one once it is out.
func (v *View) DropBroken(r *Range) Action {
	if len(r.Broken) == 0 || r.IsJoint() {
		return Action{}
	}
	for _, m := range r.Members {
		if m.Learner && r.isBroken(m.Node) {
			return Action{Change, keyspace.Change{Step: keyspace.RemoveLearner, Node: m.Node}}
		}
	}
	others := r.unbroken(r.StayingVoters())
	if len(others) == r.Voters() || !r.HasQuorum(func(m keyspace.Member) bool { return v.works(r, m.Node) }) {
		return Action{}
	}
	// Without two of five, a pair would be the majority. Then one is replaced before the other leaves.
	first := slices.IndexFunc(r.Members, func(m keyspace.Member) bool { return r.isBroken(m.Node) })
	for _, voters := range []Copyset{others, without(r.StayingVoters(), r.Members[first].Node)} {
		if v.mayVote(r, voters) {
			return changeVoters(voters)
		}
	}
	if v.canOutgrowBroken(r) {
		return Action{}
	}
	// The broken voter is all that keeps some region or zone from having the majority, and only its own node can take
	// its place. So one of that majority steps down with it. No write then depends on that region or zone alone.
	idle := slices.DeleteFunc(slices.Clone(others), func(id keyspace.NodeID) bool { return v.works(r, id) })
	for _, id := range slices.Concat(idle, others) {
		voters := without(others, id)
		if id != v.Self && v.mayVote(r, voters) && len(v.working(r, voters)) > len(voters)/2 {
			return changeVoters(voters)
		}
	}
	return Action{}
}

// canOutgrowBroken reports whether r can get other voters before its broken ones leave.
func (v *View) canOutgrowBroken(r *Range) bool {
	to, voters := v.Destination(r), r.StayingVoters()
	if !slices.ContainsFunc(to, r.isBroken) {
		return true
	}
	return len(voters) < v.fewestVoters(r) && slices.ContainsFunc(to, func(id keyspace.NodeID) bool {
		return !slices.Contains(voters, id) && v.mayVote(r, with(voters, id))
	})
}

// catchUp makes each node of a copyset a voter, or a learner that works.
func (v *View) catchUp(r *Range, to Copyset) (pending Action) {
	var ready, broken keyspace.NodeID
	isShort := r.Voters() < v.fewestVoters(r)
	hasMajority := len(v.working(r, r.StayingVoters())) > r.Voters()/2 // without one, no broken voter can leave yet
	for _, id := range to {
		switch m, member := r.On(id); {
		case member && !m.Learner && !(hasMajority && r.isBroken(id)):
		case v.down(id):
			return Stuck.On(id)
		case !member:
			return Action{Change, keyspace.Change{Step: keyspace.AddLearner, Node: id}}
		case v.works(r, id):
			if v.mayVote(r, with(r.StayingVoters(), id)) {
				ready = id
			}
		case !m.Learner:
			broken = id
		case pending.Verb == Arrived:
			pending = Wait.On(id)
		}
	}
	// A range that is short of voters does not let one learner wait for another, or for a broken voter.
	if (pending.Verb == Wait || broken != 0) && ready != 0 && isShort {
		return changeVoters(with(r.StayingVoters(), ready))
	}
	// A broken voter never catches up. If it cannot leave either, the move must end, so that another can be planned.
	if pending.Verb == Arrived && broken != 0 {
		return Stuck.On(broken)
	}
	return pending
}

// fewestVoters returns how many voters r should have, even on its way to having more. A range that grows from three to
// five does not stop at four, which could bear the loss of no more nodes, and of fewer zones.
func (v *View) fewestVoters(r *Range) int {
	if r.Voters() <= 3 {
		return min(v.Fleet.Replicas, 3)
	}
	return v.Fleet.Replicas
}

// withKept adds to a copyset the voters that must stay because it is too small. That may be only because this node has
// yet to hear of others. Those that work are kept first.
func (v *View) withKept(r *Range, to Copyset) Copyset {
	old, voters := r.StayingVoters(), slices.Sorted(slices.Values(to))
	for _, id := range slices.Concat(v.working(r, old), old) {
		if len(voters) < v.fewestVoters(r) && !slices.Contains(voters, id) && !v.removed(id) {
			voters = with(voters, id)
		}
	}
	return voters
}

// working returns those of some members that work.
func (v *View) working(r *Range, nodes Copyset) Copyset {
	return slices.DeleteFunc(slices.Clone(nodes), func(id keyspace.NodeID) bool { return !v.works(r, id) })
}

// enterJoint begins to make some members the voters. Those of them that are learners have caught up.
// If another of them does not work, that is worth doing only to gain a voter, or to be rid of one that is of no use.
func (v *View) enterJoint(r *Range, voters Copyset) Action {
	a := changeVoters(voters)
	joint, err := r.With(a.Change)
	if err != nil {
		return Action{} // they are the voters already
	}
	isUseless := func(m keyspace.Member) bool { return m.Leaving && (v.down(m.Node) || r.isBroken(m.Node)) }
	gains := len(voters) > r.Voters() || slices.ContainsFunc(joint.Members, isUseless)
	losesNothing := len(v.working(r, voters)) >= len(v.working(r, r.StayingVoters()))
	repairs := gains && losesNothing && joint.HasQuorum(func(m keyspace.Member) bool { return v.works(r, m.Node) })
	for _, id := range voters {
		switch {
		case repairs:
		case v.down(id):
			return Stuck.On(id)
		case !v.works(r, id):
			return Wait.On(id)
		}
	}
	if !slices.Contains(voters, v.Self) && v.successor(r, joint) == 0 {
		return Stuck.On(voters[0])
	}
	return a
}

// leaveJoint ends a change of voters at once, since the new voters alone can bear whatever both sets can.
// A leader that is leaving first hands over, if anybody will have the range. Otherwise the others must elect one.
func (v *View) leaveJoint(r *Range) Action {
	if self, _ := r.On(v.Self); self.Leaving {
		if successor := v.successor(r, r.Descriptor); successor != 0 {
			return TransferLeader.On(successor)
		}
	}
	return Action{Change, keyspace.Change{Step: keyspace.LeaveJoint}}
}

// Successor returns the node that would lead r once its voters had changed, or zero if that is still this one.
func (v *View) Successor(r *Range, voters Copyset) keyspace.NodeID {
	joint, err := r.With(changeVoters(voters).Change)
	if err != nil || slices.Contains(voters, v.Self) {
		return 0
	}
	return v.successor(r, joint)
}

// successor returns a staying voter of a joint descriptor that can take the leadership, or zero.
// It is the newest of those that are nearest to the range's home.
func (v *View) successor(r *Range, joint *keyspace.Descriptor) (best keyspace.NodeID) {
	for _, m := range slices.Backward(joint.Members) {
		isBetter := best == 0 || v.Fleet.HomeRank(joint, m.Node) < v.Fleet.HomeRank(joint, best)
		if isBetter && m.Stays() && !v.refuses(m.Node) && v.works(r, m.Node) {
			best = m.Node
		}
	}
	return best
}
