# `recover` succeeded while nodes stayed frozen

**How it showed.** A recovery took effect on n1 alone, and a second, interrupted run had n3 and n4 drop its plan. A third finished it on n2, and succeeded.
n3 and n4 stayed frozen, and advised running the command again, which found nothing to do.

**Found by.** The simulator, in seed 78023957 of `b0963714`.

**Cause.** The command looked at nodes without the plan only if they were [most of those on which it counted](abandoned-plan-gives-up-majority.md).

**Fix.** Once every key is served, it mends carts as before. It then fails, names those nodes, and says to empty their folders. The simulator's operator does so, once it has checked that each was frozen again after that plan, or had its disk harmed.
For keys that are not served, see [the sequel](recover-ignores-frozen-half.md).

**Test.** The scenario `recover-names-nodes-that-stay-frozen`. On real processes the same state was made by putting one node back to its folder of an interrupted run.

**Cost.** The command exits non-zero for as long as such a node answers.
