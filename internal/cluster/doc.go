// Package cluster knows where ranges are, and decides where they should be.
//
//   - directory is the cluster's map: a replicated range, of which every node keeps a copy. It also bootstraps a
//     cluster and lets nodes join.
//   - ticker counts the ticks by which ids are remembered, in the directory.
//   - placement makes the decisions, as pure functions, and rebalancer carries them out for the ranges that a node leads.
//   - readiness tells when a restarted node can stand in for another.
//   - upgrade takes the cluster to the next version of the formats.
//   - loan has other nodes keep a node's mark over a planned reboot.
//
// A range's own log is the truth about its bounds and members. The map may lag it, which costs a redirection and never an answer.
package cluster
