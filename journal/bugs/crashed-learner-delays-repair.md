# A learner that has crashed waited for the dead node that it was to replace

**How it shows.** A node agrees to take a dead node's replica, and crashes before it has the snapshot. The repair then stands still for 30 s, until the leader drops that learner and adds another.
The range serves throughout, one replica short.

**Found by.** The simulator, in seed 79015201 of `b0963714`. Stopped ten seconds early, it shows both learners of r2 waiting for n4.

**Cause.** The learner is added under the incarnation in which its node agreed. After the crash, the node cannot tell the new replica from one that it has forgotten, so that must hear from every member.
The dead one stays a member until its replacement has caught up.

**Fix.** The leader drops a learner that has been silent for 3 s, if its node is in a later incarnation and another member is away. It then adds a new one.
The incarnation alone would not do: it would discard the snapshot of a learner that can recover, which takes it under a second.

**Test.** The scenario `crashed-learner-is-replaced`.
