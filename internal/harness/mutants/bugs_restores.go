package main

const rollForward = "statemachine/rollforward/rollforward.go"

// These bugs each make a restored range differ from what it held. The two by which a restore would cut a cart in half
// are cart-write-leaves-logical-time and cart-note-leaves-logical-time.
var _ = register([]bug{
	{name: "restore-has-only-events", edits: []edit{
		before("storage/statedb/change.go", "	history := &r.trees[History].memtable",
			"if c.Kind == command.NoEvent { r.SkipRecord() }"),
	}},
	{name: "restore-lacks-carts", edits: []edit{
		{"storage/statedb/change.go", "Contains(recorded, t)", "Contains(recorded, t) || t.tree == Carts"},
	}},
	{name: "restore-ignores-deletions", edits: []edit{
		before(rollForward, "		r.overlay.Put(", "if len(value) == 0 { return }"),
	}},
	{name: "restore-lowers-floor", edits: []edit{{rollForward, "Floor: r.to", "Floor: old.Floor"}}},
	{name: "restore-revives-rows-in-files", unit: "storage/statedb", edits: []edit{
		before("storage/statedb/intake.go", "			parcel = builder.Append(", "if len(m.Value) == 0 { continue }"),
	}},
})

const archivePackage = "ops/archive"

// These give one clock to both halves of a split, so that a restore shortens the holds of the slower.
var _ = register([]bug{
	{name: "restore-ignores-splits", unit: archivePackage, edits: []edit{
		{archivePackage + "/restore.go", "notice.Split && change.Time <= m.logical", "false"},
	}},
	{name: "split-is-not-recorded", unit: archivePackage, edits: []edit{
		{"statemachine/apply/admin.go", "m.recordSplit(cmd.Key)", ""},
	}},
})
