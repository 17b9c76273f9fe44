package main

// These bugs let a sweep pass keys whose events it has not been given.
var _ = register([]bug{
	{name: "merge-keeps-left-logical-time", unit: "statemachine/apply", edits: []edit{
		{applyMerge, "max(left.Logical, right.Logical)", "left.Logical"},
	}},
	{name: "merge-keeps-left-trimmed-time", unit: "statemachine/apply", edits: []edit{
		{applyMerge, "min(left.Trimmed, right.Trimmed)", "left.Trimmed"},
		{applyMerge, ", Trimmed: right.Trimmed}", "}"},
	}},
	// Only leaders answer sweeps. So the time that a replica could trust in place of its applied one is its node's.
	{name: "feed-goes-by-unapplied-time", unit: "statemachine/apply", edits: []edit{
		{feedSweep, "case m.meta.Logical < s.To:", "case max(m.meta.Logical, command.LogicalTimeOf(read.Now)) < s.To:"},
	}},
})
