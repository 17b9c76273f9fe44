# `STOCK.HOLDS` on a popular key lists a set of holds that never existed

**How it showed.** On a key with 60,000 sales and 600 live holds, 46 of 291 answers had no hold of a shopper who always had one.

**Found by.** An independent review of the core.

**Cause.** A page ends after 20,000 ids, 10,000 holds or about 1 MiB. `router.Listing` joins pages, each of which is a read of its own.

**Fix.** A page captures the runs of the key's ids and lines, and another worker reads them. So it needs no bound on ids, and is short only if its limit or its bytes say so.

More than 10,000 live holds, or 1 MiB of them, still take several pages. Each later page then answers with a digest of the holds before it, as they are at its own moment.
If that is not the digest of those that were listed, the listing is `TRYAGAIN`. Otherwise all of it is true at the last page's moment. gRPC answers one page, with `more`.

These lost, by argument:

- One unbounded page on the applier stalls the range's writes for as long as the key has ids.
- Starting again whenever the key has changed never ends on a hot key.
- Reading all pages twice misses a hold that begins and ends in between.
- Refusing every second page is simpler, but takes a long listing away from a quiet key too.
- A view that outlasts a call needs a timer, and an owner after a change of leader.

**Cost.** Each later page reads all the holds before it again. A leader of format 10 gives no digest, so during a roll its listings of several pages are refused.
A node or Go client of format 10 still joins pages unchecked.

**Tests.** `TestThePagesOfAKeysHoldsShowOneMoment`, and the others in `holdpages_test.go`.
