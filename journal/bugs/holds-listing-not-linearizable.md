# `STOCK.HOLDS` on a popular key lists a set of holds that never existed

**How it showed.** On a key with 60,000 sales and 600 live holds, 46 of 291 answers had no hold of a shopper who always had one.

**Found by.** An independent review of the core.

**Cause.** A page ends after 20,000 ids, 10,000 holds or about 1 MiB. `router.Listing` joins pages, each of which is a read of its own.

**Fix.** None. These were weighed by reading the code, and none was built:

- One unbounded page stalls the range's applier for as long as the key has ids.
- Starting again whenever the key changed between pages never ends on a hot key.
- Holding the runs of the ids and the carts, and reading them on another worker as `openHistory` does, would lift the bound on ids.
  It is the one to try. More than 10,000 live holds also need larger replies than `call` allows, or a view that outlasts a call.

**Test.** `TestThePagesOfAKeysHoldsShowOneMoment`, expected to fail.
