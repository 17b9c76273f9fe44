package main

// These bugs let a lent mark vouch for a disk, or for a clock, that it says nothing about.
var _ = register([]bug{
	{name: "lender-keeps-its-mark", edits: []edit{
		{"storage/datadir/loan.go", "mark.Set(blank)", ""},
	}},
	{name: "ticket-is-returned-twice", edits: []edit{
		{"cluster/loan/keeper.go", "returnedToAnother := ", "returnedToAnother := false && "},
	}},
	{name: "one-keeper-is-enough", edits: []edit{
		{"cluster/loan/lender.go", "majority := keepers/2 + 1;", "majority := 1;"},
	}},
	{name: "any-ticket-will-do", edits: []edit{
		{"cluster/loan/keeper.go", "|| kept.Ticket != q.Ticket ", ""},
	}},
	{name: "lent-mark-vouches-for-clock", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/lifecycle.go", " && !s.markWasLent()", ""},
	}},
})
