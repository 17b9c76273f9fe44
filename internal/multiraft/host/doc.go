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
// The host also drives four parts that know nothing of groups, and so have packages of their own: diskspace, retention,
// stall and upkeep.
//
// # Who may touch what
//
// A group's Replica belongs to whoever holds group.stepping. A step waits for that lock, and a round only tries it.
// Its Machine belongs to the one worker that is running its applier. Any other goroutine either reads the atomic fields
// that the halves publish, or queues a function: group.post for the step half, and applier.do for the apply half.
//
// # The files
//
//	the node       host; registry, which says which group has which keys; status, usage, traffic, effort
//	calls          submit, batch; vouch, for access tokens; fetcher, for reads that need the disk
//	messages       messages, backpressure; catchup, for followers that are behind; chain, for missed splits
//	the step half  group, lifecycle; leading, following and fastpath, for rounds
//	the applier    applier*, applyworker, answers, priority, carts; pipeline, for a hot key
//	saves          ship on the leader, and compare on its followers
//	snapshots      snapshots; vacancy, for one that fits only in place of the old state
//	removal        departure, which says when a state may be erased; probe, offers
//	merges         merge on the leader, and absorb on every replica; mergemessages, parking
//	operations     admin, for changes of members; split, seek, verify, upgrade, excuses; image, for backups
//	leaderships    leaderships, which counts and transfers them
//	housekeeping   janitor, pegs, neighbours
//	resources      memory, history, health; chores, for the work that takes what callers leave
package host
