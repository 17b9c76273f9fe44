# An open order forgot its shipment

**How it showed.** After the id window, the repeat of a `CART.SELL` got `MISMATCH`.

**Found by.** An independent review of retail work.

**Cause.** The sale was dated when it was made.

**Fix.** From format 10 receipts are kept while the cart lives, and are dated when it finishes. The switch adopts the sales that are still remembered.

**Cost.** Finishing a cart rewrites all its receipts in one entry.

**Test.** `TestPartSalesAreRememberedWhileTheirCartLivesAndForAWindowAfter`.
