package main

// These bugs trust a disk or a history that should not be trusted.
var _ = register([]bug{
	{name: "returning-pair-serves-at-once", edits: []edit{
		{"cluster/directory/directory.go", "if d.Established() {", "if false {"},
		{"cluster/directory/absence.go", "n.Boot != 0 && (n.Live", "n.Boot == 0 || (n.Live"}, // or a start counts as a partition
	}},
	{name: "lone-replica-hides-its-wait", edits: []edit{
		{"multiraft/replica/recovery.go", "if len(nodes) == 0 && c.hopeless() {", "if false {"},
	}},
	{name: "no-fence", edits: []edit{
		{"base/fence/fence.go", "if f.All().cover(incarnations) {", "if true {"},
	}},
	{name: "restart-forgets-incarnations", edits: []edit{
		{"base/fence/fence.go", "maps.Copy(known, cfg.Known)", ""},
	}},
	{name: "response-before-incarnation-is-saved", edits: []edit{
		{"multiraft/host/messages.go", "f.WhenSaved(len(data), func() { h.deliver(m) })", "h.deliver(m)"},
	}},
	{name: "old-copy-votes", edits: []edit{
		{"multiraft/host/messages.go", "case !g.host.cfg.Fence.Admit(m.Node, m.Stamp):", "case false:"},
	}},
	{name: "old-copy-confirms-read", unit: "multiraft/readindex", edits: []edit{
		{"multiraft/readindex/readindex.go", "|| !s.cfg.Fence.Admit(", "|| false && !s.cfg.Fence.Admit("},
	}},
	{name: "forgotten-acknowledgement-counts", edits: []edit{
		{"multiraft/replica/recovery.go", "s.beyond, s.askAt = s.term+1, r.now", "s.beyond, s.askAt = 1, r.now"},
	}},
	{name: "forgotten-vote-counts", edits: []edit{
		{"multiraft/replica/election.go", "slices.ContainsFunc(e.votes,", "slices.ContainsFunc(e.votes[:0],"},
	}},
	{name: "snapshot-omits-incarnations", edits: []edit{
		{"multiraft/snapshot/receiver.go", "r.cfg.Fence.LearnAll(incarnations)", "_ = incarnations"},
	}},
	{name: "unknown-store-set-aside", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/store.go", "explain(err error) error {\n\tif statedb.Corrupt(err) ||", "explain(err error) error {\nif err != nil ||"},
	}},
	{name: "change-omits-former-members", unit: "multiraft/host", edits: []edit{
		{"multiraft/host/messages.go", "m.Incarnations = h.cfg.Fence.All()", "if g := h.ranges.group(m.Range); g != nil { m.Incarnations = h.cfg.Fence.Of(g.desc.Load()) }"},
	}},
	{name: "copy-is-heard-anywhere", unit: "network/transport", edits: []edit{
		{"network/transport/handshake.go", "&& h.address != onRecord {", "&& false {"},
	}},
	{name: "seed-moves-a-live-node", edits: []edit{
		{"cluster/directory/addresses.go", "a.d.awaitSilence(p.Node, moveWait, take)", "take(true)"},
	}},
	{name: "voters-wait-for-a-learner", edits: []edit{
		{"multiraft/replica/election.go", "r.askForTail()", ""},
	}},
	{name: "node-is-rebuilt-under-its-mount", edits: []edit{
		{"server/core/core.go", "err != nil && !c.cfg.Moved", "err != nil && false"},
	}},
	{name: "empty-folder-succeeds-at-once", edits: []edit{
		{"cluster/directory/replacement.go", "d.readAll(d.readsOf(n.ID),", "d.readAll(nil,"},
	}},
	{name: "replacement-asks-only-the-directory", edits: []edit{
		{"cluster/directory/replacement.go", "unreplicated) && !r.IsDirectory()", "unreplicated) && false"},
	}},
	{name: "log-salted-with-disk-id", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/store.go", "Salt: s.label.LogSalt", "Salt: s.label.Store.Disk"},
	}},
	{name: "overwritten-mark-believed", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/machine.go", "info.Ino, info.Ctim", "info.Ino"},
	}},
	{name: "clones-share-a-disk-id", unit: "storage/datadir", edits: []edit{
		{"storage/datadir/lifecycle.go", "s.label.DrawnAt != s.cfg.Addr", "false"},
	}},
	{name: "lone-stranger-believed", unit: "routing/seeds", edits: []edit{
		{"routing/seeds/seeds.go", "if known > len(unknown) {", "if true {"},
	}},
	{name: "flipped-manifest-not-corrupt", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/state.go", "checkForLostFiles(cfg, err), ", ""},
	}},
	{name: "mark-ignores-tombstones", edits: []edit{
		{"storage/datadir/marks.go", " || p.Erasures < marked.Erasures", ""},
	}},
})
