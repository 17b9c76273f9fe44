# `larch verify` had a quiet shop's writes refused

**Found by** an independent review of `verify`, on real processes. It was a regression, and was never released.

**How it showed.** With 600,000 lines of open carts, 1.4 to 10% of a light caller's writes got `TRYAGAIN overloaded` while it ran. 377cd68f refused none.

**Cause.** Two changes, of which either can do it. Each leader audited several pages at once, and [their reads were no longer counted](verify-moves-and-splits-ranges.md) for a range or for its node. Those reads pass through the queues and the admission that callers use.

| Runs of 30 s, on a crowded machine | Refused, of 40 writes a second | Of about 1,000 |
|---|---|---|
| Two pages at once, and not counted | 0, 4% | 2% |
| Two, and counted for the node | 0 | 5%, 13% |
| Two, and counted for the range too | | 8% |
| One, and not counted (by the review) | 0 | 8% |
| **One, and counted for the node** | | **0** |
| One, and counted for the range too, as in 377cd68f | | 0, 0, 0 |

**Fix.** One page at a time again, whose reads count for the node but not for their ranges. [The pages at once](../patches/audit-pages-at-once.patch) can return once admission refuses an audit's reads before a caller's.

**Wrong guesses.** That two pages would do, after one run without a refusal. Then that the count alone would, as it had in the review's three runs.

**Test.** `TestAnAuditOfCartsIsTrafficOfTheNodeButNotOfARange` has the counts. Only the review's script has shown the refusals.
