package main

// These bugs take what is slow for dead.
var _ = register([]bug{
	{name: "late-answer-dropped", unit: "routing/router", edits: []edit{
		{"routing/router/flight.go", "&& a.speaksForLater() {", "&& false {"},
	}},
	{name: "late-answer-binds-nothing", unit: "routing/router", edits: []edit{
		{"routing/router/flight.go", " && (!a.Writes() || a.AnswerBinds())", ""},
	}},
	{name: "read-awaits-silent-voter", unit: "multiraft/readindex", edits: []edit{
		{"multiraft/readindex/readindex.go", "s.GiveUpOnSilent() //", "//"},
	}},
	{name: "election-outruns-its-syncs", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/election.go", "\te.awaitVotes()", ""},
	}},
	{name: "stalled-replica-never-stands", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/election.go", "lastResortAfter = 3 * time.Second", "lastResortAfter = time.Hour"},
	}},
	{name: "hung-disk-hides-its-term", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/ready.go", "case onlyTellsTerm(m):", "case false:"},
	}},
	{name: "hung-leader-stays", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/leadership.go", "if l.holdsUpOthers() {", "if false {"},
	}},
	{name: "slow-entries-sent-again", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/catchup.go", "\tif c.out {", "if c.out && len(m.Entries) == 0 {"},
	}},
	{name: "needless-fetch-holds-up-writes", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/leadership.go", "l.r.step(forgeFollowerAlive(", "_ = (forgeFollowerAlive("},
	}},
	{name: "slow-chunk-sent-again", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/sender.go", "s.transmit(o, o.reminder())", "s.transmit(o, o.reminder()); for _, c := range o.unanswered { s.transmit(o, c.message) }"},
	}},
	{name: "snapshots-share-their-places", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/sender.go", "l.node == t.To.Node", "true"},
	}},
})
