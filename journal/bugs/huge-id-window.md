# The longest id window remembered nothing

**How it showed.** With `--id-window 2562047h`, a delivery that was sent three times counted three times.

**Cause.** The sum of the window and its padding overflowed.

**Fix.** `larch start` refuses a window of more than 720 h. Cluster time can [leap by a window](suspended-node-after-outage.md), so a bound of years would leave it too little room.
The router's deadline had the same mistake, for a Go client with `WithTimeout(math.MaxInt64)`, and now saturates.

**Test.** `TestAnIDWindowThatWouldOverflowIsRefused` and `TestTheLongestTimeoutDoesNotOverflow`.

**Cost.** Windows between 30 days and a century, which worked, are refused too.

**Tried and failed.** Nothing.

**Found by.** An independent review.
