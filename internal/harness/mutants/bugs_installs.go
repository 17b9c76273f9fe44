package main

// These bugs are in how followers install their leaders' saves.
var _ = register([]bug{
	{name: "save-installed-over-a-gap", edits: []edit{
		{"multiraft/host/install.go", "beginsHere := save.From ==", "beginsHere := save.From >="},
		{"statemachine/apply/save.go", "s.From != m.meta.Applied.Index ||", ""},
		{"statemachine/apply/save.go", "if s.Basis != m.saved.digest {", "if false {"},
	}},
	{name: "admin-command-is-held", edits: []edit{
		{"multiraft/host/install.go", " && w.OnlyWrites", ""},
	}},
	{name: "late-save-is-awaited-for-ever", edits: []edit{
		{"multiraft/host/install.go", "savePatience = time.Second", "savePatience = time.Hour"},
	}},
	{name: "held-entries-are-skipped", edits: []edit{
		{"multiraft/host/install.go", "	return a.executeHeld(a.installer.lastHeld())", "return nil"},
	}},
	{name: "install-keeps-old-calendar", edits: []edit{
		before("statemachine/apply/save.go", "meta.Range = m.meta.Range", "meta.Expiries = m.meta.Expiries"),
	}},
	{name: "row-sum-is-not-audited", edits: []edit{
		{"statemachine/apply/rowsum.go", "return meta.RowOffsetKnown &&", "return false &&"},
	}},
	{name: "split-keeps-row-offset", edits: []edit{
		{"statemachine/apply/admin.go", "left.RowOffsetKnown && !left.Estimated", "true"},
	}},
	{name: "no-save-is-audited", edits: []edit{
		{"multiraft/host/install.go", "return a.machine.Compare(save)", "return a.machine.Save()"},
	}},
})
