package main

// These bugs miscount the quorum of a range that is changing its voters.
var _ = register([]bug{
	{name: "joint-quorum-of-old-voters", edits: []edit{
		{"base/keyspace/quorum.go", "q.old <= 0 && q.new <= 0", "q.old <= 0"},
	}},
	{name: "joint-quorum-of-new-voters", edits: []edit{
		{"base/keyspace/quorum.go", "q.old <= 0 && q.new <= 0", "q.new <= 0"},
	}},
	{name: "joint-quorum-of-all-voters", edits: []edit{
		{"base/keyspace/quorum.go", "return Vote{new: 1}", "return FullVote"},
		{"base/keyspace/quorum.go", "return Vote{old: 1}", "return FullVote"},
	}},
	{name: "restart-forgets-old-voters", edits: []edit{
		{"multiraft/replica/members.go", "if joint && !m.Learner && !m.Joining {", "if joint && !m.Learner {"},
	}},
	{name: "recovery-skips-joining-voter", edits: []edit{
		{"multiraft/replica/recovery.go", "dispensable := m.Learner &&", "dispensable := m.Joining || m.Learner &&"},
	}},
	{name: "old-voter-vouches-for-sole-new-one", edits: []edit{
		{"base/keyspace/quorum.go", "q.old == 0 || q.new == 0", "q.old == 0 && q.new == 0"},
	}},
	{name: "recovery-ignores-leaving-leader", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/recovery.go", " || s.voted[m.Replica]", ""},
	}},
	{name: "two-changes-at-once", edits: []edit{
		{"multiraft/replica/proposer.go", " || c.ChangesDescriptor() && !l.pastReadBarrier()", ""},
	}},
	{name: "excuse-stays-joint", edits: []edit{
		{"multiraft/host/excuses.go", "case d.IsJoint():", "case false:"},
	}},
	{name: "growth-stops-at-four-voters", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/steps.go", "return min(v.Fleet.Replicas, 3)", "return v.Fleet.Replicas"},
	}},
})
