package main

// These bugs are in what keeps a busy node cheap as it ages: recycled memory, the journal's segments, and settling.
var _ = register([]bug{
	{name: "index-recycled-under-merge", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/recycle.go", "r.index.pins.CompareAndSwap(0, recycled)", "true"},
	}},
	{name: "stack-outlasts-its-indexes", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/stack.go", "s.generation == s.folder.generation.Load() && ", ""},
	}},
	{name: "segment-follows-its-flush", edits: []edit{
		{"storage/statedb/yield.go", `category == "pebble-memtable-flush"`, `category == "pebble-compaction"`},
	}},
	{name: "segment-deleted-before-flush", edits: []edit{
		{"storage/statedb/segments.go", "isUnused = s.refs == 0", "isUnused = s.liveBytes == 0"},
	}},
	{name: "segment-not-synced", edits: []edit{
		{"storage/statedb/segments.go", "err, file.SyncData(), ", "err, "},
	}},
	{name: "settling-not-looked-ahead", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/followup.go", "if row.Indexed && row.Due <", "if false && row.Due <"},
	}},
	{name: "expiries-not-looked-ahead", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/followup.go", "a.trees.RunFollowUps()", ""},
	}},
	{name: "skip-passes-the-key-itself", unit: "storage/page", edits: []edit{
		{"storage/page/skip.go", "key[keep:]) >= 0", "key[keep:]) > 0"},
	}},
	{name: "level-ignores-tie", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/stack.go", "if heads[place] != sought {", "if true {"},
	}},
	{name: "quiet-tree-keeps-segment", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/separation.go", "segment.number <= upTo", "segment.number == 0"},
	}},
})
