package keyspace

import (
	"errors"
	"slices"
)

// A range changes its voters by Raft's joint consensus. A move takes these steps, each an entry in the range's log:
//
//	{a b c}  ──AddLearner──▶  {a b c dL}  ──EnterJoint──▶  {a b c- d+}
//	                                                            │ LeaveJoint
//	                          {a b d}  ◀──RemoveLearner──  {a b cL d}
//
// While it is joint, every decision needs a majority of the old voters and a majority of the new. So any quorums of two
// consecutive descriptors share a voter, which is what makes a change safe. And whatever failure both the old and the
// new voters can bear, such as that of a zone, the range can bear at every step.

// Step is the kind of a Change. The numbers are part of the disk format.
type Step uint8

const (
	// AddLearner gives a node a replica under a new id.
	AddLearner Step = iota + 1
	// Disk format 8 changed one voter at a time. Its logs may still have these two steps, but nothing proposes them.
	format8Promote
	format8Demote
	// RemoveLearner ends a learner's membership.
	RemoveLearner
	// EnterJoint names the new voters, which must all be members. No other change can come before LeaveJoint.
	EnterJoint
	// LeaveJoint lets the new voters decide alone. The leaving ones become learners, because a member that has yet to
	// hear of this step may still need their votes.
	LeaveJoint
)

// Change is one step in changing a range's members.
type Change struct {
	Step   Step
	Node   NodeID   // for AddLearner and RemoveLearner
	Store  StoreID  // for AddLearner
	Voters []NodeID // for EnterJoint
}

// ErrBadChange reports a change that does not fit a range's present members.
var ErrBadChange = errors.New("the change does not fit the range's members")

// IsJoint reports whether the range is between two sets of voters.
func (d *Descriptor) IsJoint() bool {
	return slices.ContainsFunc(d.Members, func(m Member) bool { return m.Joining || m.Leaving })
}

// Stays reports whether the member is a voter, and will still be one when the range is no longer joint.
func (m Member) Stays() bool { return !m.Learner && !m.Leaving }

// StayingVoters returns the nodes of the members that stay, in ascending order.
func (d *Descriptor) StayingVoters() (nodes []NodeID) {
	for _, m := range d.Members {
		if m.Stays() {
			nodes = append(nodes, m.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// With returns d after a change.
func (d *Descriptor) With(c Change) (*Descriptor, error) {
	next := d.Next()
	next.Members = slices.Clone(d.Members)
	i := slices.IndexFunc(d.Members, func(m Member) bool { return m.Node == c.Node })
	isLearner, isVoter := i >= 0 && d.Members[i].Learner, i >= 0 && !d.Members[i].Learner
	switch {
	case d.IsJoint() != (c.Step == LeaveJoint):
		return nil, ErrBadChange
	case c.Step == AddLearner && i < 0:
		next.Members = append(next.Members, Member{Replica: d.NextReplica, Node: c.Node, Store: c.Store, Learner: true})
		next.NextReplica++
	case c.Step == RemoveLearner && isLearner:
		next.Members = slices.Delete(next.Members, i, i+1)
	case c.Step == EnterJoint && d.mayChangeVotersTo(c.Voters):
		next.enterJoint(c.Voters)
	case c.Step == LeaveJoint:
		next.leaveJoint()
	case c.Step == format8Promote && isLearner, c.Step == format8Demote && isVoter && d.Voters() > 1:
		next.Members[i].Learner = isVoter
	default:
		return nil, ErrBadChange
	}
	return next, nil
}

// mayChangeVotersTo reports whether some nodes are distinct members, at least one, and not just the present voters.
func (d *Descriptor) mayChangeVotersTo(nodes []NodeID) bool {
	members, differs := 0, false
	for _, m := range d.Members {
		named := slices.Contains(nodes, m.Node)
		if named {
			members++
		}
		differs = differs || named == m.Learner
	}
	return members > 0 && members == len(nodes) && differs
}

func (d *Descriptor) enterJoint(voters []NodeID) {
	for i := range d.Members {
		m := &d.Members[i]
		isOld, isNew := !m.Learner, slices.Contains(voters, m.Node)
		m.Learner, m.Joining, m.Leaving = !isOld && !isNew, !isOld && isNew, isOld && !isNew
	}
}

func (d *Descriptor) leaveJoint() {
	for i := range d.Members {
		m := &d.Members[i]
		m.Learner, m.Joining, m.Leaving = !m.Stays(), false, false
	}
}
