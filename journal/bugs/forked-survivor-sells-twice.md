# A recovery from a leader that had been cut off sold a cart twice, or hid half a sale

**How it showed.** A leader was cut off with a commit in its log, and the caller repeated it elsewhere. After a recovery from that leader, a sale of 3 from 10 left 4. Under plain load, one run of two
sold six carts twice. If the caller had ended the cart the other way, it was sold on one key of two. Nothing was listed, and `larch verify` passed.

**Found by.** An independent review of the operator's commands, on real processes.

**Cause.** The recovery applied the survivor's uncommitted tail as if it were a prefix of the real history. An ended record was never doubted, and a key tells sales apart by their times.

**Fix.** [Doubt begins at the last entry that is known to be committed](../forks-and-the-mend.md), and covers records that ended after it. A late copy of a sale carries the record's present doubt.

**Tests.** `TestAfterAForkEveryCartIsWholeOrLost` and `TestAfterAForkedRecoveryEveryCartIsWholeOrListed`, with the mutants `recovery-trusts-the-tail`, `recovery-trusts-endings-of-tail` and `recovery-takes-forked-sale-for-made`.

**Open.** A survivor that runs 377cd68f still trusts its tail.
