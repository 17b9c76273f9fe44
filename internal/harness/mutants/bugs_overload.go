package main

// These keep a node that has fallen behind from catching up. None changes an answer.
var _ = register([]bug{
	{name: "limit-starves-its-node", unit: "multiraft/admission", edits: []edit{
		{"multiraft/admission/limit.go", "rate*(work-standing.diskWait).Seconds()", "0*rate*work.Seconds()"},
	}},
	{name: "backlog-is-never-refused", unit: "multiraft/admission", edits: []edit{
		{"multiraft/admission/limit.go", " && int64(backlogMillis) <= b.backlogMillis", ""},
	}},
	{name: "pause-passes-for-overload", unit: "multiraft/admission", edits: []edit{
		{"multiraft/admission/limit.go", "if !l.queue.isCatchingUp() ||", "if true ||"},
	}},
	{name: "busy-range-stays-with-raft", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/proposer.go", " || r.leaderFast.awaitsCommit()", ""},
	}},
	{name: "late-acknowledgement-ends-the-fast-path", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/replica.go", " || r.leaderFast.takeLateAcknowledgement(m)", ""},
	}},
})
