# A Go client with the longest timeout gave up at the first refusal

**How it showed.** An independent review suspected it, and a test confirmed it: with `WithTimeout(math.MaxInt64)`, a command that was refused once failed with `ErrTryAgain`.

**Cause.** The router added the timeout to its clock, which overflowed.

**Fix.** The option is cut to a year, as a context's deadline already was.

**Test.** `TestTheLongestTimeoutDoesNotOverflow`, which failed without the fix. **Cost.** None.

**Found by.** An independent review.
