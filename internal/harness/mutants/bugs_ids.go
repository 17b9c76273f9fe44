package main

// These are the mutants of storing a day of ids, and of opening disk format 8.
var _ = register([]bug{
	{name: "settled-ids-split-ranges", edits: []edit{
		{"cluster/rebalancer/ledrange.go", "max(status.SplitBytes, 0)", "max(status.Bytes, 0)"},
		{"storage/statedb/measure.go", "v.Meta.Clock + time.Millisecond", "0 * time.Millisecond"},
	}},
	{name: "skipped-page-uncovers-ended-hold", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/excerpt.go", "} else if hidden {", "} else if hidden && false {"},
	}},
	{name: "skipped-run-uncovers-ended-hold", unit: "storage/statedb", edits: []edit{
		{"storage/sortedrun/finder.go", "isOldest := s.level == len(s.Stack.levels)-1", "isOldest := true"},
	}},
	{name: "filters-crowd-out-indexes", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/load.go", "r.trees[IDs].markArchive(s.longMergeBytes())", "_ = r"},
	}},
	{name: "old-entry-gets-new-answers", unit: "statemachine/format8", edits: []edit{
		{"statemachine/format8/stock.go", "result := oldRules(c, row,", "result := func(c *command.Command, r *rules.Row, o *rules.Outcome) command.Result {\n" +
			"return rules.WriteStock(c, r, o, formats.V9) }(c, row,"},
	}},
	{name: "old-split-keeps-parents-indexes", unit: "statemachine/format8", edits: []edit{
		{"statemachine/format8/state.go", "if inherited {", "if inherited && false {"},
	}},
	{name: "converted-label-keeps-old-format", unit: "statemachine/format8", edits: []edit{
		before("storage/datadir/label.go", "\tdata, err := json.Marshal(l)", "l.Format = 8"),
	}},
})
