# A new range refused a command of its own format

**How it showed.** Just after a split, `CART.SOURCE` got `ERR`, and was told to finalize an upgrade that had long been finished. An import of a negative count could be refused in the same way.

**Found by.** The simulator, in one seed of 300, once its customers sourced their carts.

**Cause.** The right half of a split takes calls before it has read its state, and passes for format 9 until then.

**Fix.** The refusal is definite only if the range's format is known, and the cluster's is too old as well. Otherwise the call is tried again. A first fix took zero for an unknown format, but zero is format 9, so such a cluster never gave the advice.

**Test.** `TestANewCommandIsInvalidOnlyIfItMustWaitForAnOperator`, `TestSourcingWaitsForTheUpgradeToBeFinalized`.
