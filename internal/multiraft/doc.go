// Package multiraft runs many Raft groups on a few workers.
//
//   - host has all of a node's replicas, and the pools on which they are stepped and applied.
//   - replica is one range's Raft, with no goroutine, clock or disk of its own.
//   - readindex confirms reads in batches, and snapshot moves a range's state.
//   - admission refuses what the node cannot serve in time.
//
// A write is applied, and then answered, only once a majority has it on disk. No worker that steps a group waits for a disk.
package multiraft
