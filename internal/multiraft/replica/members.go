package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
)

// The applied descriptor is the only record of a range's members, and raft's configuration is derived from it. A change
// takes effect on each replica when that applies it. That is safe because no replica acts on a descriptor that is more
// than one change behind its log: a leader proposes a change only once it has applied the last, so whoever has the
// entry of one knows that the last is committed, and raft does not stand for election until it has applied that.

// adopt takes on a descriptor that has been applied.
func (r *Replica) adopt(d *keyspace.Descriptor) {
	if change := confChange(r.desc, d); change != nil {
		r.rawNode().ApplyConfChange(change)
		r.event(observe.MembersChanged)
	}
	for _, old := range r.desc.Members {
		if d.Removed(old.Replica) && r.leadership != nil {
			m := r.message(Removed, old.Replica)
			m.Descriptor = d
			r.host.Send(m)
		}
	}
	r.desc = d
	r.unlisted = slices.DeleteFunc(r.unlisted, func(m keyspace.Member) bool { return m.Replica < d.NextReplica })
	if r.leadership != nil {
		r.leadership.syncFollowers()
	}
}

// confState is raft's word for a descriptor's members.
func confState(d *keyspace.Descriptor) *pb.ConfState {
	state, joint := &pb.ConfState{}, d.IsJoint()
	for _, m := range d.Members {
		id := uint64(m.Replica)
		switch {
		case m.Learner:
			state.Learners = append(state.Learners, id)
		case m.Leaving:
			state.LearnersNext = append(state.LearnersNext, id)
		default:
			state.Voters = append(state.Voters, id)
		}
		if joint && !m.Learner && !m.Joining {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
	}
	return pb.EnsureConfState(state)
}

// confChange is raft's word for the difference between two consecutive descriptors, or nil if their members agree.
func confChange(before, after *keyspace.Descriptor) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	if before.IsJoint() && !after.IsJoint() {
		return change // an empty change leaves the joint configuration
	}
	add := func(kind pb.ConfChangeType, m keyspace.Member) {
		change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(m.Replica))})
	}
	for _, m := range after.Members {
		switch old, known := before.Member(m.Replica); {
		case known && old.Stays() == m.Stays():
		case m.Stays():
			add(pb.ConfChangeAddNode, m)
		default:
			add(pb.ConfChangeAddLearnerNode, m)
		}
	}
	for _, m := range before.Members {
		if after.Removed(m.Replica) {
			add(pb.ConfChangeRemoveNode, m)
		}
	}
	if len(change.Changes) == 0 {
		return nil
	}
	if after.IsJoint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}
