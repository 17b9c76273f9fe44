# Folders from a cluster of copies are heard at their originals' addresses by a node that can prove nothing

**How it shows.** Folders from a staging cluster of copies are started at their originals' addresses. [Most are now kept out](copy-in-originals-place.md), by a stay that only the copies' directory has recorded. Three cases are left.

- The directory does not answer within six seconds, or eight if its voters are heard. Or no listener that makes a proof in time has heard the original go further since it started. A listener then believes the copy, and passes on what it learns. `larch recover` may then go on from the copy.
- The copies ran without their directory's majority, or before production's directory was last reformed, or before the node's last 32 reboots and moves. They then show nothing that could be checked.
- The copies keep their machines' marks, as when staging's machines take over production's addresses without a reboot. Where they are a range's majority, they serve staging's values to clients that reach them until they hear of a proof.
  If they are the directory's majority, none is ever made: that was seen in 4 keys of 20. Production's other nodes do not hear them.

The verbs can be misled too. `larch recover` [goes on from a copy that no node has met yet](recover-goes-on-from-copy.md), and `larch node remove` [believes some copies](remove-believes-copy.md). `TestTheVerbsAskNoCopiesThatHearEachOther` shows the second, and is expected to fail. No test shows the first.

**Found by.** An independent attack on the fix for [a copy that had moved](unreformed-copy-after-recover.md), and the work on the fix above.

**Why they are open.** Each has a twin that must be served.

- The listener has the same folder, and hears the same words, if it was away while the node rebooted or was restored, and the directory then lost its majority. Or the directory's replicas were all put back to earlier backups than that node was.
- A node that really ran while the directory was down, or on the side that `recover` gave up, shows the same. So does a backup of that age.
- Nodes that have really moved away and back have those marks and that majority. Only the word of a minority is against them, and if that could stop a node, one stray copy could stop production.

**Tried.** The fix above, and the attempt that it lists as undone. [A longer doubt](copy-outruns-proof.md) mends the case in which a proof is only late. With it, real processes still heard the copy if both other nodes had restarted, or if one was dead.
No wait can help there, since no proof is coming, and the twin must be heard in the end. To refuse without a majority, for having seen the original go further, [turned away a restored node](restored-node-shunned.md).

**What to do.** Make staging clusters with `larch export` and `larch import`, and never put one's folder on a machine of production's.

**Test.** `TestACopyIsNotHeardByANodeThatKnowsNothingAgainstIt` is expected to fail. Its twins are the two tests that follow it. So is `TestACopyIsNotHeardWithoutTheDirectory`, whose twin follows it too.

**Closed** by [keeping two histories apart](../two-histories.md). Copies of files cannot run together under the cluster's id. A clone
of a volume is refused by continuity, or by the directory. Clones of a majority are [a stated
assumption](../../docs/recovery.md#what-larch-assumes-of-you). Scenario: `clones-come-home`.

[An independent review](../histories-checked.md) found that one case still showed. While the directory was down, a node that was not
cloned believed a clone that named it in `--join`. It now waits instead. Scenario: `clone-asks-nodes-without-the-directory`.
