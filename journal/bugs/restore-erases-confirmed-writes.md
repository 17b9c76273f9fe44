# A restore erased confirmed writes that came just before a crash

**Found by** an independent review of the operator's tools.

**How it showed.** A young cluster confirmed 500 deliveries, all its nodes were killed and started, and a script at once ran `larch restore`. It succeeded, and every count read zero.

**Cause.** A restore refuses a cluster that has rows. After the freeze, each node applies its log as far as it knows that to be committed, and looks for a row. But the saved commit index trails what was acknowledged,
and only an election would have raised it. [A recovery](../carts-in-doubt.md) applies that tail. A restore keeps no range, so it never looked there.

**Fix.** A folder also counts as occupied if the tail of any log has a write that could add a row.

**Cost.** A write that was refused, just before such a crash, makes an empty cluster refuse a restore until it has applied its logs.

**Test.** `TestARestoreErasesNoWriteThatHasYetToBeAppliedAfterACrash`.
