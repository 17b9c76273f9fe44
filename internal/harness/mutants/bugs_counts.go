package main

// These bugs break forced changes, or what a key says of an id.
var _ = register([]bug{
	{name: "forced-change-refused", edits: []edit{
		{"statemachine/rules/rules.go", "!c.Force && takesTooMuch", "takesTooMuch"},
	}},
	{name: "delivery-forgives-shortfall", edits: []edit{
		{"statemachine/rules/rules.go", "(row.Count + c.N)", "(row.OnHand()+c.N)"},
	}},
	{name: "guard-misses-forced-sale", unit: "statemachine/rules", edits: []edit{
		{"statemachine/rules/rules.go", "c.M != row.guardedCount(format)", "c.M != row.OnHand()"},
	}},
	{name: "repeat-hides-ending", edits: []edit{
		{"statemachine/rules/rules.go", "case outcome.Fate == Released, outcome.Fate == Expired:", "case false:"},
	}},
	{name: "cart-ignores-taken-hold", unit: "statemachine/apply", edits: []edit{
		{"statemachine/carts/line.go", "s.HoldTaken && grows", "false && grows"},
	}},
	{name: "refusal-shown-as-applied", edits: []edit{
		{"statemachine/rules/rules.go", "return command.IDRefused", "return command.IDApplied"},
	}},
})
