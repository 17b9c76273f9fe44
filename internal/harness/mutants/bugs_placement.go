package main

// These bugs put replicas where a region's loss would stop them, or keep leaderships on the move.
var _ = register([]bug{
	{name: "step-gives-a-region-the-majority", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/demand.go", "return d.Check(voters) == nil ||", "return true ||"},
	}},
	{name: "copyset-ignores-regions", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/placement/copysets.go", "sameRegion < d.perRegion", "sameRegion >= 0"},
	}},
	{name: "absent-region-loses-its-place", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/pools.go", "perRegion = f.Replicas / 2", ""},
	}},
	{name: "range-is-placed-by-its-first-key", unit: "cluster/rebalancer", edits: []edit{
		{"base/keyrules/confine.go", "s.endOfConfinement(span) != span.End", "false"},
		{"cluster/rebalancer/mover.go", "v.awaitsCut(w) &&", "false &&"},
	}},
	{name: "unwritten-keys-stay-confined", unit: "cluster/rebalancer", edits: []edit{
		{"base/keyrules/confine.go", "s.endOfConfinement(span) != span.End", "false"},
		{"base/keyrules/survey.go", `for settings.ConfinedTo() != "" {`, "for false {"},
	}},
	{name: "copyset-ignores-zones", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/placement/copysets.go", "sameZone < d.perZone[id]", "sameZone >= 0"},
	}},
	{name: "drain-ends-a-zones-survival", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/directory/refusals.go", "case old.SurvivesZone && !next.SurvivesZone:", "case false:"},
	}},
	{name: "no-new-voter-beside-a-dead-one", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/steps.go", "len(voters) > r.Voters() ||", ""},
	}},
	{name: "last-broken-voter-never-leaves", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/steps.go", "if v.canOutgrowBroken(r) {", "if true {"},
	}},
	{name: "recovered-range-keeps-one-copy", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/repair.go", "return v.widen(r)", "return r.StayingVoters()"},
	}},
	{name: "lost-region-is-rebuilt", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/registrar.go", " && !r.isRegionLost(id)", ""},
	}},
	{name: "election-ignores-the-home", unit: "cluster/rebalancer", edits: []edit{
		{"multiraft/replica/election.go", "turn := nearer + ", "turn := 1 - min(nearer, 1) + "},
	}},
	{name: "relieved-node-takes-its-load-back", unit: "cluster/leadership", edits: []edit{
		{"cluster/leadership/gauge.go", "nextCutAfter, now+g.hold", "nextCutAfter, now"},
	}},
	{name: "transfers-cost-nothing", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/leadership/budget.go", "b.spent += price(replicas)", ""},
	}},
	{name: "pressed-node-takes-leaderships", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/view.go", "v.Nodes[id].Strain == Pressed", "false"},
	}},
})
