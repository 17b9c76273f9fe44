package main

// These are the mutants of storing a day of ids.
var _ = register([]bug{
	{name: "settled-ids-split-ranges", edits: []edit{
		{"cluster/rebalancer/ledrange.go", "max(status.SplitBytes, 0)", "max(status.Bytes, 0)"},
		{"storage/statedb/measure.go", "v.Meta.Clock + time.Millisecond", "0 * time.Millisecond"},
	}},
	{name: "skipped-page-uncovers-ended-hold", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/ids.go", "} else if hidden {", "} else if hidden && false {"},
	}},
	{name: "skipped-run-uncovers-ended-hold", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/tree.go", "oldest := i == n-1 && len(rest) == 0", "oldest := true"},
	}},
	{name: "filters-crowd-out-indexes", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/load.go", "r.trees[IDs].markArchive()", "_ = r"},
	}},
})
