package main

// These bugs put replicas where a region's loss would stop them, or keep leaderships on the move.
var _ = register([]bug{
	{name: "step-gives-a-region-the-majority", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/demand.go", "return d.isSurvivedBy(voters) ||", "return true || d.isSurvivedBy(voters) ||"},
	}},
	{name: "copyset-ignores-regions", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/placement/copysets.go", "sameRegion < d.perRegion", "sameRegion >= 0"},
	}},
	{name: "absent-region-loses-its-place", unit: "cluster/placement", edits: []edit{
		{"cluster/placement/pools.go", "perRegion = f.Replicas / 2", ""},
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
