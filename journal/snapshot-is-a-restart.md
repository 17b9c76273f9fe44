# Installing a snapshot restarts the replica, and no replica exists without state

**Problem.** The first and third of the failures that Larch is meant to survive come from state that lives across
an installation or a split: cached terms, queued entries, a change of members applied to a raft node that a snapshot
has already reconfigured, a child that voted before it existed. Other stores fix each with an invalidation of its own
(see `docs/prior-art.md`). This was decided by reading, before there was anything to measure.

**Options.**

1. Step `MsgSnap` into the running raft node, order the installation through the apply queue, tag apply results
   with a generation, and skip older changes of members. Four rules, on a path that runs rarely.
2. Stop the replica, drain its apply queue, replace its state, and start a new one from storage. The repair that
   follows a crash between state and log has to exist anyway, and now runs at every snapshot.

We took the second. Raft is only asked *whether* a follower needs a snapshot. The price is that a replica neither
votes nor answers during one flush, and that calls waiting on it are told to go elsewhere.

The same choice removes uninitialised replicas. A message for an unknown range is answered "missing", and held for
up to a second in case a split is about to create it. Nothing can vote before it has state, so no split can
overwrite a vote.

**What that broke, and the mend.** A member that skipped a split has no child, and so cannot vote in it. If the
child's leader then dies, the range has a majority of machines and no majority of replicas. So any replica without
a leader sends its state to a member that is missing; applied state is committed, whoever sends it.

**Splits do not flush.** A flush takes 100 ms or more, and a split may delay its range by 20. Instead a child's log
may outlive a crash that forgets the split, and is adopted when the parent replays it.

**Wrong guesses.** We thought that an in-memory tombstone was enough when dropping an orphan log, and that a restart
always knows its own replica id. A review found both wrong before any test did. We also thought that one flush for
each installed snapshot was harmless: under load, many small moves heap up Pebble's top level, and moves had to be paced.
