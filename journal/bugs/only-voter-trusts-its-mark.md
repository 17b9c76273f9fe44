# An old folder from when its node was a range's only voter served its old counts

**How it showed.** In two ways, both in the simulator. A founder was put back to a folder from when it had a learner and no other voter, and committed entries of its own beside the cluster's.
And a folder that a range's only member had left on another machine, with a valid mark, did the same if its seeds were silent.

**Found by.** Staging [a suspicion](../suspected.md), and looking again at [a bug that was called impossible](lone-backup-without-seeds.md).

**Cause.** [The check of an only member](old-disk-of-only-member.md) counted members, though a learner is no part of a majority. And it excused a folder with a mark from waiting for silent seeds, for the sake of its twin:
the survivor of `larch recover`, whose process restarts while its seeds are gone. But a mark says nothing of what has run elsewhere.

**Fix.** The check is of every range's only voter, and a mark excuses nothing.

**Test.** The scenario `old-disk-of-only-voter`, and the mutant `only-voter-trusts-its-mark`. The last story of `old-disk-of-only-member` used to require that the twin serves, and now that it waits.

**Cost.** A survivor whose process restarts before it has been given a second voter waits for every node in its `--join`, and for its learners, as it did after a reboot. `larch status` says so, and `larch recover` ends that with no loss.
