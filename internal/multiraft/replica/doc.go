// Package replica is one range's Raft on one node.
//
// A Replica owns no goroutine, clock, disk or socket. Its host drives it in steps:
//
//  1. SetTime.
//  2. LogSynced and Applied, for whatever the log and the apply worker have finished.
//  3. Step for each message, and Submit for the calls that have come.
//  4. Advance, which returns the time by which the next step is due.
//
// Between steps, the host runs the fast paths of many replicas together, in a Round: see Propose,
// Follow and Acknowledge. A range in the steady state is stepped only a few times a second.
//
// During any of these the replica may append to its log, and ask its Host to send,
// apply or refuse something. None of that waits. An idle replica asks for nothing but a
// rare heartbeat: followers are never ticked, and elect when the leader's node falls silent.
//
// # Its parts
//
// etcd's raft counts votes, repairs logs and changes members. The parts around it say when it campaigns, and
// withhold some votes from it. Each is a value that only its own methods change:
//
//	election          when to stand, and whom to trust as leader
//	leadership        a leader's followers, heartbeats, quiescence and transfers
//	catchUp           the old entries that are on their way to one follower
//	proposer          the calls and admin commands that wait for the log
//	dispatcher        the committed entries on their way to the apply worker
//	trimmer           how much of the log is kept
//	recovery          the way back into Raft for a replica whose disk may be old
//	leaderFastPath    appending, counting the quorum and committing, without raft
//	followerFastPath  appending and acknowledging, without raft
//
// The last two are Larch's own replication, and carry nearly every write. Each file
// argues why its path is safe. Settings.NoFastPath turns both off. Beyond those, the commit index
// moves without a leader's word only in election.learnCommit and Retire.
//
// # Its roles
//
//	New, with a log that may be old         New, with a current log
//	               │                                  │
//	               ▼      the members have answered   ▼      elected
//	          recovering ───────────────────────▶ following ─────────▶ leading
//	                                               ▲  │  ▲   deposed    ▲  │
//	                                               │  ▼  └───────────── │  ▼
//	                                             fast path            fast path
//
// A candidate counts as following. Stop and Retire end a replica in any role.
//
// # Its state
//
// A Replica always has state behind it, and never outlives that state. To
// install a snapshot the host stops it, lets the apply queue drain, replaces
// the state and starts another, exactly as after a crash. So no queued entry,
// cached term or half-applied change of members can survive a snapshot.
//
// Throughout, truncated <= durable <= applied <= committed: see checkIndexes.
package replica
