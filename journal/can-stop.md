# A roll asks whether one node can stop, and not whether the cluster is whole

**Problem.** `roll.sh` went by `larch status --wait`, which fails while any node is down. Among 120 machines one often is, so no machine could be patched.
An orchestrator went by `/readyz`, which [passed on a node that was cut off](bugs/ready-while-cut-off.md).

| Option | |
|---|---|
| Let `status --wait` pass beside a dead node that has no replicas | It would still hold up a roll for trouble in ranges that the next machine does not have. Scripts that use it to wait for a node's return would go on early. It is unchanged. |
| Have a node refuse to stop while it is needed | A reboot does not ask. |
| Have the node itself answer, from its own replicas | Only a leader knows whether a follower is current, and a node does not know of a replica that it should have and lacks. |
| **`larch node can-stop`: the client asks all nodes about the ranges of that one** | Chosen. It uses the views that `status` builds, so it needs neither a leader nor the directory. |

**What counts as a voter that can stand in.** Counting live voters is not enough. One must also have its replica, be neither recovering nor behind, and not need a snapshot.
Its node must not be leaving, stalled or full. The voters that are left must hear each other, and not only through the node that is to stop.
A stopping learner counts as a voter, since it may be promoted first. `TestWhyARangeNeedsANode` has a case for each.

A leader calls a follower behind once it trails by 64 entries, which a sound one can do under load. So a range is cleared if it passes any of five looks, 50 ms apart.

**What it cannot say.** The answer is of one moment, and reserves nothing. Two operators who ask at once may both be told yes.

**`/readyz`.** We had recorded that no fix was possible, since a node that is cut off sees what the first node of a cluster sees when they are started in turn.
That is true, but nothing obliged us to support starting in turn. The probe now fails until some neighbour has answered, and pods are started in parallel.
It still passes on a node whose replicas wait for a silent member, since no wait of the node's own can mend that. `can-stop` says no to the next machine then.
