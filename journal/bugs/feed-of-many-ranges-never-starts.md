# A feed of thousands of ranges could not be started across regions

**Found by** an independent review of the clients. With 8,000 ranges and 60 ms between regions, `FEED.START` of all keys was always `TRYAGAIN`, and events came 24 s late.

**Cause.** A listing asked at most 256 ranges at once, and only 16 under a small `LIMIT`, whose memory went by its items.

**Fix.** While its pages are empty it asks up to 2,048. A sweep and a listing of carts claim 512 bytes for each of those ranges, whatever their limit.

**Cost.** Such a reader claims up to 1 MiB while it polls, and its reads come in larger bursts.

**Test.** `TestAScanOfThousandsOfEmptyRangesTakesFewRoundTrips`.
