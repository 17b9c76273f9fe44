# A few listings of holds stopped the feed for over a minute

**How it showed.** A store had a million open carts, and 32 callers asked for `STOCK.HOLDS` for 20 s. For 73 s after they had left, every `FEED.READ` and `CART.LIST` got `TRYAGAIN`.

**Found by.** An independent review of the limits, on real processes.

**Cause.** A cart within one range stores no lines, so a listing reads all the range's carts. Listings waited for the node's two `history` workers, in one queue with the feed, exports and backups.
Nothing looked at their deadlines, and routers sent second copies meanwhile.

**Fix.** Such listings have a queue of their own, which takes one of those workers at a time. A listing that has waited for a second is refused unread, and its router sends it again if its caller still waits.
One that is being read stops at its deadline.

The second is needed because a call from another node carries no deadline. It also keeps an overloaded queue from beginning each listing just before its caller gives up.

**Cost.** A node reads one such listing at a time, where it read two or more.

**Later.** A listing still read all the range's carts, and with those 32 callers nearly every one was `TRYAGAIN`. It now [reads only its key's](open-carts-slow-leaders-and-listings.md).
A listing from another node that has begun is still read to its end.

**Tests.** `TestOtherLongReadsDoNotQueueBehindListingsOfHolds`, `TestAListingOfHoldsIsNotMadeOnceItsCallerMayHaveGone` and `TestAPageOfHoldsThatIsAbandonedMidwayGivesNoAnswer`.
