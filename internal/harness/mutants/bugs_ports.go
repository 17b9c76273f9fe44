package main

// These bugs are in the Redis port and in plain gRPC.
var _ = register([]bug{
	{name: "stop-overlooks-unnoticed-input", unit: "server/resp", edits: []edit{
		{"server/resp/drain.go", "rawconn.Unread(c.Socket) == 0", "rawconn.Unread(c.Socket) >= 0"},
	}},
	{name: "plain-counters-always-allowed", unit: "server/resp", edits: []edit{
		{"server/resp/execute.go", "v.counts && !c.server.cfg.PlainCounters", "v.counts && false"},
	}},
	{name: "long-pipeline-refused", unit: "server/resp", edits: []edit{
		{"server/resp/deadline.go", "later(arrived, d.movedAt)", "arrived"},
	}},
	{name: "socket-renews-deadline", unit: "server/resp", edits: []edit{
		{"server/resp/input.go", "later(c.Socket.Arrived(), c.Secured)", "time.Now()"},
	}},
	{name: "unread-replies-jam-pipeline", unit: "server/resp", edits: []edit{
		{"server/resp/unread.go", "return rawconn.Unread(c.Socket) > 0, nil", "return rawconn.Unread(c.Socket) < 0, nil"},
	}},
	{name: "moving-pipeline-taken-for-jammed", unit: "server/resp", edits: []edit{
		{"server/resp/unread.go", " || !c.pipeline.awaitsReader()", ""},
	}},
	{name: "spooled-write-looks-new", unit: "server/resp", edits: []edit{
		{"server/resp/input.go", "n, c.arrival = c.spool.read(c.parser.space())", "n, _ = c.spool.read(c.parser.space())\nc.arrival = c.arrivalOfLastRead()"},
	}},
	{name: "key-stays-in-shared-buffer", unit: "server/resp", edits: []edit{
		{"server/resp/slab.go", "return wire.View((*s)[start:])", "return wire.View((*s)[start:start]) + argument"},
	}},
	{name: "reset-call-ceases-to-count", unit: "server/rpc", edits: []edit{
		{"server/rpc/headers.go", "c.counted >= maxCallsPerConnection", "len(c.calls) >= maxCallsPerConnection"},
	}},
	{name: "call-served-after-last-goaway", unit: "server/rpc", edits: []edit{
		{"server/rpc/headers.go", "; c.phase < finishing {", "; c.phase <= finishing {"},
	}},
	{name: "call-stamped-by-its-request", unit: "server/rpc", edits: []edit{
		{"server/rpc/serve.go", "\tk.serving = true\n", "\tk.serving, k.Stamp = true, c.in.stamp\n"},
	}},
})
