# A rebooted node stayed out, since it alone had met a later run of the leader

**How it showed.** B ran on another machine, where only C met it, and fell back. C crashed. A and B served, but C's replicas waited for an operator.

**Found by.** The simulator, in about one seed of two thousand.

**Cause.** C refuses B's old folder, and so never gets B's answer. Where A led, it replaced C's silent replica by an ordinary change of members. Where B led, it could not reach C.
We had taken this for a wait that no node could end.

**Fix.** A node that disputes a history counts as having a dead link, and so hands its leaderships to one that both sides hear. Once C waits for nothing, it publishes what it has met, and B is rebuilt.

**Tests.** Scenarios `lone-witness-comes-back` and `fall-back-leads-the-directory`, which were expected failures.

**Cost.** Leaderships are uneven during a dispute, and for up to 30 s after one with a node that stays away.
