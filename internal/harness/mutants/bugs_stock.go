package main

// These bugs break the rules of stock, or the look-ups that feed them.
var _ = register([]bug{
	{name: "delete-ignores-holds", edits: []edit{
		{"statemachine/rules/rules.go", "return row.Held > 0", "return false"},
	}},
	{name: "plain-value-hides-ids", edits: []edit{
		{"statemachine/rules/rules.go", "unused && row.Kind == Plain && c.Op.OnHold()", "row.Kind == Plain"},
	}},
	{name: "wrongtype-forgotten", edits: []edit{
		{"statemachine/rules/rules.go", "row.Kind == Plain && c.Op.OnHold()", "row.Kind == Plain"},
	}},
	{name: "lookup-ignores-bounds", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/reader.go", " && before.desc.Contains(call.Key)", ""},
	}},
	{name: "late-lookup-ignores-split", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/reader.go", " || s.current.Load() != before.desc", ""},
	}},
	{name: "indexed-hold-never-expires", edits: []edit{
		{"statemachine/holds/holds.go", "row.Held -= quantity", ""},
	}},
	{name: "held-recount", edits: []edit{
		{"statemachine/holds/holds.go", "= calendar.Round(clock), row", "= clock, row"},
	}},
	{name: "clock-read-after-row", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/reader.go", "holds.Settled(row, before.clock)", "holds.Settled(row, s.Clock())"},
	}},
	{name: "write-leaves-row-unsettled", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/rows.go", "|| row.Due == stored.Due", "|| true"},
	}},
	{name: "forgotten-id-shows", unit: "statemachine/apply", edits: []edit{
		{"statemachine/dedup/dedup.go", " && t.meta.Remembers(name, value)", ""},
	}},
})
