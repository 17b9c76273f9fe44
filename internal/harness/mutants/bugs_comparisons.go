package main

// These bugs are in how followers compare their leaders' saves.
var _ = register([]bug{
	{name: "admin-command-is-held", edits: []edit{
		{"multiraft/host/compare.go", " && w.OnlyWrites", ""},
	}},
	{name: "late-save-is-awaited-for-ever", edits: []edit{
		{"multiraft/host/compare.go", "savePatience = time.Second", "savePatience = time.Hour"},
	}},
	{name: "held-entries-are-skipped", edits: []edit{
		{"multiraft/host/compare.go", "	return in.executeHeld(in.lastHeld())\n}", "return nil\n}"},
	}},
	{name: "row-sum-is-not-audited", edits: []edit{
		{"statemachine/apply/rowsum.go", "return meta.RowOffsetKnown &&", "return false &&"},
	}},
	{name: "split-keeps-row-offset", edits: []edit{
		{"statemachine/apply/admin.go", "left.RowOffsetKnown && !left.Estimated", "true"},
	}},
	{name: "no-save-is-audited", edits: []edit{
		{"multiraft/host/compare.go", "return a.machine.Compare(save)", "return a.machine.Save()"},
	}},
})
