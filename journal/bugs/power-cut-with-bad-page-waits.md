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

**Test.** `TestAPowerCutToAllHealsThoughOneNodeHasLostAFile` and the scenario `known-issue-power-cut-with-bad-page-waits` are expected to fail.
