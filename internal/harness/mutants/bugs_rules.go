package main

// These are the mutants of the rules that keep keys together.
var _ = register([]bug{
	{name: "groups-split-for-their-share-of-traffic", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/heat.go", "m.age >= effortMemory && m.smooth >= saturatedEffort && m.latest >= mergeEffort", "true"},
	}},
	{name: "overloaded-node-parts-its-groups", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/heat.go", "leastIdleCores = 0.5", "leastIdleCores = 0"},
	}},
	{name: "carts-part-their-store", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/heat.go", "fairCartShare = 0.1", "fairCartShare = 1"},
	}},
	{name: "size-split-parts-a-small-group", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/splitter.go", "if !rules.PartsGroup(middle) || p.isOfOneGroup(w) {", "if true {"},
	}},
	{name: "every-tiny-group-gets-a-range", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/surveyor.go", "s.hasRoomFor(v.Optional.Count, roomyRangesPerNode)", "true"},
	}},
	{name: "ranges-merge-across-a-rules-edge", unit: "cluster/rebalancer", edits: []edit{
		{"cluster/rebalancer/merger.go", " || g.needsBoundary(w) {", " {"},
	}},
})
