package main

// These are the mutants of a hot range's scouts and background saves.
var _ = register([]bug{
	{name: "scout-misses-save", unit: "statemachine/apply", edits: []edit{
		{"storage/statedb/range.go", "r.trees[t].extendTrail(layers)", ""},
	}},
	{name: "scout-outlasts-trail", unit: "statemachine/apply", edits: []edit{
		{"storage/statedb/trail.go", "last.next.Store(new(trail))", ""},
	}},
	{name: "sealed-pairs-are-not-found", edits: []edit{
		{"storage/statedb/sealed.go", "return r.sealed.memtables[t].get(key, hash)", "return nil, false"},
	}},
	{name: "sealed-pairs-are-not-scanned", unit: "statemachine/apply", edits: []edit{
		{"storage/statedb/range.go", "range r.memtables(t) {", "range r.memtables(t)[:1] {"},
	}},
	{name: "sealed-rows-are-not-published", unit: "statemachine/apply", edits: []edit{
		{"storage/statedb/sealed.go", "tables := r.memtables(Rows)", "tables := r.memtables(Rows)[:1]"},
	}},
	{name: "background-save-withdraws-later-rows", edits: []edit{
		{"storage/statedb/sealed.go", "len(r.trees[Rows].memtable.pairs) == 0", "true"},
	}},
	{name: "background-save-claims-later-entries", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/background.go", "m.noteSaved(&s.meta)", "m.noteSaved(&m.meta)"},
	}},
})
