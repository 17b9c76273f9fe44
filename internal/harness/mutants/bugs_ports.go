package main

// These bugs are in the Redis port and in plain gRPC.
var _ = register([]bug{
	{name: "unnoticed-input-is-silence", unit: "server/resp", edits: []edit{
		{"server/resp/silence.go", "rawconn.Unread(c.Socket) > 0", "rawconn.Unread(c.Socket) < 0"},
	}},
	{name: "key-stays-in-shared-buffer", unit: "server/resp", edits: []edit{
		{"server/resp/slab.go", "return wire.View((*s)[start:])", "return wire.View((*s)[start:start]) + argument"},
	}},
	{name: "reset-call-ceases-to-count", unit: "server/rpc", edits: []edit{
		{"server/rpc/headers.go", "c.counted >= maxCallsPerConnection", "len(c.calls) >= maxCallsPerConnection"},
	}},
	{name: "call-served-after-last-goaway", unit: "server/rpc", edits: []edit{
		{"server/rpc/headers.go", "if c.phase < finishing {", "if c.phase <= finishing {"},
	}},
	{name: "call-stamped-by-its-request", unit: "server/rpc", edits: []edit{
		{"server/rpc/serve.go", "\tk.serving = true\n", "\tk.serving, k.Stamp = true, c.in.stamp\n"},
	}},
})
