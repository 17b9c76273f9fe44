package main

// These bugs are in the batches in which a node takes its clients' calls.
var _ = register([]bug{
	{name: "reads-of-two-terms-share-a-check", unit: "multiraft/readindex", edits: []edit{
		{"multiraft/readindex/round.go", "p.state == read.State &&", "p.state.Range.ID == read.State.Range.ID &&"},
	}},
	{name: "tokens-share-a-check", unit: "multiraft/readindex", edits: []edit{
		{"multiraft/readindex/round.go", " && p.credential == read.Call.Credential", ""},
	}},
	{name: "denied-check-confirms", edits: []edit{
		{"multiraft/readindex/round.go", "p.verdict = command.Unavailable", "p.verdict = command.Done"},
	}},
	{name: "batch-skips-confirmation", edits: []edit{
		{"multiraft/host/batch.go", "b.unconfirmed = append(b.unconfirmed, read)", "c.Finish(command.Done)"},
	}},
	{name: "index-of-keys-outlasts-split", unit: "multiraft/host", edits: []edit{
		{"multiraft/host/registry.go", "r.keyIndex.Store(nil)", ""},
	}},
	{name: "answer-goes-to-another-client", unit: "routing/call", edits: []edit{
		{"routing/call/server.go", "from != p {", "from == nil {"},
	}},
	{name: "write-lies-in-reused-message", unit: "routing/call", edits: []edit{
		{"routing/call/server.go", "if m.Transient {", "if false {"},
	}},
	{name: "turn-ends-before-its-calls-leave", unit: "server/reactor", edits: []edit{
		{"server/reactor/batch.go", "b.calls > before ||", "b.calls < before ||"},
	}},
})
