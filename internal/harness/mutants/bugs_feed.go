package main

const (
	feedHistory = "statemachine/apply/history.go"
	feedSweep   = "statemachine/apply/sweep.go"
	feedBudget  = "multiraft/retention/retention.go"
)

// These bugs each break one rule of the sweeps, by which the feed gives each event once.
var _ = register([]bug{
	{name: "feed-starts-without-sweep", unit: "statemachine/apply", edits: []edit{
		{feedSweep, "From: start, To: start}", "From: start}"},
	}},
	{name: "feed-answers-before-sweeps-end", unit: "statemachine/apply", edits: []edit{
		{feedSweep, "case m.meta.Logical < s.To:", "case m.meta.Logical < s.To && s.From == s.To:"},
	}},
	{name: "feed-trusts-leader-to-filter", unit: "routing/router", edits: []edit{
		{"routing/router/pages.go", "res.Items = filter.Apply(res.Items)", "_ = filter"},
	}},
	{name: "feed-gives-later-events", edits: []edit{
		{feedSweep, "at <= s.From || at > s.To", "at <= s.From"},
	}},
	{name: "feed-page-skips-event", edits: []edit{
		{feedSweep, "strings.Clone(item.Key), at-1", "strings.Clone(item.Key), at"},
	}},
	{name: "sweep-skips-parts-of-change", unit: "statemachine/apply", edits: []edit{
		{feedSweep, "p.More = nextPair != 0", ""},
	}},
	{name: "ending-of-long-order-is-one-change", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/receipts.go", "size >= receiptBytesPerChange &&", "size >= 1024*receiptBytesPerChange &&"},
		{"statemachine/apply/receipts.go", "false, receiptBytesPerChange)", "false, math.MaxInt)"},
	}},
	{name: "ending-of-long-order-is-one-entry", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/receipts.go", "false, receiptBytesPerChange)", "false, math.MaxInt)"},
	}},
	{name: "feed-ignores-trimming", unit: "statemachine/apply", edits: []edit{
		{feedSweep, "trimmed > s.From && needsHistory", "trimmed > s.From && needsHistory && !needsHistory"},
	}},
	{name: "feed-ignores-lineage", unit: "statemachine/apply", edits: []edit{
		{feedSweep, "s.Lineage != read.Lineage, ", ""},
	}},
	{name: "write-leaves-logical-time", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/write.go", "m.meta.Logical++", ""},
	}},
	{name: "child-starts-logical-time-afresh", unit: "statemachine/apply", edits: []edit{
		before("statemachine/apply/admin.go", "	right.Bytes /= 2", "right.Logical = 0"),
	}},
	{name: "child-forgets-trimming", unit: "statemachine/apply", edits: []edit{
		before("statemachine/apply/admin.go", "	right.Bytes /= 2", "right.Trimmed = 0"),
	}},
})

// These lose events, or keep them for too long.
var _ = register([]bug{
	{name: "expiry-has-no-event", edits: []edit{
		{"statemachine/apply/rows.go", "row.Held != stored.Held", "false"},
	}},
	{name: "read-takes-expiry-from-feed", edits: []edit{
		before("statemachine/apply/rows.go", "	return m.settle(key, stored)",
			"if row, err := m.settle(key, stored); err == nil && row != stored { m.storeRow(key, stored, row); m.trees.SkipRecord() }"),
	}},
	{name: "distant-expiry-goes-unattended", unit: "harness/sim", edits: []edit{
		{"statemachine/apply/listed.go", "m.reportLater(row.Due)", ""},
	}},
	{name: "snapshot-lacks-history", edits: []edit{
		before("storage/statedb/view.go", "	var pages [trees][]byte", "v.WithoutHistory()"),
	}},
	{name: "skipped-change-trims-nothing", unit: "statemachine/apply", edits: []edit{
		{feedHistory, "m.meta.Trimmed = m.meta.Logical\n", "\n"},
	}},
	{name: "history-packs-names-before-format-11", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/change.go", "	var lastHeadAt int", "	c.Format = formats.V11\n	var lastHeadAt int"},
	}},
	{name: "history-fills-disk", unit: "harness/sim", edits: []edit{
		{feedBudget, "b.room.Store(int64(room))", "b.room.Store(0 * int64(room))"},
	}},
})
