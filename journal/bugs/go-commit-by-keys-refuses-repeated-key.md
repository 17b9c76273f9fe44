# Keys alone could not commit a cart with a product twice

**How it showed.** The commit got `MISMATCH`.

**Found by.** An independent review of the clients.

**Cause.** Each line was given all that was reserved of its key.

**Fix.** Each key is given that once.

**Test.** `TestKeysAloneCommitACartThatHasAProductTwice`.
