package main

// These are the mutants of finding rows without their owner, and of the buffer pool.
var _ = register([]bug{
	{name: "write-is-not-published", edits: []edit{
		{"statemachine/apply/machine.go", "if m.trees.Publish(); e.Kind", "if e.Kind"},
	}},
	{name: "new-leader-shows-saved-rows", edits: []edit{
		{"storage/statedb/published.go", "\t\tp.behind = true\n\t\tr.published.Store(withheld)\n", ""},
	}},
	{name: "full-table-loses-row", edits: []edit{
		{"storage/statedb/published.go", "p.filling, p.behind = false, true", "_ = p"},
	}},
	{name: "rows-are-published-one-by-one", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/published.go", "isShown := uint32(slot) <= table.shownBytes.Load()", "isShown := true"},
	}},
	{name: "published-rows-outlast-save", edits: []edit{
		{"storage/statedb/published.go", "r.withdraw(nil)", ""},
	}},
	{name: "stack-outlasts-its-runs", edits: []edit{
		{"storage/sortedrun/stack.go", " && s.source == source", ""},
		{"storage/statedb/tree.go", "t.stack.Drop()", ""},
	}},
	{name: "lookahead-outlasts-save", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/lookahead.go", "target.searched == r.trees[t].layers.Load()", "true"},
	}},
	{name: "directory-loses-first-block", edits: []edit{
		{"storage/page/directory.go", "return Block{Pairs: data}", "return Block{}"},
	}},
	{name: "evicted-page-stays-in-table", unit: "storage/bufferpool", edits: []edit{
		{"storage/bufferpool/bufferpool.go", "if !keep || !t.append(page, nil, data, 0) {", "if keep && !t.append(page, nil, data, 0) {"},
	}},
	{name: "segment-reused-under-reader", unit: "storage/bufferpool", edits: []edit{
		{"storage/bufferpool/bufferpool.go", "p.Readers.Wait()", ""},
	}},
	{name: "warm-up-takes-damaged-page", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/serve.go", " || r.verify(rd, number, data) != nil", ""},
	}},
	{name: "restart-forgets-unseen-nonces", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/remembered.go", "m.shared.lastUnseenNonce.Store(uint64(m.meta.LastNonce))", ""},
	}},
	{name: "merge-forgets-unseen-nonces", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/merge.go", "m.noteUnseenNonces()", ""},
	}},
	{name: "nonce-answers-later-stamp", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/remembered.go", "stored.Tick < call.Stamp", "false"},
	}},
	{name: "odd-filter-is-folded", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/index.go", "if len(f)%16 != 0 {", "if f = f[:len(f)&^15]; false {"},
	}},
	{name: "scan-misplaces-key-beyond-level", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/stack.go", "case strings.HasPrefix(wire.View(key), shared):", "case strings.HasPrefix(shared, \"\"):"},
	}},
	{name: "bucket-forgets-without-floor", unit: "storage/statedb", edits: []edit{
		{"storage/sortedrun/recent.go", "b.floor.Store(earliest >> placeBits)", ""},
	}},
	{name: "adopted-run-keeps-serial", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/range.go", "l.busy, l.serial = false, 0", "l.busy = false"},
	}},
	{name: "merge-takes-latest-serial", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/compaction.go", "min(earliest, m.inputs[i].serial)", "max(earliest, m.inputs[i].serial)"},
	}},
	{name: "serials-overflow-into-tags", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/recent.go", "if !keys.HasRoomFor(c.last + 1) {", "if false {"},
	}},
	{name: "locator-ignores-tie", unit: "storage/sortedrun", edits: []edit{
		{"storage/sortedrun/finder.go", "if tied {", "if tied && false {"},
	}},
})
