# A Go cart's name showed another store's key

**How it showed.** A token read foreign keys in its own key's holds and events.

**Found by.** An independent review of the clients.

**Cause.** A cart is [named after one of its keys](../naming-carts.md).

**Fix.** A reader whose prefix does not cover a name that ends in a hold is shown only that hold, whichever client made the cart. A hold that the client makes up has only what the keys have in common, and a digest. One that the client of d5ea168d made up was a key, `#cart=` and a random id. Such a reader is now shown only the last two (`TestACartThatWasNamedAfterAForeignKeyIsShownWithoutIt`).

**What failed.** Naming every cart by a digest [parted the clients of two releases](go-upgrade-renames-carts.md).

**Cost.** For a token with a prefix, each page of `STOCK.HOLDS` passes over all of its key's lines whose carts are named outside the prefix, to order them by the names shown.

**Test.** `TestAReaderWithAPrefixKnowsAForeignCartByItsHold`, `TestAReaderWithAPrefixSeesNoForeignKeyInAnEvent` and `TestAMadeUpHoldShowsOnlyWhatItsKeysHaveInCommon`.
