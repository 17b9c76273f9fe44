# After a power cut to all, one bad page keeps its range waiting (open)

**Found by.** An independent review of recovery. The last release waits too.

**How it shows.** All nodes lose power, and one comes back with a bad page, or without a file of rows. Its ranges have no leader, with every node up, until `larch recover --excuse`.

**Cause.** A damaged replica never runs, so it answers no recovery request, though its log is whole. The others wait for that answer, and it is erased only once they serve.

**Considered, and not built.**

| The damaged replica would | Why not |
|---|---|
| Answer with the end of its log. | If that is the longest, as a leader's often is, the others hold out for entries that it does not send. |
| Answer as if it had lost its log. | That is an automatic excuse. It loses a write if another disk is old, though this log still has that write. |
| Run without applying, so that it answers and sends its tail. | This looks right. But it is a new state in the protocol that guards confirmed writes, and needs a model and a review first. |

**Test.** `TestAPowerCutToAllHealsThoughOneNodeHasLostAFile` is expected to fail.
# After a power cut to all, one bad page leaves its ranges leaderless (open)

**How it shows.** All nodes are up, and those ranges wait until `larch recover --excuse`, which loses nothing. The last release waits too.

**Found by.** An independent review of the fixes.

**Cause.** A damaged replica is not started, so it answers no survey. The others wait for its answer, and it is erased only once they serve.

**What might mend it.** It could answer from its log, which needs no rows. That is untried.

**Test.** The scenario `known-issue-power-cut-with-bad-page-waits` is expected to fail.
