package main

// These bugs lose files of rows, or mishandle full disks.
var _ = register([]bug{
	{name: "file-deleted-before-flush", edits: []edit{
		{"storage/statedb/state.go", "s.retired = append(s.retired, b.retired...)", "unref(b.retired)"},
	}},
	{name: "file-named-before-sync", edits: []edit{
		{"storage/sortedrun/file.go", "f.file.SyncData(), f.close()", "f.close()"},
	}},
	{name: "folder-not-synced", edits: []edit{
		{"storage/sortedrun/file.go", ", syncDir(f.folder.fs, f.folder.dir)", ""},
	}},
	{name: "split-takes-no-reference", edits: []edit{
		{"storage/statedb/range.go", "l.Ref()", ""},
	}},
	{name: "partial-merge-drops-deletions", edits: []edit{
		{"storage/statedb/compaction.go", "!m.whole && m.tree != History || m.tree.counts", "m.tree.counts"},
		{"storage/statedb/compaction.go", "made[0].firstSave, made[0]", "if made == nil { return nil }; made[0].firstSave, made[0]"},
	}},
	{name: "compaction-outlives-range", edits: []edit{
		{"storage/statedb/compaction.go", "unref(runsOf(made))", ""},
	}},
	{name: "damage-at-start-unnoted", edits: []edit{
		{"multiraft/host/host.go", "if h.failed(err) { // it reads", "if err != nil { // it reads"},
	}},
	{name: "erasure-leaves-runs", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/range.go", "r.drop(b, t, r.trees[t].current())", "if t == IDs { r.drop(b, t, r.trees[t].current()) }"},
	}},
	{name: "full-disk-records-any-id", edits: []edit{
		{"statemachine/apply/write.go", "if m.diskFull && c.Op.Writes() {", "if false {"},
	}},
	{name: "extend-drains-reserve", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/write.go", "case does == wastes:", "case does == wastes && did&extends == 0:"},
	}},
	{name: "full-follower-counts-on-lost-member", edits: []edit{
		{"multiraft/replica/leadership.go", "f.reachable() && !f.stalled && !l.r.snapshots[f.Replica]", "f.live"},
	}},
	{name: "compactions-claim-nothing", unit: "storage/statedb", edits: []edit{
		{"storage/room/room.go", "q.claimed += bytes\n", "bytes = 0\n"},
	}},
	{name: "split-begins-without-room-to-end", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/policy.go", "if familyGrowth[family] <= left {", "if true {"},
	}},
	{name: "no-room-kept-to-compact", unit: "multiraft/diskspace", edits: []edit{
		{"storage/datadir/space.go", "space.Journal+", ""},
	}},
	{name: "full-follower-offered-no-snapshot", unit: "harness/sim", edits: []edit{
		{"multiraft/replica/leadership.go", "if f.backoff.wait == maxFullBackoff {", "if false {"},
	}},
	{name: "full-follower-rebuilt-for-nothing", unit: "harness/sim", edits: []edit{
		{"multiraft/diskspace/vacancy.go", "s.RoomFor(datadir.Following)", "s.RoomFor(datadir.Recording)"},
	}},
	{name: "rows-in-one-file", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/output.go", "err = o.endFile()", "_ = o.endFile"},
	}},
	{name: "pass-drops-needed-deletions", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/pass.go", "return anyHas(m.older, key)", "return false, nil"},
	}},
	{name: "overwrites-begin-no-pass", unit: "multiraft/diskspace", edits: []edit{
		{"storage/statedb/policy.go", "if r.outgrown(t, quota) {", "if false {"},
	}},
	{name: "merge-makes-disk-full", unit: "multiraft/diskspace", edits: []edit{
		{"multiraft/diskspace/diskspace.go", "if !s.full.Load() { // merges", "if false { // merges"},
	}},
	{name: "aside-takes-room-to-rebuild", unit: "multiraft/diskspace", edits: []edit{
		{"multiraft/diskspace/diskspace.go", "bytes+s.stateBytes-state <=", "bytes <="},
	}},
	{name: "unwritten-page-charged", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/output.go", "o.writer.Drainable()", "o.writer.Buffered()"},
	}},
	{name: "journal-waits-for-large-merge", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/compaction.go", "in.bytes > quota", "quota < 0"},
	}},
	{name: "split-taken-for-even", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/range.go", "float64(a) / float64(a+b)", "0.5"},
	}},
	{name: "flush-outlives-disk-error", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/state.go", "if Failed(err) {", "if false {"},
	}},
	{name: "failing-flush-is-progress", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/flushes.go", "if !f.failing.Load() {", "if true {"},
	}},
	{name: "full-disk-stops-the-clock", edits: []edit{
		{"multiraft/diskspace/diskspace.go", "!entry.TellsOnlyTime(e)", "true || entry.TellsOnlyTime(e)"},
	}},
})
