# `larch recover` went on from a stale node, though a running one had every write

**How it showed.** n4 had taken n3's place while n3 was down. n1 and n2 were lost, and n3 came back. `recover` believed n3's list of nodes, and undid a sale on every key.

**Cause.** It asked one seed who the nodes were. And n3 forgot n4 each time that n4 asked it for news.

**Fix.** `recover` asks every address that any answer names. A seed without a majority lists a member that it has not heard of, once that has [passed the check for copies](staging-folder-rewrites-production.md).

**Test.** `TestRecoverAsksANodeThatItsSeedHasNotHeardOf` for the seed, and `TestRecoverAsksEveryNodeThatAnyNodeKnowsOf` for `recover`.

**Cost.** None. That left [a node that had yet to ask](recover-outruns-newcomer.md).

**Tried and failed.** Listing such a member without that check lets a staging cluster's new node in.

**Found by.** An independent review.
