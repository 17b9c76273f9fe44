package main

const (
	applyMerge = "statemachine/apply/merge.go"
	hostAbsorb = "multiraft/host/absorb.go"
)

// These bugs break merges. The first ten go with the scenarios of the same numbers.
var _ = register([]bug{
	{name: "freeze-confirmed-before-sync", edits: []edit{
		{"multiraft/host/mergemessages.go", "right.log.Append(nil, onceSynced(confirm))", "confirm()"},
	}},
	{name: "frozen-range-thaws-on-timeout", edits: []edit{
		{"multiraft/host/merge.go", "case proves(", "case wait == readyPeriod || proves("},
	}},
	{name: "frozen-range-answers-reads", edits: []edit{
		{"multiraft/host/group.go", "r == nil || r.Range.IsFrozen()", "r == nil"},
	}},
	{name: "right-replica-collected-early", edits: []edit{
		{hostAbsorb, "left == nil || !left.Precedes(d)", "left == nil || true"},
	}},
	{name: "restored-bounds-prove-abort", edits: []edit{
		{"base/keyspace/merge.go", " && d.EndSince <= right.Epoch", ""},
	}},
	{name: "snapshot-leaves-right-replica", edits: []edit{
		{hostAbsorb, "st.Subsume(other.id, other.lastReplica())", ""},
	}},
	{name: "unfrozen-replica-absorbed", edits: []edit{
		{hostAbsorb, "right.surrender(frozen.Epoch, take)", "right.surrender(anyEpoch, take)"},
		before(applyMerge, "	right := m.right\n", "m.right.meta.Range = terms.Right"),
	}},
	{name: "clocks-aligned-before-elapsed", edits: []edit{
		before(applyMerge, "	right.Close()", "elapsed := header.Elapsed"),
		before(applyMerge, "	clock, leftLeap, rightLeap, delay :=", "m.meta.Clock -= elapsed"),
		before(applyMerge, "	if clock < forgotten {", "m.meta.Clock += elapsed"),
		before(applyMerge, "	if err := m.trees.Absorb(", "merged.Clock += elapsed"),
	}},
	{name: "merge-forgets-by-faster-clock", edits: []edit{
		{applyMerge, "min(left.Forgotten, right.Forgotten)", "max(left.Forgotten, right.Forgotten)"},
	}},
	{name: "merge-ignores-joint-rate", edits: []edit{
		{"cluster/rebalancer/merger.go", "left.rate()+right.weight[placement.Rate]", "0"},
	}},

	{name: "frozen-range-never-thaws", edits: []edit{
		{"multiraft/host/group.go", "g.host.merger.watch(g)", ""},
	}},
	{name: "frozen-range-takes-writes", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/machine.go", "	if m.meta.Range.IsFrozen() {", "	if false {"},
	}},
	{name: "stray-files-adopted", edits: []edit{
		{applyMerge, "return !leftStrays && !rightStrays", "return true || leftStrays || rightStrays"},
	}},
	{name: "leap-leaves-carts-behind", edits: []edit{
		{"statemachine/apply/leap.go", "*deadline += by", ""},
	}},
	{name: "operators-boundary-merged", edits: []edit{
		{"statemachine/apply/admin.go", "right.Range.Automatic = cmd.Automatic", "right.Range.Automatic = true"},
	}},
	{name: "recover-prefers-frozen-half", edits: []edit{
		{"cluster/recovery/census.go", "cmp.Compare(a.mergedAt, b.mergedAt),", ""},
	}},

	// The model of time catches these.
	{name: "merge-takes-faster-clock", unit: "statemachine/apply", edits: []edit{
		{"storage/calendar/merge.go", "min(left+leftLeap, right+rightLeap), leftLeap, rightLeap", "max(left, right), 0, 0"},
	}},
	{name: "merge-takes-slower-clock", unit: "statemachine/apply", edits: []edit{
		{"storage/calendar/merge.go", "min(left+leftLeap, right+rightLeap), leftLeap, rightLeap", "min(left, right), 0, 0"},
	}},
	{name: "merge-turns-clock-past-forgotten", unit: "statemachine/apply", edits: []edit{
		{applyMerge, "if clock < forgotten {", "if false && clock < forgotten {"},
	}},
	{name: "merge-keeps-left-pegs", unit: "statemachine/apply", edits: []edit{
		{applyMerge, "merged.Pegs = ticks.Meet(", "_ = ticks.Meet("},
	}},
	{name: "merge-needs-no-sectors", unit: "statemachine/apply", edits: []edit{
		{applyMerge, "merged.DropSpentSectors()", "merged.Sectors = nil"},
	}},
	{name: "merge-trims-both-histories", unit: "statemachine/apply", edits: []edit{
		{applyMerge, "min(left.Trimmed, right.Trimmed)", "max(left.Trimmed, right.Trimmed)"},
	}},
})
