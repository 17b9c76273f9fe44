package main

// A bug is a mistake that Larch could have, and the edits that put it in.
type bug struct {
	name  string
	edits []edit
	// unit names the package whose own tests must catch a bug that no whole cluster shows.
	unit string
}

// An edit replaces text that occurs exactly once in a file under internal.
type edit struct{ file, old, new string }

func before(file, anchor, code string) edit { return edit{file, anchor, code + "\n" + anchor} }

// Traps are numbered as in docs/prior-art.md.
var bugs = []bug{
	// The three failures.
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
		{"multiraft/host/messages.go", "shouldDropAppends(g *group) bool {", "shouldDropAppends(g *group) bool {\nh.cfg.Store.Log.Purge()"},
	}},
	{name: "index-saved-before-split", edits: []edit{
		before("statemachine/apply/admin.go", "m.event(observe.SplitStarting)", "_ = m.Save()"),
	}},
	{name: "child-saved-before-parent", edits: []edit{
		{"storage/statedb/range.go", "child.stage(b, right)", "alone := r.store.newBatch(); child.stage(alone, right); _ = alone.commit()"},
		{"statemachine/apply/admin.go", "m.event(observe.SplitStaged)", ""},
		{"storage/statedb/range.go", "\terr := b.commit()\n\tr.mu.Unlock()\n\tr.store.add", "r.mu.Unlock(); r.event(observe.SplitStaged); err := b.commit(); r.store.add"},
	}},

	// Durability.
	{name: "answer-before-sync", edits: []edit{
		before("multiraft/replica/ready.go", "if len(entries) > 0 || voted {",
			"if waiter != nil && !voted { defer waiter.Synced(); waiter = raftlog.WaiterFunc(func() {}) }"),
	}},
	{name: "fast-leader-commits-alone", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "if have < p.r.desc.Majority() {", "if have == 0 {"},
	}},
	{name: "fast-follower-takes-any-term", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", "if m.From != r.leader || in.GetTerm() != r.log.Term {", "if r == nil {"},
	}},
	{name: "fast-leader-drops-snapshot", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "if m.GetType() == pb.MsgSnap {", "if false {"},
	}},
	{name: "fast-leader-counts-learners", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "!f.Learner && f.match > log.Commit", "f.match > log.Commit"},
	}},
	{name: "fast-leader-counts-itself-unsynced", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "if l.synced > log.Commit {", "if true {"},
	}},
	{name: "fast-leader-takes-any-term", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", " && m.Raft.GetTerm() == p.r.log.Term", ""},
	}},
	{name: "fast-follower-ignores-previous-term", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", "last == raftlog.EntryID{Index: in.GetIndex(), Term: in.GetLogTerm()}", "last.Index == in.GetIndex()"},
	}},
	{name: "fast-follower-answers-before-sync", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", "p.acknowledge(end))", "raftlog.WaiterFunc(func() {})); p.acknowledge(end).Synced()"},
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
	}},
	{name: "trim-to-undurable-index", edits: []edit{
		before("multiraft/host/applier.go", "a.announced = saved", "g.durable.Store(saved)"),
	}},
	{name: "log-judged-by-its-length", edits: []edit{ // trap 5
		{"multiraft/replica/replica.go", "if !r.logHas(s.Applied) {", "if r.log.Last().Index < s.Applied.Index {"},
	}},
	{name: "snapshot-counts-unflushed", edits: []edit{ // trap 6
		{"multiraft/host/snapshots.go", "g.host.flusher.soon(func() {", "g.post(func() {"},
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

	// Splits and members.
	{name: "ids-lost-in-split", edits: []edit{
		{"storage/statedb/range.go", "child.push(b, t, inherited)", "if t == Rows { child.push(b, t, inherited) }"},
	}},
	{name: "load-passes-the-end", edits: []edit{
		{"statemachine/apply/load.go", "!m.meta.Range.Contains(key)", "false"},
	}},
	{name: "load-forgotten-before-deadline", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/load.go", "m.dedup.Keep(m.name, payload, left)", "m.dedup.Put(m.name, payload)"},
	}},
	{name: "load-applies-after-deadline", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/load.go", "c.If == command.IfInTime && left < 0", "false"},
	}},
	{name: "load-leaves-cache-stale", edits: []edit{
		{"statemachine/apply/load.go", "m.env.Cache.ForgetAll(m.shared.owner, changed)", ""},
	}},
	{name: "holds-lost-in-split", edits: []edit{
		{"statemachine/apply/admin.go", "right.Applied = statedb.InitialApplied", "right.Applied, right.Expiries = statedb.InitialApplied, nil"},
	}},
	{name: "size-omits-ids", edits: []edit{
		{"multiraft/host/applier.go", " + shared.IDBytes()", ""},
	}},
	{name: "replayed-split-resets-child", edits: []edit{ // trap 11
		{"multiraft/host/lifecycle.go", "orphan == nil ||", "orphan == nil || from != nil ||"},
	}},
	{name: "snapshots-overlap", edits: []edit{ // trap 13
		{"multiraft/host/registry.go", "r.overlaps(in)", "false"},
	}},
	{name: "bounds-unchecked-at-apply", edits: []edit{ // trap 15
		{"statemachine/apply/write.go", "case !m.owns(call):", "case false:"},
	}},
	{name: "removed-replica-returns", edits: []edit{ // trap 17
		{"multiraft/host/registry.go", "replica <= r.tombstones[id] ||", ""},
		{"multiraft/host/lifecycle.go", "g.self <= g.tombstone ||", ""},
	}},
	{name: "crash-loses-tombstone", edits: []edit{ // trap 17
		{"multiraft/host/lifecycle.go", "g.log.Replica, g.tombstone)", "g.tombstone)"},
		{"multiraft/host/registry.go", "if tombstone != 0 {", "if tombstone != 0 || g.self == 0 {"},
	}},
	{name: "leader-quiesces-on-laggard", unit: "multiraft/replica", edits: []edit{ // trap 19
		{"multiraft/replica/leadership.go", "l.heartbeatSoon || n.Live,", "l.heartbeatSoon,"},
		{"multiraft/replica/leadership.go", "quiescedHeartbeatPeriod = 15 * time.Second", "quiescedHeartbeatPeriod = time.Hour"},
		{"multiraft/replica/election.go", "electionTimeout = 35 * time.Second", "electionTimeout = time.Hour"},
		{"multiraft/replica/leadership.go", "if kind == pb.MsgPreVote {", "if false {"},
	}},

	// Stock.
	{name: "extension-shortens", edits: []edit{
		{"statemachine/apply/pending.go", "h.Deadline = max(h.Deadline, t.Deadline)", "h.Deadline, t.Floor = t.Deadline, 0"},
	}},
	{name: "extension-ignored", edits: []edit{
		before("statemachine/apply/pending.go", "t.Key, t.ID = strings.Clone", "if t.Floor != 0 { return }"),
	}},
	{name: "clock-runs-past-a-waiting-entry", edits: []edit{
		{"multiraft/replica/clock.go", "if len(c.waiting) > 0 {", "if false {"},
	}},
	{name: "follower-forgets-what-waits", edits: []edit{
		{"multiraft/replica/clock.go", "c.waiting = append(c.waiting[:0], waitingEntry{index: index - 1", "_ = append(c.waiting[:0], waitingEntry{index: index - 1"},
	}},
	{name: "hold-has-no-margin", edits: []edit{
		{"statemachine/holds/holds.go", "h.Deadline + h.Margin", "h.Deadline"},
	}},
	{name: "long-margin-kept", edits: []edit{
		{"statemachine/apply/pending.go", "p.Margin > keptMargin &&", "false &&"},
	}},
	{name: "whole-margin-refunded", edits: []edit{
		{"multiraft/replica/clock.go", "max(now-e.at, 0)", "entry.MaxMargin"},
	}},
	{name: "idle-clock-not-recorded", edits: []edit{
		{"statemachine/apply/machine.go", "recordPeriod = time.Second", "recordPeriod = time.Hour"},
	}},
	{name: "overdue-hold-shown", edits: []edit{
		{"statemachine/apply/read.go", "if overdue && err == nil {", "if overdue && false {"},
	}},
	{name: "child-clock-starts-anew", edits: []edit{
		{"multiraft/host/applier.go", "child.handover = w.Clock", ""},
	}},
	{name: "no-witness-needed", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "t.cfg.Clock.Leap(min(t.doubt.silence, t.self.IDWindow))", ""},
	}},
	{name: "one-witness-is-enough", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "len(witnesses)+1 > len(t.links)-len(witnesses) && !hidden()", "len(witnesses) > 0 || hidden == nil"},
	}},
	{name: "a-majority-of-witnesses-is-enough", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "t.self.CanServe != nil &&", "false &&"},
	}},
	{name: "follower-counts-from-commit", edits: []edit{
		{"multiraft/replica/ready.go", "tookEffect(min(r.log.Commit, r.leaderApplied),", "tookEffect(r.log.Commit,"},
	}},
	{name: "idle-cluster-time-not-recorded", edits: []edit{
		{"storage/datadir/time.go", "if now >= s.Log.Reading().Cluster+period {", "if false {"},
	}},
	{name: "only-restarts-are-doubted", unit: "network/liveness", edits: []edit{
		{"network/liveness/witness.go", "(l == nil || l.Live ||", "(true || l.Live ||"},
	}},
	{name: "lost-time-not-regained", edits: []edit{
		{"multiraft/replica/clock.go", "Regained: c.owed(now).Truncate(time.Millisecond),", ""},
	}},
	{name: "late-names-not-postponed", edits: []edit{
		{"statemachine/apply/pending.go", "p.Late += s.Regained", ""},
	}},
	{name: "late-ids-not-postponed", edits: []edit{
		{"statemachine/apply/pending.go", "stalled = pending[waited].From", "stalled += s.Elapsed"},
	}},
	{name: "gap-not-regained", edits: []edit{
		{"multiraft/replica/ready.go", "case entries[0].GetIndex() > r.log.Last().Index:", "case false:"},
	}},
	{name: "voter-keeps-time-to-itself", edits: []edit{
		{"multiraft/replica/election.go", "r.hearAge(m)", ""},
	}},
	{name: "gap-regained-past-a-hold", edits: []edit{
		{"multiraft/replica/clock.go", "err != nil || e.Effective > settled {", "err != nil {"},
	}},
	{name: "child-forgets-what-waited", edits: []edit{
		{"multiraft/replica/replica.go", "r.clock.recall(s.Clock.stampedAt, 0)", "r.clock.recall(s.Clock.stampedAt, r.applied.Index)"},
	}},
	{name: "stall-uses-up-a-window", edits: []edit{
		{"statemachine/dedup/dedup.go", "if settled <= s.To {", "if false {"},
	}},
	{name: "clock-trusted-after-reboot", edits: []edit{
		{"storage/datadir/time.go", "if sameClock {", "if true {"},
	}},
	{name: "survivor-keeps-time-to-itself", edits: []edit{
		{"multiraft/replica/recovery.go", "c.r.hearAge(m)", ""},
	}},
	{name: "distant-nodes-trusted", unit: "base/clustertime", edits: []edit{
		{"base/clustertime/readings.go", "k.resumed <= timestamp &&", ""},
	}},
	{name: "client-ignores-eras", unit: "base/clustertime", edits: []edit{
		{"base/clustertime/follower.go", "lost = now - time.Duration(f.servedAt.Load())", ""},
	}},
	{name: "client-ignores-silence", edits: []edit{
		{"base/clustertime/follower.go", "silence > window/4 {", "false && silence > window/4 {"},
	}},
	{name: "client-does-not-leap-for-silence", unit: "base/clustertime", edits: []edit{
		{"base/clustertime/follower.go", "lost = max(lost, silence)", ""},
	}},
	{name: "minority-vouches-for-all", edits: []edit{
		{"server/core/member.go", "if len(apart) == 0 ||", "if true ||"},
	}},
	{name: "delete-ignores-holds", edits: []edit{
		{"statemachine/rules/rules.go", "command.StockDel && row.Held == 0", "command.StockDel"},
	}},
	{name: "plain-value-hides-ids", edits: []edit{
		{"statemachine/rules/rules.go", "unused && row.Kind == Plain && c.Op.OnHold()", "row.Kind == Plain"},
	}},
	{name: "wrongtype-forgotten", edits: []edit{
		{"statemachine/rules/rules.go", "row.Kind == Plain && c.Op.OnHold()", "row.Kind == Plain"},
	}},

	// A child's keys.
	{name: "removal-skips-splits", edits: []edit{
		{"multiraft/host/lifecycle.go", "r.Retire(0)", "r.Stop()"},
	}},
	{name: "orphan-emptied-before-replay", edits: []edit{
		{"multiraft/host/registry.go", "case ancestor != nil &&", "case false && ancestor != nil &&"},
	}},
	{name: "snapshot-skips-splits", edits: []edit{
		{"multiraft/host/snapshots.go", "r.Retire(st.Meta.Child)", "r.Stop()"},
	}},
	{name: "snapshot-skips-last-split", edits: []edit{
		{"multiraft/host/snapshots.go", "r.Retire(st.Meta.Child)", "r.Retire(0)"},
	}},
	{name: "parent-outruns-child", edits: []edit{
		{"multiraft/host/admin.go", "if id == 0 ||", "if true ||"},
	}},
	{name: "removal-heard-too-soon", edits: []edit{
		{"multiraft/host/lifecycle.go", "published != nil &&", "false &&"},
	}},

	// The operator's last resort.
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

	// Trusting a disk.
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

	// Look-ups and holds.
	{name: "late-lookup-ignores-write", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/shared.go", "return !iv.mayHaveChanged(tag) && s.current", "return s.current"},
	}},
	{name: "late-lookup-ignores-save", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/shared.go", " && s.current.Load() == iv", ""},
	}},
	{name: "indexed-hold-never-expires", edits: []edit{
		{"statemachine/holds/holds.go", "row.Held -= quantity", ""},
	}},
	{name: "held-recount", edits: []edit{
		{"statemachine/holds/holds.go", "= calendar.Round(clock), 0", "= clock, 0"},
	}},
	{name: "clock-read-after-row", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/shared.go", "holds.Settled(row, clock)", "holds.Settled(row, max(clock, time.Duration(s.clock.Load())))"},
	}},
	{name: "extension-leaves-indexed-row", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/write.go", "|| row.Indexed &&", "|| false &&"},
	}},
	{name: "swap-leaves-indexed-row", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/write.go", "return c.Op.OnHold()", "return c.Op == command.Extend"},
	}},
	{name: "forgotten-id-shows", unit: "statemachine/apply", edits: []edit{
		{"statemachine/dedup/dedup.go", "max(oldest, t.meta.Forgotten)", "oldest"},
	}},

	// Runs and their files.
	{name: "file-deleted-before-flush", edits: []edit{
		{"storage/statedb/state.go", "s.retired = append(s.retired, b.retired...)", "unref(b.retired)"},
	}},
	{name: "file-named-before-sync", edits: []edit{
		{"storage/sortedrun/folder.go", "f.file.Sync(), f.file.Close()", "f.file.Close()"},
		{"storage/sortedrun/folder.go", "vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})", "file"},
	}},
	{name: "folder-not-synced", edits: []edit{
		{"storage/sortedrun/folder.go", ", syncDir(f.folder.fs, f.folder.dir)", ""},
	}},
	{name: "split-takes-no-reference", edits: []edit{
		{"storage/statedb/range.go", "l.Ref()", ""},
	}},
	{name: "partial-merge-drops-deletions", edits: []edit{
		{"storage/statedb/compaction.go", "!m.whole || m.tree.counts", "m.tree.counts"},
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
	{name: "forgotten-name-returns", edits: []edit{
		{"statemachine/apply/write.go", "err = m.dedup.Revoke(m.name)", ""},
	}},

	// Full disks.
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
	{name: "no-room-kept-to-compact", unit: "multiraft/host", edits: []edit{
		{"storage/datadir/space.go", "space.Journal+", ""},
	}},
	{name: "full-follower-offered-no-snapshot", unit: "harness/sim", edits: []edit{
		{"multiraft/replica/leadership.go", "if f.backoff.wait == maxFullBackoff {", "if false {"},
	}},
	{name: "full-follower-rebuilt-for-nothing", unit: "harness/sim", edits: []edit{
		{"multiraft/host/disk.go", "bytes < old-old/8", "bytes < old"},
	}},
	{name: "rows-in-one-file", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/tree.go", "err = o.endFile()", "_ = o.endFile"},
	}},
	{name: "pass-drops-needed-deletions", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/pass.go", "return anyHas(m.older, key)", "return false, nil"},
	}},
	{name: "overwrites-begin-no-pass", unit: "multiraft/host", edits: []edit{
		{"storage/statedb/policy.go", "if r.outgrown(t, quota) {", "if false {"},
	}},
	{name: "merge-makes-disk-full", unit: "multiraft/host", edits: []edit{
		{"multiraft/host/disk.go", "if !s.full.Load() { // merges", "if false { // merges"},
	}},
	{name: "aside-takes-room-to-rebuild", unit: "multiraft/host", edits: []edit{
		{"multiraft/host/disk.go", "bytes+s.stateBytes-state+", "bytes+"},
	}},
	{name: "unwritten-page-charged", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/tree.go", "o.writer.Drainable()", "o.writer.Buffered()"},
	}},
	{name: "journal-waits-for-large-merge", unit: "storage/statedb", edits: []edit{
		{"storage/statedb/compaction.go", "sum(layers[:free]).bytes > quota", "quota < 0"},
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
		{"multiraft/host/disk.go", "!entry.TellsOnlyTime(e)", "true || entry.TellsOnlyTime(e)"},
	}},

	// Slow is not dead.
	{name: "late-answer-dropped", unit: "routing/router", edits: []edit{
		{"routing/router/flight.go", "&& a.speaksForLater() {", "&& false {"},
	}},
	{name: "late-answer-binds-nothing", unit: "routing/router", edits: []edit{
		{"routing/router/flight.go", " && (!a.Writes() || a.AnswerBinds())", ""},
	}},
	{name: "read-awaits-silent-voter", unit: "multiraft/readindex", edits: []edit{
		{"multiraft/readindex/readindex.go", "s.GiveUpOnSilent() //", "//"},
	}},
	{name: "election-outruns-its-syncs", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/election.go", "\te.awaitVotes()", ""},
	}},
	{name: "stalled-replica-never-stands", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/election.go", "lastResortAfter = 3 * time.Second", "lastResortAfter = time.Hour"},
	}},
	{name: "hung-disk-hides-its-term", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/ready.go", "case onlyTellsTerm(m):", "case false:"},
	}},
	{name: "hung-leader-stays", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/leadership.go", "if l.holdsUpOthers() {", "if false {"},
	}},
	{name: "slow-entries-sent-again", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/catchup.go", "\tif c.out {", "if c.out && len(m.Entries) == 0 {"},
	}},
	{name: "needless-fetch-holds-up-writes", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/leadership.go", "l.r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(),", "_ = (&pb.Message{Type: pb.MsgHeartbeatResp.Enum(),"},
	}},
	{name: "slow-chunk-sent-again", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/sender.go", "o.reminder())", "o.message)"},
	}},
	{name: "snapshots-share-their-places", unit: "multiraft/snapshot", edits: []edit{
		{"multiraft/snapshot/sender.go", "l.node == t.To.Node", "true"},
	}},

	// Reads.
	{name: "read-without-leadership-check", edits: []edit{
		{"multiraft/readindex/readindex.go", "read.State.Need == 0", "true"},
	}},
	{name: "read-ignores-pending-split", edits: []edit{ // trap 14
		{"multiraft/replica/proposer.go", "l.raiseReadBarrier(id.Index)", ""},
	}},
	{name: "change-sets-no-barrier", edits: []edit{
		{"multiraft/replica/proposer.go", "if c.ChangesDescriptor() {", "if c.Kind == entry.Split {"},
	}},
	{name: "read-before-first-entry", edits: []edit{
		{"multiraft/replica/leadership.go", "readBarrier: first,", ""},
	}},
	{name: "learner-confirms-read", edits: []edit{
		{"multiraft/replica/leadership.go", "if !f.Learner {\n\t\t\t\tl.reads.Voters", "if true {\nl.reads.Voters"},
	}},
	{name: "recovering-replica-confirms-read", edits: []edit{
		{"multiraft/replica/ready.go", "p.term = 0", ""},
	}},
	{name: "look-up-outlasts-read-state", edits: []edit{
		{"multiraft/host/fetcher.go", " && c.group.stillReads(c.state.ReadState)", ""},
	}},
	{name: "queued-read-outlasts-read-state", edits: []edit{
		{"multiraft/host/applier.go", "if !g.stillReads(read.State) {", "if false {"},
	}},
	{name: "one-voter-confirms-read", edits: []edit{
		{"multiraft/replica/leadership.go", "Need: r.desc.Majority() - 1}", "Need: min(1, r.desc.Majority()-1)}"},
	}},
}
