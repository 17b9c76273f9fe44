// Package network has the connections, and knows who answers on them.
//
//   - peer is the interface between nodes, and transport implements it over TCP, with certs for TLS.
//   - auth says who a caller is, and what its access token allows.
//   - liveness tells which peers are live, slow or down, and watchdog which connections are stuck.
//   - pace sets the period of a busy node's rounds, in which poller finds the sockets that are ready.
//   - gate stamps what Redis and gRPC clients send with a tick from before it came.
//   - names looks hosts up and dials them, around a name server that is silent.
//
// Messages may be lost or late. No answer depends on their timing, nor on whether a peer is rightly thought to be down.
//
// # Slow nodes
//
// A node is slow if most of its neighbours, and at least two, find that for two seconds one probe in six takes over 10
// ms and three times as long as with other nodes. Syncs of over 30 ms are judged likewise. Nodes probe only while they
// serve 100 commands a second. journal/outliers.md has the reasons.
//
// After three healthy seconds the node gets leaderships again. If it relapses within a minute it waits four times as
// long, up to five minutes.
package network
