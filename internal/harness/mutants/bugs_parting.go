package main

const parting = "statemachine/apply/parting.go"

// The mutants of carts that lie within one range, as that splits, merges or is recovered.
var _ = register([]bug{
	{name: "split-leaves-carts-embedded", unit: "statemachine/apply", edits: []edit{
		{parting, "if m.meta.HasEmbedded && m.meta.Format >= formats.V11 {", "if false {"},
	}},
	{name: "split-misses-carts-behind-its-steps", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/locallines.go", " && !parts(h.m.meta.Parting.Key, h.cart, key)", ""},
	}},
	{name: "split-lists-no-earlier-sale", edits: []edit{
		{parting, " || r.SoldAt >= step.soldSince)", ")"},
	}},
	{name: "split-passes-over-finished-carts", unit: "statemachine/apply", edits: []edit{
		{parting, "p.Stage++", "p.Stage = statedb.PartingDone"},
	}},
	{name: "split-keeps-a-sale-that-no-key-lists", unit: "statemachine/carts", edits: []edit{
		{cartLocal, "			v.After.list(v.Write)\n", ""},
	}},
	{name: "embedded-part-sale-is-not-listed", unit: "statemachine/apply", edits: []edit{
		{cartLocal, "r.Embedded && r.State == command.CartCommitted", "r.Embedded"},
	}},
	{name: "survivor-of-a-split-lists-no-sale", edits: []edit{
		{parting, "step.soldSince = m.mayLackSalesSince()", "step.soldSince = math.MaxInt64"},
	}},
	{name: "carts-are-local-across-a-seam", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/locallines.go", " && !parts(h.m.meta.Seam, h.cart, key)", ""},
	}},
	{name: "cart-and-its-key-change-apart", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/locallines.go", "if visits[i].Key == cart {", "if false {"},
		{"statemachine/apply/locallines.go", "if visits[i].Key != cart {", "if true {"},
	}},
	{name: "further-writes-ignore-the-bounds", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/lines.go", " || !m.meta.Range.Contains(key)", ""},
	}},
	{name: "sourcing-passes-over-what-the-cart-holds", unit: "statemachine/apply", edits: []edit{
		{"statemachine/carts/source.go", " && r.Held(l.Keys[0]) == 0", ""},
	}},
	{name: "sourcing-in-doubt-passes-over-its-own-sale", unit: "statemachine/apply", edits: []edit{
		{"statemachine/carts/source.go", " && r.Doubt == (Doubt{})", ""},
	}},
	{name: "later-sale-passes-for-the-first", unit: "statemachine/apply", edits: []edit{
		{cartLine, "r.WasPacked && !r.HasReceipts &&", "r.WasPacked &&"},
	}},
})
