# A refused transfer made a missing key answer `WRONGTYPE`

**How it showed.** Beside refused transfers to a missing key, over a third of `GET`, `MGET`, `DEL` and `SET XX` on it were `WRONGTYPE`.

**Found by.** An independent review of the core.

**Cause.** Plain commands took a credit's provisional row for a stock record.

**Fix.** Reads see a missing key. From format 10 so do `DEL`, `SET XX` and `SET IFEQ`, and a request that would create a value is refused as
unavailable until the credit is settled. That costs it retries. In format 9 plain writes stay `WRONGTYPE`, since replicas store their answers.

**Test.** `TestACreditThatIsUndecidedGivesItsKeyNoType`.
