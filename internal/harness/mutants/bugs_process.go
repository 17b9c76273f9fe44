package main

// These bugs let a Redis library send a write twice, or misjudge what a disk or a library has said.
var _ = register([]bug{
	{name: "stop-cuts-command", unit: "server/resp", edits: []edit{
		{"server/resp/drain.go", " && !c.parser.midCommand()", ""},
	}},
	{name: "failed-sync-taken-for-full-disk", unit: "storage/raftlog", edits: []edit{
		{"storage/raftlog/segments.go", "if room.Shortage(err) {", "if true {"},
	}},
	{name: "failed-stat-taken-for-absence", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/files.go", "return err == nil, err", "return err == nil, nil"},
	}},
	{name: "missing-page-not-prefetched", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/run.go", "r.folder.prefetch(d, offset, int64(len(p)))", ""},
	}},
	{name: "short-table-overlooked", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/state.go", "uint64(file.Size()) != table.Size", "uint64(file.Size()) > table.Size"},
	}},
})
