package main

// These bugs let two histories mix, or have larch recover lose more than it says.
var _ = register([]bug{
	{name: "any-higher-incarnation-is-heard", edits: []edit{
		{"base/fence/history.go", "return h.Lacks(Position{Incarnation: known})", "return len(h) > 0 && known > h.Present()"},
		{"cluster/directory/continuity.go", "err == nil && d.cfg.History.Omits(p.Met[self]) {", "false {"},
	}},
	{name: "answers-need-not-agree", edits: []edit{
		{"multiraft/replica/recovery.go", "(!answered || c.survey.outdated(m))", "!answered"},
	}},
	{name: "lineage-is-taken-from-a-peer", edits: []edit{
		{"cluster/directory/continuity.go", "if p.Lineage != d.cfg.Lineage {", "if false {"},
		{"cluster/directory/lineage.go", "} else if !d.givenUp.Swap(true) {", "} else if false {"},
	}},
	{name: "silent-member-is-excused", edits: []edit{
		{"multiraft/replica/recovery.go", "|| c.r.host.Waived(m.Replica)",
			"|| c.r.host.Waived(m.Replica) || len(c.survey.answered) > 0 && !c.r.host.Neighbour(m.Node).Live"},
	}},
	{name: "copy-counts-towards-an-excuse", edits: []edit{
		{"cluster/recovery/census.go", "distrust := raftlog.Amnesiac", "distrust := raftlog.Amnesiac + 1"},
		{"multiraft/replica/excuse.go", " && c.r.log.Recovery != raftlog.Amnesiac", ""},
	}},
	{name: "excuse-outlasts-its-incarnation", edits: []edit{
		{"multiraft/host/excuses.go", " && e.GivenIn == g.host.self.Store.Incarnation", ""},
	}},
	{name: "excused-member-is-heard", edits: []edit{
		{"multiraft/host/excuses.go", "return e.GivenTo == ours && e.Replica == other", "return false"},
	}},
	{name: "any-seed-replaces-a-folder", unit: "cluster/directory", edits: []edit{
		{"cluster/directory/replacement.go", " || !d.isOddOneOut(w)", ""},
	}},
	{name: "clone-at-home-is-believed-in-time", edits: []edit{
		{"cluster/directory/doubts.go", "if ranElsewhere {", "if ranElsewhere && false {"},
	}},
	{name: "excuse-binds-a-later-replica", edits: []edit{
		{"multiraft/host/excuses.go", "return e.GivenTo == ours && ", "return "},
	}},
	{name: "one-member-excuses-for-all", edits: []edit{
		{"multiraft/replica/recovery.go", "if !c.sharesWaivers(m) {", "if false {"},
	}},
	{name: "excused-member-stays", edits: []edit{
		{"multiraft/host/janitor.go", "j.host.excuses.removeMembers()", ""},
		{"multiraft/host/excuses.go", "return due && !isRemoval", "return due || due && !isRemoval"},
	}},
	{name: "forgotten-child-lives-on", edits: []edit{
		{"multiraft/host/lifecycle.go", "if proof.IsDirectory() ||", "if true ||"},
	}},
	{name: "seed-believes-news-of-live-nodes", edits: []edit{
		{"cluster/directory/continuity.go", "case err == nil && moved != 0:", "case false:"},
	}},
	{name: "seed-admits-another-history", edits: []edit{
		{"cluster/directory/doubts.go", "if p.Recorded <= d.known(node) {", "if true {"},
	}},
	{name: "copy-is-believed-before-directory-answers", unit: "cluster/directory", edits: []edit{
		{"cluster/directory/doubts.go", "doubtLasts = 2 * newsWait", "doubtLasts = newsWait"},
	}},
	{name: "fork-is-forgotten", edits: []edit{
		{"cluster/directory/continuity.go", "case d.Disowns(node, p.History):", "case false:"},
	}},
	{name: "outrun-folder-is-heard", edits: []edit{
		{"cluster/directory/lineage.go", " && !d.outran(node, p)", ""},
	}},
	{name: "outnumbered-node-serves", edits: []edit{
		{"cluster/directory/absence.go", " || d.Outnumbered()", ""},
	}},
	{name: "only-member-trusts-its-disk", edits: []edit{
		{"multiraft/replica/recovery.go", "s.alone = r.host.Replicated() &&", "s.alone = false &&"},
	}},
	{name: "only-voter-trusts-its-mark", edits: []edit{
		{"cluster/directory/absence.go", "byItself && a.alone.Load() && d.mayServeAlone()", "byItself && a.alone.Load()"},
	}},
	{name: "unplugged-pair-serves-at-once", edits: []edit{
		{"cluster/directory/absence.go", "!a.asking.Load() && a.cutOff(now)", "false"},
	}},
	{name: "thawed-pair-serves-at-once", edits: []edit{
		{"cluster/directory/absence.go", "notableAbsence = GiveUpAfter * 2 / 3", "notableAbsence = time.Hour"},
	}},
	{name: "recovered-copy-keeps-the-clusters-id", edits: []edit{
		{"cluster/recovery/proposal.go", "|| c.onlyCopies() && !o.Restored", ""},
	}},
	{name: "recover-overlooks-hidden-node", edits: []edit{
		{"cluster/recovery/proposal.go", "if slices.Contains(r.Heard, Hearing{Node: id}) {", "if false {"},
	}},
	{name: "plan-takes-living-childs-keys", edits: []edit{
		{"cluster/recovery/census.go", "cmp.Compare(a.Range.Start, b.Range.Start),",
			"cmp.Compare(b.Range.Start, a.Range.Start),"},
	}},
	{name: "plan-takes-any-log", edits: []edit{
		{"cluster/recovery/census.go", "cmp.Compare(a.End.Term, b.End.Term), cmp.Compare(a.End.Index, b.End.Index),", ""},
	}},
	{name: "founded-range-lacks-the-tail", edits: []edit{
		{"multiraft/dormant/found.go", "m.Dissolve(tail,", "m.Dissolve(tail[:0],"},
	}},
	{name: "frozen-node-overlooks-unapplied-split", edits: []edit{
		{"multiraft/dormant/replay.go", "for !p.stranded[id] {", "for false {"},
	}},
	{name: "plan-is-not-flushed", edits: []edit{
		{"multiraft/dormant/found.go", "if err := r.store.State.Flush(); err != nil {", "if false {"},
	}},
	{name: "freeze-overlooks-returned-members", edits: []edit{
		{"server/core/recovery.go", "now.SilenceOf(o.Absent) < o.Silence {", "false {"},
	}},
	{name: "prepared-node-is-silent", edits: []edit{
		{"server/core/recovery.go", "if plan == nil ||", "if true || plan == nil ||"},
	}},
	{name: "half-committed-plan-is-cancelled", edits: []edit{
		{"cluster/recovery/run.go", "!s.neverBegun(n.Prepared) {", "false {"},
	}},
	{name: "earlier-recover-wins", edits: []edit{
		{"cluster/recovery/run.go", "min(max(seconds, 1), latest)", "latest - seconds"},
	}},
})
