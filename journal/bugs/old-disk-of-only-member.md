# A founder that was restored from a backup of when it was alone served its old counts, for good

**How it showed.** A cluster was founded on one node, whose disk was copied. Two more joined, and the stock was sold. The first machine was restored from the copy while the others ran.
It showed 10 for 20 products that were sold out, reserved them, and turned the others away as a cluster of copies. A backup of the survivor of `larch recover` did the same, and so did a fall-back to the machine that the founder had left, whose mark was still valid.

**Found by.** An independent review of the core.

**Cause.** A replica whose disk is unverified asks all the other members. By its old descriptor there were none, so it had heard from all at once. Nor was there any to tell it of a later incarnation.

**Fix.** Such a replica goes by the directory, and first waits until its copy of that is known to be the latest (`Directory.Current`): every node in `--join` has answered, the cache has all that they and the neighbours have, and no
unknown node of the cluster has dialled for 3 s. If the directory then shows other members, it asks those. Meanwhile the node has no majority, and so believes the nodes that it has not heard of.
With a valid mark [it does the same](only-voter-trusts-its-mark.md).

**Test.** The scenario `old-disk-of-only-member`, with the mutant `only-member-trusts-its-disk`, `TestACacheIsCurrentOnlyWhenNobodyMayKnowBetter` and `TestAFounderOnItsFirstBackupCatchesUpBeforeItAnswers`.

**Cost.** After any restart, a range with one member serves 3 s later, and not while any node in `--join` is silent. That is [the wait after any reboot](reboot-while-one-away.md): `larch status` names it, and `larch recover` ends it.
So a survivor that restarts before it has been given new members needs `recover` again. With `--replicas 1` nothing has changed.

**What is left.** [A node with no `--join`, which nobody dials](lone-backup-without-seeds.md).

**Tried and failed.** By reading: stopping the node once it hears of the others comes too late, since it has by then committed entries of its own.
