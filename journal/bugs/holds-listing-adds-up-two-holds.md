# A listing added up a hold and a cart's line that had one name

**Found by** an independent review of carts at their limits: a key with 10,000 holds, whose last name was also a cart's.

**How it showed.** `STOCK.HOLDS` without a `LIMIT` listed a hold of 2 and a line of 3 as one entry of 5. No count was wrong.

**Cause.** A page goes on after a name, so two items of one name cannot be parted. The range added them up whenever the second did not fit, also at the bounds of its own pages,
which the caller never sees. gRPC had the same fault once more, since it gives the range its own bound of 10,000 as if that were the caller's limit.

**Fix.** A page takes both or neither, and says that it needs room for both. Only the caller's limit still makes them one. gRPC leaves a last line, and any hold of its name, to the next page
when the bound is its own.

**Tests.** `TestAHoldAndALineOfOneNameAreAddedUpOnlyAtTheCallersLimit` and `TestAPageOfHoldsThatTheNodeCutsShortAddsNothingUp`.
