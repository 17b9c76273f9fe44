// Package cluster knows where ranges are, and decides where they should be.
//
//   - directory is the cluster's map: a replicated range, of which every node keeps a copy. It also bootstraps a
//     cluster and lets nodes join.
//   - ticker counts the ticks by which ids are remembered, in the directory.
//   - placement decides where ranges and leaders belong, as pure functions.
//   - leadership decides how much a node leads: its capacity, and its budget of transfers.
//   - rebalancer carries those decisions out, for the ranges that a node leads.
//   - readiness tells when a restarted node can stand in for another.
//   - upgrade takes the cluster to the next version of the formats.
//   - loan has other nodes keep a node's mark over a planned reboot.
//   - recovery is larch recover, with which an operator brings back the ranges that cannot come back by themselves.
//
// A range's own log is the truth about its bounds and members. The map may lag it, which costs a redirection and
// never an answer.
//
// # Addresses
//
// A node's address is the one record that counts before the directory has it, since the directory's own replicas may be
// the ones that have moved. Only the node writes it, and it tells only its seeds, which believe it once the old address
// is silent. Every connection checks who has answered, and that the dialler has the address on record, so a copy of a
// folder is not heard beside its original. Before a node believes another's addresses, it checks that they share one
// history.
//
// # Nodes that were given up
//
// larch recover goes on without the nodes that the operator says are switched off. Such a machine has lost its mark. If
// it returns, its replicas must hear from the other members of their ranges before they vote, and the survivors never
// answer them.
//
// The operator may be wrong, and the machine only paused or unreachable. So a node that has started, or has been paused
// or alone for 20 s, waits up to two seconds for its neighbours' news before it serves (directory/absence.go).
//
// # Moves and merges
//
// A node refuses a replica if it is full, stalled or leaving, or already has 256 MiB on its way (1 GiB for repairs).
// Each move for balance must lower the sum of the squared loads by a margin. Since copies are costly, a range moves
// only for a node that is a tenth off its share, or if it has a fortieth of a node's traffic. Two ranges that merge may
// have eight times the split size with their ids.
package cluster
