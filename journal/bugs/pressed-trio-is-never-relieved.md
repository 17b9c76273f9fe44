# Three overloaded nodes were never relieved by three idle ones

**Found by** an independent review of placement, on real processes. It was a regression, and was never released.

**How it showed.** A sale made 48 ranges of one copyset hot. Seven moved, and then none for 80 s, while those three nodes refused a third of the writes and three others were a quarter busy. 377cd68f moved 32.

**Cause.** [To spare the whole shop needless copies](../rebuilds-and-audits-at-scale.md), no range was copied for its rate within 10 s of a neighbour's being pressed. But where every voter is pressed, only a copy can end the pressure.

**Fix.** [That rule](../patches/rates-in-doubt.patch) is gone. It had a timer of its own, and its gain had never been measured.

**Test.** `TestACopyForBalanceWaitsForRepairsButNotForAnOverloadToEnd` covers the balancer's part. Only the review's script has shown the whole.
