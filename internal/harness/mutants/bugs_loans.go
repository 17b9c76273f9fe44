package main

// These bugs let a mark vouch for a disk, or for a clock, that it says nothing about.
var _ = register([]bug{
	{name: "lender-keeps-its-mark", edits: []edit{
		{"storage/datadir/loan.go", "mark.Set(blank)", ""},
	}},
	{name: "ticket-is-returned-twice", edits: []edit{
		{"cluster/loan/keeper.go", "returnedToAnother := ", "returnedToAnother := false && "},
	}},
	{name: "one-keeper-is-enough", edits: []edit{
		{"cluster/loan/lender.go", "majority := keyspace.MajorityOf(keepers).Lacks();", "majority := keyspace.MajorityOf(1).Lacks();"},
	}},
	{name: "any-ticket-will-do", edits: []edit{
		{"cluster/loan/keeper.go", "|| kept.Ticket != q.Ticket ", ""},
	}},
	{name: "tickets-outlive-recover", edits: []edit{
		{"server/core/assemble.go", "loan.NewKeeper(m.acceptsTicket, rt.Now)", "lastingKeeper(m, loan.NewKeeper(m.acceptsTicket, rt.Now))"},
		{"server/core/keepers.go", `"slices"`, `"slices"; "sync"`},
		before("server/core/keepers.go", "// acceptsTicket is", `var lastingKeepers sync.Map
func lastingKeeper(m *Member, keeper *loan.Keeper) *loan.Keeper {
	if old, ok := lastingKeepers.Swap([2]uint64{m.Cluster, uint64(m.Node)}, keeper); ok && m.Lineage != 0 {
		return old.(*loan.Keeper)
	}
	return keeper
}`),
	}},
	{name: "copy-counts-as-original", edits: []edit{
		{"storage/datadir/anchor.go", "l.Provenance, s.justCopied = Copied, true", ""},
	}},
	{name: "copy-uses-up-ticket", edits: []edit{
		{"storage/datadir/loan.go", " || d.IsCopy(anchor)", ""},
	}},
	{name: "lent-mark-vouches-for-clock", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/lifecycle.go", " && !s.markWasLent()", ""},
	}},
})
