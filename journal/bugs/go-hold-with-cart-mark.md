# A caller's hold was taken for a cart's name

**How it showed.** `checkout#cart=7` could not be used on a second key.

**Found by.** An independent review of the clients.

**Cause.** Any hold with `#cart=` counted as one that `ReserveCart` had made up.

**Fix.** It must also end in exactly what `NewID` returns.

**Test.** `TestAHoldBelongsToItsKeysWhateverItsName`, `TestASingleHoldCanBeReleasedWhateverItsName`.
