package main

// These bugs end a hold at the wrong time, or apply a late repeat again.
var _ = register([]bug{
	{name: "stamp-runs-on", edits: []edit{
		{"routing/router/stamp.go", "r.cfg.Ticks.Reading().Now",
			"max(r.cfg.Ticks.Reading().Now, ticks.First.Add(r.cfg.Runtime.Now()))"},
	}},
	{name: "refused-write-stamped-again", edits: []edit{
		{"routing/router/flight.go", "f.refusal = heldUp",
			"if now := r.cfg.Ticks.Reading().Now; now > f.call.Stamp { f.call.Stamp = now; r.retry(w, f, nil); return }"},
	}},
	{name: "peg-has-a-heard-tick", edits: []edit{
		{"cluster/ticker/ticker.go", "done(t.cfg.Ticks.Reading(), err)", "done(t.cfg.Ticks.Reading(), nil)"},
	}},
	{name: "tick-read-before-clock", edits: []edit{
		before("multiraft/host/pegs.go", "peggedAt ticks.Tick", "earlier ticks.Reading"),
		before("multiraft/host/pegs.go", "for _, n := range noted", "read, m.earlier = m.earlier, read"),
	}},
	{name: "peg-covers-unapplied-entry", edits: []edit{
		{"multiraft/host/pegs.go", "a.shared.Load().Clock()", "a.shared.Load().Clock() + time.Second"},
	}},
	{name: "input-gets-latest-tick", edits: []edit{
		{"base/ticks/gate.go", " && g.rises[0].bytes <= g.read", ""},
	}},
	{name: "gate-follows-any-ticks", edits: []edit{
		{"base/ticks/gate.go", "return outrun", "return outrun && false"},
	}},
	{name: "unread-socket-counts-as-attended", edits: []edit{
		{"base/ticks/gate.go", "g.neglected += g.ran", "g.attended += g.ran"},
	}},
	{name: "gate-saves-up-credit", edits: []edit{
		{"base/ticks/gate.go", "min(g.attended, g.heard.Window)", "catchUpRate*g.attended"},
	}},
	{name: "woken-client-takes-any-tick", unit: "routing/router", edits: []edit{
		{"base/ticks/ticks.go", "r.Now.Add(min(d, r.Window))", "r.Now.Add(d)"},
	}},
	{name: "accept-queue-gets-new-gate", edits: []edit{
		{"base/ticks/gate.go", "return gates.queued", "return gates.future"},
	}},
	{name: "pegs-have-no-slack", edits: []edit{
		{"base/ticks/ticks.go", " + slackPeriods*r.Period()", ""},
	}},
	{name: "horizon-refuses-nothing", edits: []edit{
		{"statemachine/apply/write.go", "call.Stamp < m.meta.Horizon", "false"},
	}},
	{name: "child-has-no-horizon", edits: []edit{
		{"statemachine/apply/admin.go", "right.Bytes /= 2", "right.Bytes /= 2; right.Horizon = 0"},
	}},
	{name: "nonce-dated-by-leader", edits: []edit{
		{"statemachine/apply/write.go", "m.payload, call.Stamp)", "m.payload, m.meta.Ticks.Now)"},
	}},
	{name: "ticks-come-too-fast", edits: []edit{
		{"cluster/ticker/ticker.go", "t.knownAt + heard.Period()", "t.knownAt + heard.Period()/8"},
	}},
	{name: "shorter-window-applies-at-once", edits: []edit{
		{"base/ticks/ticks.go", "Since: r.Now + 1", "Since: r.Since"},
	}},
	{name: "recovered-directory-counts-on", edits: []edit{
		{"base/ticks/ticks.go", "FirstOf(r.Now.Generation() + 1)", "r.Now + 1"},
	}},
	{name: "pegs-outlive-their-generation", edits: []edit{
		{"base/ticks/pegs.go", "peg.Generation() < r.Now.Generation()", "false"},
	}},
	{name: "follower-keeps-its-age", edits: []edit{
		{"multiraft/replica/ready.go", "r.clock.inherit(r.now)", "r.clock.inherit(r.clock.since)"},
	}},
	{name: "follower-keeps-highest-clock", edits: []edit{
		{"multiraft/replica/ready.go", "r.clock.inherit(r.now)",
			"at := r.clock.since; for _, raw := range entries { e, _ := entry.Decode(raw); at += e.Elapsed }\n" +
				"r.clock.inherit(min(at, r.now))"},
	}},
	{name: "any-voter-tells-the-age", edits: []edit{
		{"multiraft/replica/clock.go", "m.End == r.log.Last()", "true"},
	}},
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
		{"multiraft/host/applier_entries.go", "child.handover = w.Clock", ""},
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
