# A learner that has crashed waits for the dead node that it is to replace (open)

**How it shows.** A node agrees to take a dead node's replica, and crashes before it has the snapshot. The repair then stands still for 30 s, until the leader drops that learner and adds another.
The range serves throughout, one replica short.

**Found by.** The simulator, in seed 79015201 of `b0963714`. Stopped ten seconds early, it shows both learners of r2 waiting for n4.

**Cause.** The learner is added under the incarnation in which its node agreed. After the crash, the node cannot tell the new replica from one that it has forgotten, so that must hear from every member.
The dead one stays a member until its replacement has caught up.

**Why it is open.** No fix was tried, since the wait ends by itself and costs no answer. The leader could drop a learner as soon as its node is in a later incarnation,
but that would also discard the snapshot of one that can recover.

**Test.** The scenario `known-issue-crashed-learner-delays-repair` is expected to fail.
