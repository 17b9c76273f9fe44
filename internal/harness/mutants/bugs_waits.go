package main

// These bugs bring back waits for a full disk or for missed splits, or end them in ways that are not safe.
var _ = register([]bug{
	{name: "missed-splits-await-elections", unit: "harness/sim", edits: []edit{
		{"multiraft/replica/missed.go", "if r.leader != 0 || r.now < r.mayAskForMissedAt {", "if true {"},
		{"multiraft/host/chain.go", "if !h.ahead.expect(d.ID, h.cfg.Runtime.Now()) {", "if true {"},
	}},
	{name: "leaderless-replica-asks-nobody", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/missed.go", "if r.leader != 0 || r.now < r.mayAskForMissedAt {", "if true {"},
	}},
	{name: "missed-entries-are-not-committed", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/missed.go", "request, after, r.applied.Index)", "request, after, r.log.Last().Index)"},
	}},
	{name: "snapshot-taken-where-log-reaches", edits: []edit{
		{"multiraft/host/snapshots.go", "return index != 0 && g.applier", "return false && g.applier"},
	}},
	{name: "last-copy-erased-for-room", unit: "harness/sim", edits: []edit{
		{"multiraft/host/vacancy.go", "committed < othersHave", "committed > 0"},
	}},
	{name: "vacancy-keeps-no-room", unit: "harness/sim", edits: []edit{
		{"multiraft/diskspace/vacancy.go", "return v.bytes + v.bytes/8", "return 0"},
	}},
	{name: "bar-is-not-stored", unit: "harness/sim", edits: []edit{
		{"statemachine/apply/bar.go", "m.dedup.PutUntil(m.nameNonce(call), barRecord, call.Stamp)", ""},
	}},
	{name: "bars-take-room-for-sales", unit: "harness/sim", edits: []edit{
		{"multiraft/replica/proposer.go", "p.roomForBars = !low", "p.roomForBars = true"},
	}},
	{name: "ballast-ignores-journal", unit: "multiraft/diskspace", edits: []edit{
		{"storage/datadir/ballast.go", "s.ballastFor(space, s.State.JournalBytes())", "s.ballastFor(space, 0)"},
	}},
})
