# A volume that is rolled back to before an excuse makes a majority with the excused node

**How it shows.** B lends its mark to A and goes off, and its volume is snapshotted. A is cut off. B starts without its mark,
the operator excuses A, and B and C take writes. Then C goes away, and B is rolled back to the snapshot and reaches A. A returns
the ticket, and the two serve without those writes. A fall-back to an old machine that has kept B's mark does the same.

The previous release loses the writes after that fall-back too. It survives the rollback, since it lent no marks.

**Why we found no fix.** A and B see just what they would if C had died during B's planned reboot, and then they must serve.
Nobody could tell A to drop the ticket, since it was cut off. Tickets that expire would only narrow the window.

**Test.** Scenario `known-issue-rollback-past-excuse`, which is expected to fail.

**Found by.** [An independent review](histories-checked.md).

**Closed as [an assumption](../docs/recovery.md#what-larch-assumes-of-you):** no node goes back to before a `larch recover`
until the nodes that were absent from it have been rebuilt.
