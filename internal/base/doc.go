// Package base has the names, formats and limits that all the other groups share.
//
//   - command is what callers ask and are told, keyspace names nodes and ranges, and wire encodes them.
//   - formats numbers the versions of all that is stored and sent.
//   - keyrules says what an operator's rules mean for a key or a range.
//   - sched is where time, chance and concurrency enter, so that the simulator can supply them.
//   - chores shares out what callers leave of a node, among the work that can wait.
//   - ticks is the time by which ids are remembered, and clustertime the one by which rounds are aligned.
//   - roundtrip measures the distance to a peer, and stretches timers to suit.
//   - budget is the memory for requests and replies, and health a node's opinion of itself.
//   - epoch tells when memory that is read without a lock may be used again, and buffers keeps it until it is.
//   - fence shuts out old copies of a node, and observe lets metrics and tests watch.
//   - invariants says whether the costly assertions are compiled in.
package base
