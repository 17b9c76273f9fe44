# A busy Go client took a frozen node for one behind a narrow link

It cost time, and never an answer.

**How it shows.** A region is frozen, and its ranges have new leaders in about 0.6 s. Some stores' clients go on waiting for the frozen node, for up to 2.8 s in all. It takes a few hundred commands a second on one connection.
Nothing in the cause depends on distance, but it was seen only with regions.

**Found by.** [Tracing the slowest commands after a region's loss](../the-tail-across-regions.md#after-a-regions-loss).

**Cause.** A link *crawls* if bytes have crossed it since the last look, and more wait to be sent. [Silence on such a link is excused](narrow-link-starves-client.md). A frozen node's kernel goes on acknowledging bytes until its buffer is full,
and a busy client often has a few waiting: the trace showed 0.1 to 10 KB unsent, while about 10 KB crossed between looks. We suppose that delayed acknowledgements fill the congestion window.
The clients that gave the node up late did so after 1.3 to 2.4 s, where their limit was 0.58.

**Test.** `TestAFrozenLeaderIsLeftAsSoonThoughItsLinkCrawls`. A write took 1.5 s there, and 0.55 when the link stood still.

**Fix.** Once a crawling node has been silent for the usual limit, the router sends a read to the other voters of one waiting range, ten times a second. If one of them serves it, the crawl excuses nothing until the node answers.
That needs no guess about the link. It asks for no large value, which explains a silence by itself, and stops after 1.5 s, when copies go round the link anyway.

**The way not taken** was to [count a link as crawling only if more is waiting than has just crossed](../patches/crawl-needs-a-backlog.patch). In four freezes on a crowded machine, the worst store failed for 1.6, 1.3, 1.6 and 1.3 s with that,
  and for 2.3, 1.7, 1.2 and 2.3 beside it without. The client's tests of narrow links pass. But it may end the excuse early where acknowledgements come in lumps, and that was not tried.
