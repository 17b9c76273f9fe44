# `larch verify` moved leaderships and split ranges

**Found by** the counters of the shop's rehearsal on twelve VMs, which had 2,700 elections in 12 s of an audit of carts.

**How it showed.** On four idle local nodes with 1.2 million lines of open carts, one `verify` moved 550 leaderships, copied 56 replicas and split about 50 ranges.

**Cause.** The audit reads the other side of every line, and those reads counted as the ranges' traffic. So ranges looked hot for as long as the audit was passing them.

**Fix.** [They are not counted](../rebuilds-and-audits-at-scale.md#the-audit-of-carts), for a range. They [must still count for its node](verify-refuses-quiet-callers.md).

**Test.** `TestAnAuditOfCartsIsTrafficOfTheNodeButNotOfARange`.
