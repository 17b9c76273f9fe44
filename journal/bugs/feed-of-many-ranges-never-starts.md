# A feed of thousands of ranges could not be started across regions

**Found by** an independent review of the clients. With 8,000 ranges and 60 ms between regions, `FEED.START` of all keys was always `TRYAGAIN`, and events came 24 s late.

**Cause.** A listing asked at most 256 ranges at once, and only 16 under a small `LIMIT`, whose memory went by its items.

**Fix.** While its pages are empty it asks up to 2,048. A sweep and a listing of carts claim 512 bytes for each of those ranges, whatever their limit.

On three cores for all three nodes, a start then took 1.7 to 2.0 s, and the latest event 4.5 s. A sweep now also widens 64-fold, and not 8-fold, with each round trip of empty pages. That gave 1.3 to 1.5 s, and 3.5 s. Each is one run.

**What remains.** Events of so many distant ranges are still later than the two seconds that the manual gives.

**Cost.** Such a reader claims up to 1 MiB while it polls, and its reads come in larger bursts.

**Test.** `TestAScanOfThousandsOfEmptyRangesTakesFewRoundTrips`.
