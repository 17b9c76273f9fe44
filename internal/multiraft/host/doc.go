// Package host runs all of a node's replicas on a few fixed pools of workers.
//
// Each replica is a group with two halves. Its step half feeds a
// replica.Replica, and never waits for a disk. Its apply half feeds an
// apply.Machine, and may. Each half runs on one worker at a time, and they
// speak through queues, so a slow range holds up no other and the applied
// index trails the commit.
//
//	calls ─▶ step ─▶ log writer ─▶ step ─▶ apply ─▶ answers
//	          └─▶ peers                      └─▶ save ─▶ flush ─▶ trim
//
// In the steady state the step halves of many ranges run together, in rounds:
// see leading.go and following.go. A group's own step does whatever is unusual.
//
// Waiting runs one way: nothing to the left ever waits for anything to its
// right. What cannot be taken on is refused at Submit, or dropped on arrival
// for Raft to send again.
//
// Admission is in submit.go, the two halves in group.go and applier.go, and a
// group's life cycle in lifecycle.go. The registry says which group has which keys.
package host
