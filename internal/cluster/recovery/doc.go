// Package recovery is larch recover: it brings back ranges that will not come back by themselves.
//
// No node ever chooses between two histories. Only an operator does, through this package, which has two remedies.
//
// # The excuse
//
// If a majority of a range is there, but waits for a member that cannot answer, that member is excused. The others stop
// waiting for it and remove it, and nothing else changes. Package replica says why that loses nothing.
//
// # The new lineage
//
// If some range has no majority, the nodes that answer begin a new keyspace.Lineage, and all others are given up. Nodes
// of different lineages do not talk, so nothing that the others have done, or may yet do, can reach the survivors.
//
//	           Freeze            Prepare              Commit
//	running ──────────▶ frozen ──────────▶ prepared ──────────▶ running, in the new lineage
//	   ▲                   │                   │
//	   └───────────────────┴───────────────────┘ Thaw
//
// The steps are:
//
//  1. Every survivor durably freezes. It stops its replicas, and reports what they hold.
//  2. The Plan is a pure function of those reports. Ranges with a majority are kept. All other keys go to new ranges,
//     each made from the best replica that has them. The directory is founded anew.
//  3. Every survivor saves the plan. Up to here nothing has been changed, and the run can be cancelled or begun again.
//  4. Each survivor enters the lineage, and applies the plan before any of its replicas opens. The node with the
//     lowest id goes first, both here and in step 3, so that it decides between two runs that race.
//
// # Machines that must be off
//
// Either remedy can rest on some machine being off, which only the operator can know. Proposal.MustBeOff names each
// such machine. If a later run reaches a node that was given up and is running all the same, it freezes that node.
//
// A run that is interrupted is finished by the next. The package does no I/O of its own: see Cluster.
package recovery
