# `larch verify` had a quiet shop's writes refused

**Found by** an independent review of `verify`, on real processes. It was a regression, and was never released.

**How it showed.** With 600,000 lines of open carts, 1.4 to 5.5% of a light caller's writes got `TRYAGAIN overloaded` while it ran. 377cd68f refused none.

**Cause.** A node that took itself for one without callers [audited two pages for each core](../rebuilds-and-audits-at-scale.md#the-audit-of-carts). Their reads go to other nodes, and through the same admission as any caller's.

**Fix.** Every node audits two pages at once, whatever its callers and its cores. The same script then had none of 1,074 writes refused. Its `verify` took 3.0 to 5.3 s, and 3.9 to 4.7 with one page.

**Cost.** The gain that was timed on distant, idle nodes was of the first rule, and will be smaller now. We have not timed it again.

**Test.** Only that script has shown it. `make test` has none.
