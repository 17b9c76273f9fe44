package main

// These bugs each let an undo change a count that has been taken since it last read the feed.
var _ = register([]bug{
	{name: "undo-overlooks-stock-take", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/recount.go", "case change.Kind.Recounts():", "case false:"},
	}},
	{name: "undo-overlooks-confirmed-row", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/recount.go", "m.meta.Confirmed > after", "false"},
	}},
})
