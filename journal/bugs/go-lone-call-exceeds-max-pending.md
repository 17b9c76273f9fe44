# A lone `StockGetMany` exceeded `WithMaxPending`

**How it showed.** Every call failed with `ErrTryAgain`.

**Found by.** An independent review of the clients.

**Cause.** It began 2,048 reads whatever the bound.

**Fix.** It keeps within the bound.

**Test.** `TestALoneReadOfManyKeysKeepsWithinTheClientsBound`.
