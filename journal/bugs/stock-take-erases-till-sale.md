# A guarded stock-take erased a till's sale

**Found by** an independent review that followed the manual's recipes as a shop would.

**How it showed.** The books say 1, a cart holds it, and the shelf has 3. Counting finds 3. A till sells one with `FORCE`, and then
`STOCK.SET k 3 id IFEQ 1 FORCE` is `OK`. Larch counts 3, the shelf has 2, and the sold unit is on sale again. It befell any key with nothing available.

**Cause.** `IFEQ` compared `on_hand`, which cannot fall below `held`. The sale moved only the shortfall, and the stock-take discarded that.
[The page on shortfalls](../shortfall.md) knew, and the manual said that `IFEQ` ignores the shortfall, beside a recipe that promised the opposite.

**Fix.** From format 12 the guard compares the row's one stored count, which is `on_hand` less the shortfall. Every sale moves it, and no release or expiry does,
so the guard also stops refusing a stock-take only because a hold expired under a shortfall. A load's guard follows the same rule.

A `MISMATCH` says that count, since a caller who gives `on_hand` would otherwise be refused for ever without a clue. The id's record stores the count less the expected one.
That is never zero, and the records of format 11 have zero there, so the repeat of an old refusal says no count, and no flag is needed.

**Not taken.** A second guard word for the shortfall would have left the recipe, and every program that follows it, wrong by default.

**Cost.** A program that gives `on_hand` is refused while its key has a shortfall. The changelog has the step. The field of gRPC and the packages keeps its name, `if_on_hand`.
A sale and a delivery of the same size still cancel out, as for any guard that compares a value.

**Tests.** `TestAGuardedStockTakeSeesASaleThatMovedOnlyTheShortfall`, the rules' stories, the packages' shared cases, and the mutant `guard-misses-forced-sale`.
The checker of histories takes only the new rule, but in runs that begin in an earlier format.
