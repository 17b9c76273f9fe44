# All ranges share one log, and each range's step worker owns its index

**Problem.** Thousands of ranges must share syncs, a purge must never wait behind an append or hold one up, and a
step worker must never wait for the disk. Earlier micro-benchmarks had a log in Pebble at about 8 µs an entry with a
p99 of 19 to 60 ms, and zeroed, recycled segments at about 2 µs and under 1 ms. We did not repeat them.

**Who fills in the index?** If the writer does, index and cache need a lock, and there are two owners of a range's
terms. Instead a range encodes its record straight into the open batch, and so knows the entry's place on disk
before it is written. Raft allows storage to show an entry early. The index then has one owner and no lock.

**Reading old entries.** `Storage.Entries` is synchronous. Options:

- Read in the step worker. One lagging follower on a slow disk then stalls every range.
- Return `ErrCompacted`, and refuse the snapshot that raft asks for next. That works for followers, but raft
  panics if it happens to entries that it wants applied, as after every restart.
- Return stand-ins with the right index, term and size, all pointing into one untouched array, and let the apply
  or catch-up worker read the data. Raft's flow control stays right, and one mechanism serves both. Chosen.

**Every record repeats the range's term, vote, commit and base.** That costs about a dozen bytes. In return an idle
range is carried forward by one small record, and old segments can be dropped without compacting anything.

**Damage.** Batches are synced one at a time, so a whole batch after a bad one proves damage rather than a torn
tail. We planned to keep the readable prefix. Setting the whole log aside, and treating the replicas as having
forgotten, needs no repair code and is as safe: see `old-disks.md`.

**Measured.** On a quiet machine at 500,000 commands/s, the writer took about 4% of a node's CPU, and a sync 0.5
to 0.6 ms on average. At 30,000/s it took 11%.

**Wrong guess.** Replay lost the term of a range's base when an overwrite began right after it and the older segments
were gone. The replica would then have discarded acknowledged entries. A review found it; a model test that crashes
at every write now holds it.

**A ten-minute absence.** Three nodes took 30,000 commands/s, a fleet node's share of writes, on 500 ranges, while one
was frozen for 590 s. The log grew to 449 MB. The node came back 165,000 entries behind on its busiest range and was
current everywhere 10.4 s later, under the same load and without a snapshot. One run, on a shared machine, with data in memory.
