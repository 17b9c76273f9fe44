# The Go client's reads of carts and of the feed each claimed a megabyte

**Found by** an independent review of the clients.

**How it showed.** With 60 ms between regions, one client read about 300 carts a second, and 900 cursors got their events up to 34 s late. Reads of a cart that waited for a dead range held up those of sound carts for 1.9 s.

**Cause.** A node claims a read's reply size limit until it has answered, and a stream may have 16 MiB at most. A `CartGet` gave no limit, and the first page of each poll gave the largest.

**Fix.** A `CartGet` guesses its size, and asks again if that was too little, as a `Get` does. A new sweep is tried with a few KiB, as on the other two interfaces.

**Cost.** A reader whose sweep brings more takes one more round trip for it.

**Test.** `TestReadsOfCartsAndOfTheFeedAskForLittleMemoryUntilTheyNeedMore`.
