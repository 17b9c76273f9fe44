package main

// These bugs are in the Redis port and in plain gRPC.
var _ = register([]bug{
	{name: "unnoticed-input-is-silence", unit: "server/resp", edits: []edit{
		{"server/resp/silence.go", "rawconn.Unread(c.Socket) > 0", "rawconn.Unread(c.Socket) < 0"},
	}},
})
