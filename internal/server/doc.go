// Package server is one Larch process, and its APIs.
//
//   - node gives real clocks, disks and sockets to core, which assembles the groups below. The simulator runs core too.
//   - clientapi serves gRPC, over rpc, and the Go client's streams. resp is the Redis port.
//   - reactor gives all their connections turns.
//   - admin is each node's service for operators. Group ops has its client.
//   - console is the live page, and problem lists the reasons why a node refuses or slows commands.
//   - callers lists the connections of all the APIs, and keeps the slow log.
//   - forecast warns if the ids that a node remembers will outgrow its disk.
//   - slowclient says which callers hold memory and make no progress.
//
// Every API turns a request into a command.Call, and claims memory for it first. None decides an answer itself.
package server
