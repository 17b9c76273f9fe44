package main

// These bugs are in how a router saves on memory and on searches.
var _ = register([]bug{
	{name: "abandoned-copy-used-again", unit: "routing/router", edits: []edit{
		{"routing/router/flight.go", "f.spent = nil, false, true", "f.spent = nil, false, false"},
	}},
	{name: "index-outlives-its-ranges", unit: "routing/router", edits: []edit{
		{"routing/router/table.go", " && !guess.superseded", ""},
	}},
	{name: "review-waits-for-slow-tick", unit: "routing/router", edits: []edit{
		{"routing/router/nodes.go", "r.tickBy(w, r.now(w)+ReviewPeriod)", ""},
	}},
})
