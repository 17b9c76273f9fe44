package main

const (
	upgrader     = "cluster/upgrade/upgrade.go"
	applyUpgrade = "statemachine/apply/upgrade.go"
)

// rehearse is no bug. It makes the simulator's two builds differ in what they write, as the tag invariants does.
var rehearse = edit{"base/formats/rehearsal.go", "|| invariants.Enabled", "|| invariants.Enabled || true"}

// These bugs let two builds disagree, or take away the way back before an upgrade is finalized.
var _ = register([]bug{
	// An old build joins or returns during finalizing.
	{name: "finalizes-beside-old-builds", edits: []edit{
		{upgrader, "return n.Build.Newest() < to }", "return false }"},
	}},
	{name: "activates-before-folders-are-closed", edits: []edit{
		{upgrader, "return n.Format < target }", "return n.Build.Newest() < target }"},
	}},
	{name: "joins-race-with-finalizing", edits: []edit{
		{"cluster/directory/formats.go", "return Guard{formatsName, value},", "return Guard{},"},
	}},
	{name: "handshake-ignores-the-format", unit: "cluster/directory", edits: []edit{
		{"cluster/directory/formats.go", "adjacent && common >= active", "adjacent || common >= active"},
	}},

	// A new node saves the wrong version.
	{name: "new-folder-takes-its-builds-format", edits: []edit{
		{"server/core/core.go", "RaiseFormat(cluster.Target)", "RaiseFormat(c.cfg.Build.Newest())"},
	}},
	{name: "new-folder-stays-open-to-old-builds", edits: []edit{
		{"server/core/core.go", "return c.store.RaiseFormat(cluster.Target)", "return nil"},
	}},

	// New entries meet a range that has not switched.
	{name: "entries-go-by-the-nodes-format", edits: []edit{
		rehearse,
		{"multiraft/replica/proposer.go", "Rehearsing && r.host.Format()", "Rehearsing && r.host.(interface{ Label() formats.Version }).Label()"},
		before("multiraft/host/upgrade.go", "// showFormat publishes",
			"func (g *group) Label() formats.Version { return g.host.cfg.Store.Format() }"),
	}},

	// Applying consults the node's version.
	{name: "rules-go-by-the-build", edits: []edit{
		rehearse,
		{applyUpgrade, "hasSwitched := m.meta.Format >=", "hasSwitched := m.env.Build.Newest() >="},
	}},
	{name: "replay-goes-by-the-folders-format", edits: []edit{
		rehearse,
		{"statemachine/apply/machine.go", "type Env struct {", "type Env struct {\nLabel formats.Version"},
		{"multiraft/host/host.go", "OnRecords: cfg.OnRecords,", "OnRecords: cfg.OnRecords, Label: cfg.Store.Format(),"},
		{applyUpgrade, "hasSwitched := m.meta.Format >=", "hasSwitched := max(m.meta.Format, m.env.Label) >="},
	}},

	// A snapshot undoes or skips a migration.
	{name: "snapshot-takes-the-nodes-format", edits: []edit{
		rehearse,
		before("multiraft/snapshot/receiver.go", "r.cfg.Fence.LearnAll(incarnations)",
			"meta.Format = r.cfg.Build.Newest()"),
	}},
	{name: "snapshot-loses-its-format", edits: []edit{
		rehearse,
		before("multiraft/snapshot/receiver.go", "r.cfg.Fence.LearnAll(incarnations)", "meta.Format = 0"),
	}},

	// Something rises before finalizing, or mixed builds' checksums differ.
	{name: "opening-raises-the-folder", edits: []edit{
		before("server/core/core.go", "return c, c.resume()", "_ = s.RaiseFormat(cfg.Build.Newest())"),
	}},
	{name: "messages-go-by-the-build", edits: []edit{
		rehearse,
		{"server/core/neighbours.go", "m.Upgrader.Active() >=", "m.Directory.Past().Build.Newest() >="},
	}},
	{name: "new-build-migrates-as-it-opens", edits: []edit{
		rehearse,
		before("statemachine/apply/machine.go", "m := newMachine(env, meta, env.Store",
			"meta.Rehearsed = max(meta.Rehearsed, uint64(env.Build))"),
	}},
})
