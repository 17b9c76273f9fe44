// Package network has the connections, and knows who answers on them.
//
//   - peer is the interface between nodes, and transport implements it over TCP, with certs for TLS.
//   - liveness tells which peers are live, slow or down, and watchdog which connections are stuck.
//   - pace sets the period of a busy node's rounds, in which poller finds the sockets that are ready.
//   - gate stamps what Redis and gRPC clients send with a tick from before it came.
//
// Messages may be lost or late. No answer depends on their timing, nor on whether a peer is rightly thought to be down.
package network
