package main

// These bugs break splits, snapshots and changes of members.
var _ = register([]bug{
	{name: "ids-lost-in-split", edits: []edit{
		{"storage/statedb/range.go", "child.push(b, t, inherited)", "if t == Rows { child.push(b, t, inherited) }"},
	}},
	{name: "load-passes-the-end", edits: []edit{
		{"statemachine/apply/load.go", "!m.meta.Range.Contains(key)", "false"},
	}},
	{name: "load-forgotten-before-deadline", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/load.go", "m.dedup.PutUntil(m.name, payload, deadline)", "m.dedup.Put(m.name, payload)"},
	}},
	{name: "load-applies-after-deadline", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/load.go", "c.If == command.IfInTime && !m.dedup.IsInTime(deadline)", "false"},
	}},
	{name: "load-leaves-published-row-stale", edits: []edit{
		before("storage/statedb/published.go", "// catchUp fills", "func (r *Range) Unpublish() { r.publisher.pending = nil }"),
		{"statemachine/apply/load.go", "\tm.putLoaded(c, rows)", "\tm.putLoaded(c, rows); m.trees.Unpublish()"},
	}},
	{name: "holds-lost-in-split", edits: []edit{
		{"statemachine/apply/admin.go", "right.Applied = statedb.InitialApplied", "right.Applied, right.Expiries = statedb.InitialApplied, nil"},
	}},
	{name: "size-omits-holds", edits: []edit{
		{"multiraft/host/applier.go", " + shared.HoldBytes(a.holds.Load())", ""},
	}},
	{name: "replayed-split-resets-child", edits: []edit{ // trap 11
		{"multiraft/host/lifecycle.go", "orphan == nil ||", "orphan == nil || from != nil ||"},
	}},
	{name: "snapshots-overlap", edits: []edit{ // trap 13
		{"multiraft/host/registry.go", "r.overlaps(in)", "false"},
	}},
	{name: "bounds-unchecked-at-apply", edits: []edit{ // trap 15
		{"statemachine/apply/write.go", "case !m.owns(call):", "case false:"},
	}},
	{name: "removed-replica-returns", edits: []edit{ // trap 17
		{"multiraft/host/registry.go", "replica <= r.tombstones.Of(id) ||", ""},
		{"multiraft/host/lifecycle.go", "g.self <= g.tombstone ||", ""},
	}},
	{name: "crash-loses-tombstone", edits: []edit{ // trap 17
		{"multiraft/host/lifecycle.go", "g.log.Replica, g.tombstone)", "g.tombstone)"},
		{"multiraft/host/registry.go", "if tombstone != 0 {", "if tombstone != 0 || g.self == 0 {"},
	}},
	{name: "leader-quiesces-on-laggard", unit: "multiraft/replica", edits: []edit{ // trap 19
		{"multiraft/replica/leadership.go", "l.heartbeatSoon || n.Live,", "l.heartbeatSoon,"},
		{"multiraft/replica/leadership.go", "quiescedHeartbeatPeriod = 15 * time.Second", "quiescedHeartbeatPeriod = time.Hour"},
		{"multiraft/replica/election.go", "electionTimeout = 35 * time.Second", "electionTimeout = time.Hour"},
		{"multiraft/replica/leadership.go", "if kind == pb.MsgPreVote {", "if false {"},
	}},
	{name: "removal-skips-splits", edits: []edit{
		{"multiraft/host/departure.go", "r.Retire(0)", "r.Stop()"},
	}},
	{name: "orphan-emptied-before-replay", edits: []edit{
		{"multiraft/host/registry.go", "case ancestor != nil &&", "case false && ancestor != nil &&"},
	}},
	{name: "snapshot-skips-splits", edits: []edit{
		{"multiraft/host/snapshots.go", "r.Retire(st.Meta.Child)", "r.Stop()"},
	}},
	{name: "snapshot-skips-last-split", edits: []edit{
		{"multiraft/host/snapshots.go", "r.Retire(st.Meta.Child)", "r.Retire(0)"},
	}},
	{name: "parent-outruns-child", edits: []edit{
		{"multiraft/host/admin.go", "if id == 0 ||", "if true ||"},
	}},
	{name: "removal-heard-too-soon", edits: []edit{
		{"multiraft/host/lifecycle.go", "published != nil &&", "false &&"},
	}},
})
