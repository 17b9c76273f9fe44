package main

const cartSource = "statemachine/carts/source.go"

// The mutants of a change that chooses its keys.
var _ = register([]bug{
	{name: "ending-forgets-a-key-that-gave-a-part", unit: "statemachine/carts", edits: []edit{
		{cartRecord, " || it.Held != 0 || it.Want != 0 //", " || it.Held != 0 //"},
	}},
	{name: "refused-sourcing-keeps-what-keys-gave", unit: "statemachine/carts", edits: []edit{
		{cartSource, "grows(it.Held, it.Want) && (!it.UpTo || asksAgain)", "it.UpTo && asksAgain"},
	}},
	{name: "sourcing-asks-the-next-key-for-all", unit: "statemachine/carts", edits: []edit{
		{cartSource, "r.ask(l, need)", "r.ask(l, l.Quantity)"},
	}},
	{name: "sourcing-takes-safety-stock", unit: "statemachine/apply", edits: []edit{
		{cartSource, "s.Row.Available()-w.Keep", "s.Row.Available()"},
	}},
	{name: "new-range-passes-for-an-old-format", unit: "multiraft/host", edits: []edit{
		{"multiraft/host/upgrade.go", "!isKnown ||", "!isKnown &&"},
	}},
	{name: "listing-shows-an-unsettled-cart", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/listcarts.go", "r.Step <= l.arrival.Time", "false"},
	}},
	{name: "listing-awaits-later-carts", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/listcarts.go", "r.Step <= l.arrival.Time", "true"},
	}},
})
