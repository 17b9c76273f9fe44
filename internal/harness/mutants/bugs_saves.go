package main

// These bugs are in how runs are merged, and in how their memory is used again.
var _ = register([]bug{
	{name: "run-recycled-under-view", edits: []edit{
		{"storage/sortedrun/recycle.go", "r.run.refs.Load() != 0", "false"},
	}},
	{name: "run-recycled-under-look-up", unit: "storage/statedb", edits: []edit{
		{"storage/sortedrun/recycle.go", " && c.Readers.Passed(c.waiting[passed].at)", ""},
	}},
	{name: "stretch-passes-newer-row", unit: "storage/statedb", edits: []edit{
		{"storage/page/page.go", "'0'+byte(packed&15) < limitDigit", "'0'+byte(packed&15) <= limitDigit"},
	}},
	{name: "row-copied-after-a-gap", unit: "storage/statedb", edits: []edit{
		{"storage/sortedrun/writer.go", "follows && m.sameSource", "follows"},
	}},
})
