// Package multiraft runs many Raft groups on a few workers.
//
//   - host has all of a node's replicas, and the pools on which they are stepped and applied.
//   - replica is one range's Raft, with no goroutine, clock or disk of its own.
//   - readindex confirms reads in batches, and snapshot moves a range's state.
//   - admission refuses what the node cannot serve in time.
//   - diskspace shares out the disk as it fills, and retention shortens the histories before it does.
//   - upkeep flushes the state store, compacts it, and warms its files.
//   - stall finds out whether the disk has stalled.
//   - dormant reads and founds replicas while none is running, for larch recover.
//
// A write is applied, and then answered, only once a majority has it on disk. No worker that steps a group waits for a
// disk.
//
// # Who waits
//
// Waiting runs one way. Network readers and step workers never wait for a disk or a queue. When a leader needs old
// entries, for a follower that is behind or after a restart, raft is given placeholders of the right size, and another
// worker reads the data. Nobody waits for a follower to apply, so its committed entries gather for 200 ms, and are
// applied at low priority. Beyond a backlog of 4 MiB, followers compete for the processors, but still from a queue of
// their own.
//
// # The fast paths
//
// Each range is still its own Raft group. A message for many ranges is a list, of which each item stands for one of
// Raft's messages. An item that a fast path cannot take becomes that message, and the other ranges do not wait for it.
// The log keeps only the positions of these entries in memory, and its newest bytes in 1/256 of --memory.
//
// A follower installs its leader's saves while the range has 25 writes a second, and its node's followers 2,000
// together. The leader then saves every one to two seconds at least. Imports and values above about 1 KiB are always
// executed, since they would cross the network twice.
//
// # Reads
//
// The worker that decoded a read looks it up, while the leader publishes a replica.ReadState: it has applied an entry
// of its own term, and has no split or membership change under way.
//
// A read's row counts only if, after the look-up, the range has not been split or replaced and the node still leads it,
// because a follower can apply a write before its leader does. So no answer depends on when a look-up finishes. The
// buffer pool and the tables of unsaved rows reuse memory only after their readers have left (epoch).
//
// A page that the pool lacks is asked of the kernel, without waiting (pread). If the kernel lacks it too, the disk
// begins to read it, and the batch goes on. A read then moves to a worker of its own, while the leader is being
// confirmed (host's group.readCold). A range whose write needs the page leaves the batch, and waits by itself.
//
// # Trimming
//
// Each replica trims for itself: when 10,000 entries are due, or when the node wants its oldest segments back. It keeps
// what a member seen in the last ten minutes still lacks, for as long as the log is within its 2 GiB. Trimming only
// moves an index. Another worker recycles segments that nothing pins, and a range with nothing to trim rewrites its few
// bytes of state at the head of the log, so that it pins nothing old.
//
// # Elections and returns
//
// Followers stand for election in an order that differs from range to range. A stalled leader that finds no transferee
// steps down after 3 s. Each election that fails is followed by a longer one, so that slow disks can finish it.
// Recovery deposes a range's leader, so a node that has lost its mark spreads its recoveries over 8 ms for each
// replica, up to 4 s, or 1 ms each if that is longer.
//
// Leaders send a node that returns what it has missed at 64 MiB a second each. While they have callers, they begin with
// 12 s at a quarter of that. A node that is told to stop transfers its idle ranges at once, and its busy ones over
// 1.5 s.
package multiraft
