package main

const (
	applyDissolve = "statemachine/apply/dissolve.go"
	cartFork      = "statemachine/carts/fork.go"
)

// These trust a survivor's uncommitted tail, or let the mend be overtaken.
var _ = register([]bug{
	{name: "recovery-trusts-the-tail", unit: "harness/sim", edits: []edit{
		{"cluster/recovery/plan.go", "f.Committed = slices.Max(committed)", ""},
	}},
	{name: "recovery-dates-gap-after-tail", unit: "harness/sim", edits: []edit{
		{applyDissolve, "m.meta.AddGap(tail.after)", ""},
	}},
	{name: "recovery-takes-floor-from-tail", unit: "harness/sim", edits: []edit{
		{applyDissolve, "m.meta.Floor = floor //", "_ = floor //"},
	}},
	{name: "recovery-trusts-endings-of-tail", unit: "harness/sim", edits: []edit{
		{applyDissolve, "r.Step <= tail.after && r.State.Ended()", "r.State.Ended()"},
	}},
	{name: "recovery-takes-forked-sale-for-made", unit: "harness/sim", edits: []edit{
		{cartLine, " || s.followsOtherHistory(w)", ""},
	}},
	{name: "recovery-takes-sale-of-tail-for-lost", unit: "statemachine/carts", edits: []edit{
		{cartFork, "r.Doubt.Own = r.Doubt.Own.with(0, soldAt)", "_ = soldAt"},
	}},
	{name: "third-recovery-ends-sound-cart", unit: "statemachine/carts", edits: []edit{
		{cartDoubt, "d.Own.with(old.Recovery, d.After)", "OwnSales(\"\").with(old.Recovery, d.After)"},
	}},
	{name: "mend-is-left-to-the-operator", edits: []edit{
		{"server/core/carts.go", "m.mender.Wake()", ""},
	}},
	{name: "stock-take-overtakes-mend", edits: []edit{
		{"base/command/internal.go", "case StockSet, StockLoad,", "case StockLoad,"},
	}},
	{name: "part-sales-overtake-mend", edits: []edit{
		{"base/command/internal.go", "StockDel, CartSell,", "StockDel,"},
	}},
	{name: "ranges-forget-during-mend", edits: []edit{
		{"server/core/assemble.go", "Leads: m.keepsTicks,", "Leads: m.leadsDirectory,"},
	}},
	{name: "ranges-forget-before-recovery", edits: []edit{
		{"server/core/carts.go", " && !m.seesRangeWithoutMajority()", ""},
	}},
	{name: "old-folder-lets-ranges-forget", edits: []edit{
		{"server/core/carts.go", "!m.rebalancer.HearsOfLeaderlessRange()", "true"},
	}},
	{name: "disowned-part-sale-repeats-as-ok", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/receipts.go", "q.Sale = 0 //", "//"},
	}},
	{name: "mend-frees-forgotten-sale-unlisted", edits: []edit{
		{"statemachine/apply/carts.go", "m.loseIfForgotten(call.Key, r, command.LogicalTime(c.N))", ""},
	}},
})

// These give a cart's caller a wrong answer, though no count is wrong.
var _ = register([]bug{
	{name: "rival-carts-are-all-refused", unit: "harness/sim", edits: []edit{
		{"routing/cartdriver/rivals.go", "c.attempts.retries < maxRetries &&", "false &&"},
	}},
	{name: "late-ending-grants-its-change", unit: "statemachine/apply", edits: []edit{
		{cartLine, "return Reply{Code: w.verdictOn(0)}", "return Reply{}"},
	}},
	{name: "line-forgets-its-confirmation", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/lines.go", "timestamp += confirmationLife", ""},
	}},
	{name: "refused-commit-repeats-as-conflict", unit: "statemachine/apply", edits: []edit{
		{cartCommands, "q.N > r.Tried.Number || mayBeOutdone", "q.N > r.Tried.Number || false && mayBeOutdone"},
	}},
})
