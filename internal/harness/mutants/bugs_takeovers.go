package main

// These bugs make a busy cluster slow to get over an election, or over a node's return.
var _ = register([]bug{
	{name: "elected-replica-waits-with-followers", unit: "harness/sim", edits: []edit{
		{"multiraft/host/priority.go", "if a.leads() && a.waitsLow", "if false && a.waitsLow"},
	}},
	{name: "queued-save-counts-as-late", unit: "harness/sim", edits: []edit{
		{"multiraft/host/compare.go", "in.heardAllBefore >= lateAt", "h.cfg.Runtime.Now() >= lateAt"},
	}},
	{name: "new-leader-is-not-asked-for-saves", unit: "harness/sim", edits: []edit{
		{"multiraft/host/compare.go", "in.wasBusy() && g.follows()", "in.wasBusy() && false"},
	}},
	{name: "transfer-ships-no-save", unit: "harness/sim", edits: []edit{
		{"multiraft/replica/transfer.go", "l.r.host.Transferring()", ""},
	}},
	{name: "cold-node-takes-leaderships", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/transferee.go", "answer.kind = preparing", ""},
	}},
	{name: "slow-follower-bars-the-fast-path", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "f.catchUp.streamedTo(last)", "false"},
	}},
	{name: "catch-up-bars-the-fast-path", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "f.catchUp.goesOnAlone(p.r.now) || ", ""},
	}},
	{name: "recovery-bars-the-fast-path", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "ignoresUs := ", "ignoresUs := false && "},
	}},
	{name: "better-log-awaits-its-turn", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/election.go", "else if e.isOnlyOneToWin()", "else if false"},
	}},
	{name: "stopping-node-transfers-all-at-once", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/handover.go", "perStep = 1 + perStep/handOverSteps", ""},
	}},
})
