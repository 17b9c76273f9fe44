package main

const applySkip = "statemachine/apply/skip.go"

// These bugs lie in what large ranges need: snapshots of many chunks, long checksums, and clocks that skip.
var _ = register([]bug{
	{name: "early-chunk-staged-out-of-turn", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/receiver.go", "in.arrived[number], r.heardAt", "in.arrived[in.wanted], r.heardAt"},
	}},
	{name: "long-transfer-begins-again", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/receiver.go", "patience(in.lasted)", "transferTimeout"},
	}},
	{name: "silent-transfer-shuts-out-others", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/receiver.go", "other.worker.Do(other.dropSilent)", "_ = other"},
	}},
	{name: "window-ignores-its-queue", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/window.go", "bytes = -bytes / 2", ""},
	}},
	{name: "chores-have-no-floor", unit: "base/chores", edits: []edit{
		{"base/chores/chores.go", "max(all, floorTimes*claim.floor)", "max(all, 1e-6)"},
	}},
	{name: "skip-forgets-new-holds", unit: "statemachine/apply", edits: []edit{
		{applySkip, "m.meta.Skipping.For(statedb.IDs, m.name).Over(", "("},
	}},
	{name: "skip-forgets-new-carts", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/carts.go", ", Skip: m.skipOfCart(name)}", "}"},
	}},
	{name: "skip-moves-a-deadline-twice", unit: "statemachine/apply", edits: []edit{
		{"storage/statedb/skip.go", "string(name) < s.From;", "len(name) > 0;"},
	}},
	{name: "skip-outruns-its-steps", unit: "statemachine/apply", edits: []edit{
		{applySkip, "if !hasCome || !s.HasPassedAll() {", "if !hasCome {"},
	}},
	{name: "skip-shows-in-the-time-left", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/listholds.go", "l.skipping = m.meta.Skipping", ""},
	}},
	{name: "merge-ignores-a-pending-skip", unit: "statemachine/apply", edits: []edit{
		{applySkip, "m.moveDeadlines(&earlier, s.At, math.MaxInt)", "m.moveDeadlines(&earlier, 0, math.MaxInt)"},
	}},
})
