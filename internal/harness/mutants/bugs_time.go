package main

// These bugs end a hold at the wrong time, or apply a late repeat again.
var _ = register([]bug{
	{name: "extension-shortens", edits: []edit{
		{"statemachine/apply/pending.go", "h.Deadline = max(h.Deadline, t.Deadline)", "h.Deadline, t.Floor = t.Deadline, 0"},
	}},
	{name: "extension-ignored", edits: []edit{
		before("statemachine/apply/pending.go", "t.Key, t.ID = strings.Clone", "if t.Floor != 0 { return }"),
	}},
	{name: "clock-runs-past-a-waiting-entry", edits: []edit{
		{"multiraft/replica/clock.go", "if len(c.waiting) > 0 {", "if false {"},
	}},
	{name: "follower-forgets-what-waits", edits: []edit{
		{"multiraft/replica/clock.go", "c.waiting = append(c.waiting[:0], waitingEntry{index: index - 1", "_ = append(c.waiting[:0], waitingEntry{index: index - 1"},
	}},
	{name: "hold-has-no-margin", edits: []edit{
		{"statemachine/holds/holds.go", "h.Deadline + h.Margin", "h.Deadline"},
	}},
	{name: "long-margin-kept", edits: []edit{
		{"statemachine/apply/pending.go", "p.Margin > keptMargin &&", "false &&"},
	}},
	{name: "whole-margin-refunded", edits: []edit{
		{"multiraft/replica/clock.go", "max(now-e.at, 0)", "entry.MaxMargin"},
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
	{name: "no-witness-needed", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "t.cfg.Clock.Leap(min(t.doubt.silence, t.self.IDWindow))", ""},
	}},
	{name: "one-witness-is-enough", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "len(witnesses)+1 > len(t.links)-len(witnesses) && !hidden()", "len(witnesses) > 0 || hidden == nil"},
	}},
	{name: "a-majority-of-witnesses-is-enough", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "t.self.CanServe != nil &&", "false &&"},
	}},
	{name: "follower-counts-from-commit", edits: []edit{
		{"multiraft/replica/ready.go", "tookEffect(min(r.log.Commit, r.leaderApplied),", "tookEffect(r.log.Commit,"},
	}},
	{name: "idle-cluster-time-not-recorded", edits: []edit{
		{"storage/datadir/time.go", "if now >= s.Log.Reading().Cluster+period {", "if false {"},
	}},
	{name: "only-restarts-are-doubted", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "(l == nil || l.Live ||", "(true || l.Live ||"},
	}},
	{name: "lost-time-not-regained", edits: []edit{
		{"multiraft/replica/clock.go", "Regained: c.owed(now).Truncate(time.Millisecond),", ""},
	}},
	{name: "late-names-not-postponed", edits: []edit{
		{"statemachine/apply/pending.go", "p.Late += s.Regained", ""},
	}},
	{name: "late-ids-not-postponed", edits: []edit{
		{"statemachine/apply/pending.go", "stalled = pending[waited].From", "stalled += s.Elapsed"},
	}},
	{name: "gap-not-regained", edits: []edit{
		{"multiraft/replica/ready.go", "case entries[0].GetIndex() > r.log.Last().Index:", "case false:"},
	}},
	{name: "voter-keeps-time-to-itself", edits: []edit{
		{"multiraft/replica/election.go", "r.hearAge(m)", ""},
	}},
	{name: "gap-regained-past-a-hold", edits: []edit{
		{"multiraft/replica/clock.go", "err != nil || e.Effective > settled {", "err != nil {"},
	}},
	{name: "child-forgets-what-waited", edits: []edit{
		{"multiraft/replica/replica.go", "r.clock.recall(s.Clock.stampedAt, 0)", "r.clock.recall(s.Clock.stampedAt, r.applied.Index)"},
	}},
	{name: "stall-uses-up-a-window", edits: []edit{
		{"statemachine/dedup/dedup.go", "if settled <= s.To {", "if false {"},
	}},
	{name: "clock-trusted-after-reboot", edits: []edit{
		{"storage/datadir/time.go", "if sameClock {", "if true {"},
	}},
	{name: "survivor-keeps-time-to-itself", edits: []edit{
		{"multiraft/replica/recovery.go", "c.r.hearAge(m)", ""},
	}},
	{name: "distant-nodes-trusted", unit: "base/clustertime", edits: []edit{
		{"base/clustertime/readings.go", "k.resumed <= timestamp &&", ""},
	}},
	{name: "client-ignores-eras", unit: "base/clustertime", edits: []edit{
		{"base/clustertime/follower.go", "lost = now - time.Duration(f.servedAt.Load())", ""},
	}},
	{name: "client-ignores-silence", edits: []edit{
		{"base/clustertime/follower.go", "silence > window/4 {", "false && silence > window/4 {"},
	}},
	{name: "client-does-not-leap-for-silence", unit: "base/clustertime", edits: []edit{
		{"base/clustertime/follower.go", "lost = max(lost, silence)", ""},
	}},
	{name: "minority-vouches-for-all", edits: []edit{
		{"server/core/member.go", "if len(apart) == 0 ||", "if true ||"},
	}},
})
