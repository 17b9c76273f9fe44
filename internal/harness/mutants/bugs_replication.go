package main

// These bugs lose or reorder what a range has logged.
var _ = register([]bug{
	{name: "term-survives-snapshot", edits: []edit{
		{"storage/raftlog/range.go", "Reset(base EntryID) {", "Reset(base EntryID) {\nif r.base.Index != 0 { base.Term = r.Last().Term }"},
	}},
	{name: "snapshot-overtakes-applies", edits: []edit{
		{"multiraft/host/snapshots.go", "a.do(func() (err error) {", "func(f func() error) { h.pools.apply.Submit(sched.Func(func() { h.failed(f()) })) }(func() (err error) {"},
	}},
	{name: "appends-queue-behind-purges", edits: []edit{
		{"storage/raftlog/log.go", `l.cfg.Runtime.Pool("log", 1), l.drain)`, `l.cfg.Runtime.Pool("segments", 1), func() { _ = l.segments.recycle(); l.drain() })`},
		{"storage/raftlog/log.go", "l.segments.start(l.cfg.Runtime)", "l.segments.recycler = l.writer"},
	}},
	{name: "purge-swallows-a-sync", edits: []edit{
		{"storage/raftlog/log.go", "Release(before uint32) {", "Release(before uint32) {\nl.mu.Lock(); l.called = true; l.mu.Unlock()"},
	}},
	{name: "network-reader-purges", edits: []edit{
		before("storage/raftlog/log.go", "// Close closes", "func (l *Log) Purge() { _ = l.segments.recycle() }"),
		{"multiraft/host/backpressure.go", "appendPressure() appendPressure {", "appendPressure() appendPressure {\nh.cfg.Store.Log.Purge()"},
	}},
	{name: "index-saved-before-split", edits: []edit{
		before("statemachine/apply/admin.go", "m.event(observe.SplitStarting)", "_ = m.Save()"),
	}},
	{name: "child-saved-before-parent", edits: []edit{
		{"storage/statedb/range.go", "child.stage(b, right)", "alone := r.store.newBatch(); child.stage(alone, right); _ = alone.commit()"},
		{"statemachine/apply/admin.go", "m.event(observe.SplitStaged)", ""},
		{"storage/statedb/range.go", "\terr := b.commit()\n\tr.mu.Unlock()\n\tr.store.add", "r.mu.Unlock(); r.event(observe.SplitStaged); err := b.commit(); r.store.add"},
	}},
	{name: "answer-before-sync", edits: []edit{
		before("multiraft/replica/ready.go", "if len(entries) > 0 || voted {",
			"if waiter != nil && !voted { defer waiter.Synced(); waiter = raftlog.WaiterFunc(func() {}) }"),
	}},
	{name: "fast-leader-commits-alone", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "if !need.Reached() {", "if need == p.quorum {"},
	}},
	{name: "fast-follower-takes-any-term", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", " && sender == p.r.leader && term == p.r.log.Term", ""},
	}},
	{name: "fast-leader-drops-snapshot", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/ready.go", "r.snapshotWanted(keyspace.ReplicaID(m.GetTo()))",
			"if r.leaderFast.settled == 0 { r.snapshotWanted(keyspace.ReplicaID(m.GetTo())) }"},
	}},
	{name: "fast-leader-counts-learners", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "need.With(f.Vote())", "need.With(keyspace.FullVote)"},
	}},
	{name: "fast-leader-counts-itself-unsynced", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "if l.synced <= log.Commit {", "if false {"},
	}},
	{name: "fast-leader-takes-any-term", edits: []edit{
		before("multiraft/replica/replica.go", "r.leadership.observe(m)",
			"if r.leaderFast.active() && onlyTellsTerm(m.Raft) { return }"),
	}},
	{name: "fast-follower-ignores-previous-term", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", "previous == p.r.log.Last()", "previous.Index == p.r.log.Last().Index"},
	}},
	{name: "fast-follower-answers-before-sync", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", "&LogWrite{Replica: r, Messages: []Message{promise}})",
			"raftlog.WaiterFunc(func() {})); r.host.Send(promise)"},
	}},
	{name: "fast-follower-passes-a-change", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", " && r.applied.Index >= r.lastDescriptorChange", ""},
	}},
	{name: "early-vote", edits: []edit{
		{"multiraft/replica/ready.go", "candidacy = append(candidacy, m)", "r.host.Send(r.wrap(m))"},
	}},
	{name: "voter-skips-recovery", edits: []edit{
		{"multiraft/replica/replica.go", "r.recovery.start(s)", "r.log.Recovery = raftlog.Normal"},
	}},
	{name: "recovery-response-hides-new-member", edits: []edit{
		{"multiraft/replica/recovery.go", "if r.log.HasChange(", "if false && r.log.HasChange("},
		{"multiraft/replica/recovery.go", "c.r.askForNamedTail(m)", ""}, // or the entries show the member
	}},
	{name: "trim-to-undurable-index", edits: []edit{
		before("multiraft/host/applier_entries.go", "a.announced = saved", "g.durable.Store(saved)"),
	}},
	{name: "log-judged-by-its-length", edits: []edit{ // trap 5
		{"multiraft/replica/replica.go", "if !r.logHas(s.Applied) {", "if r.log.Last().Index < s.Applied.Index {"},
	}},
	{name: "snapshot-counts-unflushed", edits: []edit{ // trap 6
		{"multiraft/host/snapshots.go", "g.host.flusher.Soon(func() {", "g.post(func() {"},
	}},
	{name: "trim-outruns-snapshot", edits: []edit{ // trap 8
		{"multiraft/replica/trimmer.go", "!f.lost &&", "l.current(f) &&"},
	}},
	{name: "commit-below-applied", edits: []edit{ // trap 10
		{"multiraft/replica/replica.go", "r.log.Commit = max(r.log.Commit, s.Applied.Index)", ""},
	}},
	{name: "idle-range-pins-log", edits: []edit{ // trap 20
		{"multiraft/replica/trimmer.go", "if log.Pin() < before &&", "if false &&"},
	}},
	{name: "failed-sync-ignored", edits: []edit{ // trap 21
		{"storage/raftlog/segments.go", "return seg.SyncData()", "_ = seg.SyncData(); return nil"},
	}},
})
