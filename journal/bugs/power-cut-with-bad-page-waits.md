# After a power cut to all, one bad page kept its range waiting

**Found by.** An independent review of recovery. The last release waits too.

**How it shows.** All nodes lose power, and one comes back with a bad page, or without a file of rows. Its ranges have no leader, with every node up, until `larch recover --excuse`.

**Cause.** A damaged replica never runs, so it answers no recovery request, though its log is whole. The others wait for that answer, and it is erased only once they serve.

**Fix.** A damaged replica is a *witness*. It answers a survey with its term and the end of its log, and sends that end to whoever asks, just as it would while surveying. It has no Raft, and changes nothing.
A voter that has held out for some member's log for 5 s asks that member for it. The argument for safety is the old one: to the others, a witness is a member that answered and then stopped.
One whose log is damaged too, or ends before its state, does not answer.

| The damaged replica would | Why not |
|---|---|
| Only answer with the end of its log. | If that is the longest, as a leader's often is, the others hold out for entries that it does not send. |
| Answer as if it had lost its log. | That is an automatic excuse. It loses a write if another disk is old, though this log still has that write. |
| Run without applying. | We had expected to need this. But it is a new state in the protocol that guards confirmed writes, and nobody needs its vote. |

**What stays.** A witness applies nothing. So it cannot answer for the child of a split that it had yet to flush, nor while a change of members is committed and not applied. Those ranges still wait for `larch recover --excuse`.
So do all of a node's, as an independent review showed, if [the damage condemns its whole store](two-bad-pages-stop-cluster.md). Its descriptors may be lost then, and it opens no log.

**Tests.** `TestAPowerCutToAllHealsThoughOneNodeHasLostAFile`, and the scenario `power-cut-with-bad-page`. In its second story only the witness has a confirmed write. `known-issue-power-cut-with-bad-page-waits` is expected to fail, with a lost file of Pebble.
