# A returning node erased the last copy of its ranges

**How it showed.** A node was replaced while it was away, and all three later members were then lost. It returned, heard of its removal from a node without
replicas, and erased everything within 4 s. `larch recover` brought back 0 of 8 counts.

**Found by.** An independent review of the operator's tools.

**Cause.** A descriptor proves that a replica has left its range. It was also taken to prove that the range still exists.

**Fix.** A removed, absorbed or outvoted replica is only *dismissed*: it stops, and its log is marked amnesiac. It is erased after a read has succeeded in every range
that now has any of its keys, and every such erasure asserts that. A read needs no new message, so the last release answers it too. A follower that erases its state to make
room for a snapshot makes the same read, and confirms no read meanwhile, so an offer from before another follower's death erases nothing.

**The exception.** A range may be unable to serve until this very node has taken its snapshot. If the read fails while a running replica is offering a later state of those keys,
the dismissed state makes way. A copy is kept in `aside/` if there is room, but `larch recover` cannot read that copy.

**Cost.** One read for each replica that moves. While any of a dismissed replica's keys are not served, it keeps its space, and its node can take no other replica of its keys.

**What failed.** The first probe began at the empty key, which is invalid, so no first range was ever erased. And the log was first marked amnesiac
before the state was flushed, so that a replayed split put its child in doubt; the scenario `split-commit-unheard` caught that.
At first only the latest offer was remembered, so a state that had split in three never made way for any of them. Seed 9214638 found that.
Seed 189 found that a learner which had applied its own removal, and restarted, never told the recovering voters so.

**Tests.** The scenarios `returning-node-keeps-last-copy` and `removed-replica-keeps-lost-child`, and `TestAnOfferFromBeforeADeathErasesNothing`.
