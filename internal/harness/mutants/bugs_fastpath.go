package main

// These bugs are in the replication of many ranges together.
var _ = register([]bug{
	{name: "round-acknowledged-before-sync", edits: []edit{
		{"multiraft/host/fastpath.go", "h.cfg.Store.Log.AppendRound(round.Entries, p)",
			"if leader != h.self.Node { p.send(); p.items = nil }\nh.cfg.Store.Log.AppendRound(round.Entries, p)"},
	}},
	{name: "own-round-counts-before-sync", edits: []edit{
		before("multiraft/host/fastpath.go", "h.cfg.Store.Log.AppendRound(round.Entries, p)",
			"if leader == h.self.Node { h.leading.acknowledge(replica.Envelope{}, p.items) }"),
	}},
	{name: "round-acknowledges-its-exceptions", edits: []edit{
		before("multiraft/host/following.go", "h.deliver(e.Message(from))",
			"if r != nil { p := &promises{host: h, leader: node, items: []replica.Item{e.Item}}\n"+
				"p.items[0].From, p.items[0].To = e.To, e.From; h.cfg.Store.Log.Barrier(p) }"),
	}},
	{name: "round-passes-the-fence", edits: []edit{
		{"multiraft/host/fastpath.go", " && h.cfg.Fence.Admit(from.Node, from.Stamp)", ""},
	}},
	{name: "round-loses-own-sync", edits: []edit{
		{"multiraft/host/leading.go", "r.RoundSynced(id)", "_ = id"},
	}},
	{name: "round-leaves-followers-clock", edits: []edit{
		{"multiraft/replica/fastpath_follower.go", "r.clock.inherit(r.now)", ""},
	}},
	{name: "round-leaves-leaders-clock", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "r.clock.propose(id.Index, r.now)", ""},
	}},
	{name: "follower-commits-what-it-is-sent", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "Commit: r.log.Commit, Floor", "Commit: id.Index - 1, Floor"},
	}},
	{name: "restored-leader-counts-itself", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", "{r.self, l.synced}", "{r.self, r.log.Last().Index}"},
	}},
	{name: "round-counts-another-term", unit: "multiraft/replica", edits: []edit{
		{"multiraft/replica/fastpath_leader.go", " || ack.Term != r.log.Term", ""},
	}},
	{name: "round-omits-a-changed-vote", unit: "storage/raftlog", edits: []edit{
		{"storage/raftlog/round.go", " || r.recorded != r.promises()", ""},
	}},
	{name: "round-relies-on-an-old-segment", unit: "storage/raftlog", edits: []edit{
		{"storage/raftlog/round.go", "r.newest != segment || ", ""},
	}},
	{name: "ring-serves-overwritten-bytes", unit: "storage/raftlog", edits: []edit{
		{"storage/raftlog/recent.go", "first.after < overwritten {", "false {"},
	}},
	{name: "hurried-write-loses-its-rest", unit: "network/transport", edits: []edit{
		{"network/transport/link.go", "return !s.backedUp", "return true"},
	}},
	{name: "handler-keeps-a-reused-frame", unit: "network/transport", edits: []edit{
		{"network/transport/receive.go", "message = bytes.Clone(message)", "_ = bytes.Clone"},
	}},
})
