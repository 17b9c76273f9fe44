// Package routing takes a call to the node that leads its range, from a Go client or from another node.
//
//   - router finds the leader, and retries until it has an answer.
//   - call batches calls into messages and matches the replies. stream carries those for the Go client, and forward between nodes.
//   - relay takes what is forwarded round a dead link.
//   - seeds finds which cluster some addresses lead to.
//
// A write is given a token and a stamp before it is first sent. Every retry repeats both, so it applies at most once.
package routing
