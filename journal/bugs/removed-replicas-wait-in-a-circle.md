# Two removed replicas kept three ranges from serving

**How it showed.** With all six nodes up on sound disks, three ranges had no leader a minute after the faults.

**Found by.** The simulator, in seed 70000395. The bug came with [an earlier fix](returning-node-erases-last-copy.md), and was never released.

**Cause.** Two nodes each kept a removed replica of a range that had since split in three. Such a state makes way for snapshots only if all its keys are served or
offered. Each node was a member of two children, which could not serve without it, and got no offer from the third, which was waiting for the other node.

**Fix.** A removed state that keeps out a snapshot asks other nodes which of its keys they hold. The answer of a running replica counts as its offer would.

**Cost.** Three more seconds before such a state makes way. Two new messages, so the wait remains possible until format 10 is finalized.

**What failed.** Making way for any one offer is simpler, but erases the last copy of a child that has lost all its replicas.
Asking each range by its id needs no new message, but the ids come from the directory, which may have no leader either.

**Tests.** The scenario `removed-replica-makes-way`, and its twin `removed-replica-stays-in-the-way`.
