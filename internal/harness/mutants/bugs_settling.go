package main

// These bugs keep a cluster from settling after its faults, or have it give up a sound node.
var _ = register([]bug{
	{name: "old-folder-replaces-its-witness", edits: []edit{
		{"cluster/directory/replacement.go", "len(d.Disputes()) < 2", "false"},
		{"cluster/directory/replacement.go", "; !isLeftBehind", "; false && !isLeftBehind"},
	}},
	{name: "witness-cannot-publish", edits: []edit{
		{"cluster/directory/incarnations.go", "neighbour != 0", "false"},
		{"server/core/neighbours.go", " || len(m.Directory.Disputes()) > 0", ""}, // or the old folder hands over
	}},
	{name: "recovering-witness-stops-the-range", edits: []edit{
		{"cluster/directory/incarnations.go", "&& d.cfg.AwaitsAnswerFrom(node)", "&& false"},
	}},
	{name: "recovering-witness-replaces-the-folder", edits: []edit{
		{"cluster/directory/replacement.go", " || d.cfg.AwaitsAnswerFrom(p.Node)", ""},
	}},
	{name: "frozen-node-vouches-at-once", edits: []edit{
		{"cluster/recovery/proposal.go", "min(c.silenceOf(p.silent), s.watched)", "c.silenceOf(p.silent)"},
		{"cluster/recovery/watch.go", "case len(s.Unready) > 0:", "case false:"},
	}},
	{name: "recover-keeps-frozen-range", edits: []edit{
		{"cluster/recovery/merges.go", "v.desc.IsFrozen() || ", ""},
	}},
	{name: "stranded-replica-keeps-the-merge", edits: []edit{
		{"multiraft/host/absorb.go", "g.stopped.OfferCommitted(m)", ""},
	}},
	{name: "copy-of-only-replica-joins", edits: []edit{
		{"server/core/core.go", "case c.store.IsUnreplicatedCopy():", "case false:"},
	}},
	{name: "copy-advances-originals-mark", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/anchor.go", "s.unreplicated && isCopy && !frozen", "false && isCopy && !frozen"},
	}},
	{name: "replaced-node-ignores-survivor", edits: []edit{
		{"cluster/directory/lineage.go", "isKnown && node != d.cfg.Self.ID", "isKnown && false"},
	}},
	{name: "member-vouches-to-removed-node", unit: "harness/sim", edits: []edit{
		{"multiraft/host/host.go", "token.Given() && cfg.Removed(from)", "false"},
	}},
	{name: "removed-node-vouches", unit: "harness/sim", edits: []edit{
		{"server/core/directory.go", "case m.Removed(m.Node):", "case false:"},
	}},
})
