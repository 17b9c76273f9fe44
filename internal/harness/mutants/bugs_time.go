package main

// These bugs end a hold at the wrong time, or apply a late repeat again.
var _ = register([]bug{
	{name: "extension-shortens", edits: []edit{
		{"statemachine/holds/holds.go", "max(h.Deadline, deadline), max(h.Expiry,", "deadline, max(0,"},
	}},
	{name: "extension-ignored", edits: []edit{
		before("statemachine/holds/holds.go", "h.Deadline, h.Expiry = max(", "if h.Expiry != 0 { return }"),
	}},
	{name: "idle-clock-not-recorded", edits: []edit{
		{"statemachine/apply/machine.go", "recordPeriod = time.Second", "recordPeriod = time.Hour"},
	}},
	{name: "overdue-hold-shown", edits: []edit{
		{"statemachine/apply/read.go", "if overdue && err == nil {", "if overdue && false {"},
	}},
	{name: "child-clock-starts-anew", edits: []edit{
		{"multiraft/host/applier.go", "child.handover = w.Clock", ""},
	}},
	{name: "voter-keeps-time-to-itself", edits: []edit{
		{"multiraft/replica/election.go", "r.hearAge(m)", ""},
	}},
	{name: "clock-trusted-after-reboot", edits: []edit{
		{"storage/datadir/time.go", "if sameClock {", "if true {"},
	}},
	{name: "survivor-keeps-time-to-itself", edits: []edit{
		{"multiraft/replica/recovery.go", "c.r.hearAge(m)", ""},
	}},
})
