package main

// These bugs serve stale reads.
var _ = register([]bug{
	{name: "read-without-leadership-check", edits: []edit{
		{"multiraft/readindex/readindex.go", "read.State.Need.Reached()", "true"},
	}},
	{name: "read-ignores-pending-split", edits: []edit{ // trap 14
		{"multiraft/replica/proposer.go", "l.raiseReadBarrier(id.Index)", ""},
	}},
	{name: "change-sets-no-barrier", edits: []edit{
		{"multiraft/replica/proposer.go", "if c.ChangesDescriptor() {", "if c.Kind == entry.Split {"},
	}},
	{name: "read-before-first-entry", edits: []edit{
		{"multiraft/replica/leadership.go", "readBarrier: first,", ""},
	}},
	{name: "learner-confirms-read", edits: []edit{
		{"multiraft/replica/leadership.go", "if !f.Learner {\n\t\t\t\tl.reads.Voters", "if true {\nl.reads.Voters"},
		{"multiraft/readindex/round.go", "ballot{position, voter.Vote()}), needAtBest.With(voter.Vote())",
			"ballot{position, keyspace.FullVote}), needAtBest.With(keyspace.FullVote)"},
	}},
	{name: "recovering-replica-confirms-read", edits: []edit{
		{"multiraft/replica/ready.go", "p.term = 0", ""},
	}},
	{name: "look-up-outlasts-read-state", edits: []edit{
		{"multiraft/host/fetcher.go", " && c.group.stillReads(c.state.ReadState)", ""},
	}},
	{name: "queued-read-outlasts-read-state", edits: []edit{
		{"multiraft/host/applier_reads.go", "if !g.stillReads(read.State) {", "if false {"},
	}},
	{name: "one-voter-confirms-read", edits: []edit{
		{"multiraft/replica/leadership.go", "Need: l.need}", "Need: l.need}\nif l.need.Lacks() > 1 { l.reads.Need = keyspace.MajorityOf(1) }"},
	}},
})
