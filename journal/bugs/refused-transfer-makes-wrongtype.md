# A refused transfer made a missing key answer `WRONGTYPE`

**How it showed.** Beside refused transfers to a missing key, over a third of `GET`, `MGET`, `DEL` and `SET XX` on it were `WRONGTYPE`.

**Found by.** An independent review of the core.

**Cause.** Plain commands took a credit's provisional row for a stock record.

**Fix.** Reads see a missing key. From format 10 so do `DEL`, `SET XX` and `SET IFEQ`. In format 9 plain writes stay `WRONGTYPE`, since replicas store their answers.

**Test.** `TestACreditThatIsUndecidedGivesItsKeyNoType`.

**Open.** A write that would create the key is still `WRONGTYPE`. We refused it as unavailable, so that its router would ask again. A review found that the router then took the whole range for leaderless,
and refused other keys. With a cause that avoids that, overlapping transfers would still starve the write, so we undid it. `TestFormat10KeepsBugsThatFormat11HasMended` has it as an expected failure.

**Ended in format 11.** The write gets `TRYAGAIN` as its own result, which is stored under its token like any answer. The range is not unavailable, so no router avoids it.
Overlapping transfers can still keep such a write out, and it is told so truly. `TestANewValueBesideAnUndecidedCreditIsToldToTryAgain`.
