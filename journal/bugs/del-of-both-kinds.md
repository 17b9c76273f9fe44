# A DEL of a plain value and a stock record answered UNKNOWN

**How it showed.** On a healthy cluster the plain value was removed, and the caller was told to retry, which could never help.

**Cause.** `WRONGTYPE` promises that nothing changed, so once one key was gone the port had only `UNKNOWN` left for the other.

**Fix.** A `DEL` that has removed something gives its count, and passes over stock records. One that removed nothing is still `WRONGTYPE`.
To look at every key first would not do, since a key can change its kind between the look and the delete.

**Test.** `TestADeleteOfBothKindsCountsThePlainKeys`. `TestErrorCodes` had required the `UNKNOWN`, and now does so only if a key is out of reach.

**Cost.** None.

**Found by.** An independent review.
