package main

// These bugs trust a disk or a history that should not be trusted.
var _ = register([]bug{
	{name: "reform-keeps-replica-id", edits: []edit{
		{"base/keyspace/reform.go", "{Replica: ReplicaID(first), Node: node,", "{Replica: func() ReplicaID { m, _ := d.On(node); return m.Replica }(), Node: node,"},
		{"multiraft/host/registry.go", "if keyspace.GenerationOf(old.self) >= keyspace.GenerationOf(g.self) {", "if false {"},
	}},
	{name: "reform-overrules-leader", edits: []edit{
		{"multiraft/replica/halt.go", "r.objectToHalt(heard); err != nil {", "r.objectToHalt(heard); err != nil && r.leadership != nil {"},
	}},
	{name: "halted-replica-votes", edits: []edit{
		before("multiraft/replica/halt.go", "r.withdraw(r.now+haltLasts,", "if r.recovery.survey == nil { done(nil); return }"),
		{"multiraft/host/reform.go", "if !r.Halted() {", "if false {"},
	}},
	{name: "reclaimed-child-lives-on", edits: []edit{
		{"multiraft/host/registry.go", "if keyspace.GenerationOf(d.Epoch) == 0 ||", "if true ||"},
	}},
	{name: "reform-takes-living-childs-keys", edits: []edit{
		{"multiraft/host/reform.go", "if end > d.Start &&", "if false &&"},
	}},
	{name: "reform-drops-keys-beyond-child", edits: []edit{
		{"multiraft/host/reform.go", "m.Reform(d, pieces,", "m.Reform(d, nil,"},
	}},
	{name: "crash-parts-reform-from-its-log", edits: []edit{
		{"multiraft/host/lifecycle.go", "orphan != nil && meta.Halted != 0 &&", "orphan != nil && meta.Halted != 0 && !h.flusher.idle() &&"},
		before("multiraft/host/flusher.go", "// soon is like", "func (f *flusher) idle() bool { return f.flushes.Load() == 0 }"),
	}},
	{name: "cache-hears-of-unsaved-reform", edits: []edit{
		before("multiraft/host/reform.go", "h.afterFlush(func() {\n\t\tfrom.", "_, _ = apply.Open(&h.env, *m.Meta())"),
	}},
	{name: "reform-overlooks-returned-members", edits: []edit{
		{"multiraft/host/reform.go", "!n.Live || n.Boot == 0", "true || n.Boot == 0"},
	}},
	{name: "thawed-survivor-reforms-at-once", edits: []edit{
		{"multiraft/host/reform.go", "if !h.cfg.Abreast(true) {", "if false {"},
		{"multiraft/host/reform.go", "if h.cfg.Abreast(true) ||", "if true ||"},
	}},
	{name: "unsaved-reform-is-silent", edits: []edit{
		{"multiraft/host/messages.go", "h.warnOfReforms(m)", ""},
	}},
	{name: "unsaved-reform-spares-children", edits: []edit{
		{"multiraft/host/unsaved.go", "h.ranges.wouldReclaim(d)", "[]*group{}"},
	}},
	{name: "returning-pair-serves-at-once", edits: []edit{
		{"cluster/directory/directory.go", "if d.Established() {", "if false {"},
	}},
	{name: "unplugged-pair-serves-at-once", edits: []edit{
		{"cluster/directory/absence.go", "notableSilence = time.Second", "notableSilence = time.Hour"},
	}},
	{name: "thawed-pair-serves-at-once", edits: []edit{
		{"cluster/directory/absence.go", "notableAbsence = 2 * time.Second", "notableAbsence = time.Hour"},
	}},
	{name: "copy-is-believed-before-directory-answers", edits: []edit{
		{"cluster/directory/forks.go", "grace := newsWait", "grace := 0 * newsWait"},
	}},
	{name: "doubt-holds-up-directory", edits: []edit{
		{"multiraft/host/submit.go", "c.System() && h.cfg.NearlyAbreast()", "false"},
	}},
	{name: "reform-refuses-inherited-split", edits: []edit{
		{"statemachine/apply/admin.go", "inherited := cmd.Kind", "inherited := false && cmd.Kind"},
	}},
	{name: "earlier-reform-wins", edits: []edit{
		{"base/keyspace/reform.go", "max(least, GenerationOf(d.Epoch)+1)", "GenerationOf(d.Epoch) + 1"},
	}},
	{name: "lone-replica-hides-its-wait", edits: []edit{
		{"multiraft/replica/recovery.go", "if len(nodes) == 0 && (c.hopeless() || c.survey.unsure) {", "if false {"},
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
	{name: "old-copy-confirms-read", edits: []edit{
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
		{"storage/datadir/store.go", "explain(err error) error {\n\tif statedb.Corrupt(err) {", "explain(err error) error {\nif err != nil {"},
	}},
	{name: "change-omits-former-members", edits: []edit{
		{"multiraft/host/messages.go", "m.Incarnations = h.cfg.Fence.All()", "if g := h.ranges.group(m.Range); g != nil { m.Incarnations = h.cfg.Fence.Of(g.desc.Load()) }"},
	}},
	{name: "copy-is-heard-anywhere", unit: "network/transport", edits: []edit{
		{"network/transport/handshake.go", "case h.address != onRecord:", "case false:"},
	}},
	{name: "seed-moves-a-live-node", edits: []edit{
		{"cluster/directory/addresses.go", "a.d.silent(p.Node, 0)", "true"},
	}},
	{name: "seed-believes-news-of-live-nodes", edits: []edit{
		{"cluster/directory/forks.go", "case moved != 0:", "case false:"},
	}},
	{name: "seed-admits-another-history", edits: []edit{
		{"cluster/directory/forks.go", `case trace != "" && current:`, `case current && false:`},
	}},
	{name: "welcome-omits-reform", edits: []edit{
		{"cluster/directory/join.go", ", Past: w.Past}", "}"},
	}},
	{name: "outrun-folder-is-heard", edits: []edit{
		{"cluster/directory/forks.go", "d.outran(node, p) ||", ""},
	}},
	{name: "outrun-folder-is-forgotten", edits: []edit{
		{"cluster/directory/forks.go", "d.Record(forkPrefix+outrunTrace(node, p)).Epoch != 0", "false"},
	}},
	{name: "only-member-trusts-its-disk", edits: []edit{
		{"multiraft/replica/recovery.go", "s.unsure = !current", "_ = !current"},
	}},
	{name: "only-voter-trusts-its-mark", edits: []edit{
		{"multiraft/replica/recovery.go", "case c.onlyVoterOf(r.desc) &&", "case len(r.desc.Members) == 1 &&"},
	}},
	{name: "fork-is-forgotten", edits: []edit{
		{"cluster/directory/forks.go", "d.Record(forkPrefix+trace).Epoch != 0:", "false:"},
	}},
	{name: "voters-wait-for-a-learner", edits: []edit{
		{"multiraft/replica/election.go", "r.askForTail()", ""},
	}},
	{name: "empty-folder-succeeds-at-once", edits: []edit{
		{"cluster/directory/succession.go", "d.readAll(d.readsOf(n.ID),", "d.readAll(nil,"},
	}},
	{name: "succession-asks-only-the-directory", edits: []edit{
		{"cluster/directory/succession.go", "member && !r.IsDirectory()", "member && false"},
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
		{"storage/statedb/state.go", "err = errors.Join(err, checkManifest(cfg))", ""},
	}},
	{name: "mark-ignores-tombstones", edits: []edit{
		{"storage/datadir/marks.go", " || p.Erasures < marked.Erasures", ""},
	}},
})
