# The Go client confirmed what it had not done to a cart without lines

**How it showed.** Commit, release and extend returned nil and did nothing.

**Found by.** An independent review of the clients.

**Cause.** Any such `Cart` was taken for one that never had lines.

**Fix.** `find` alone decides that. Any other cart is acted on, or the call is `ErrInvalid`.

**Test.** `TestACartWithoutItsLinesIsNeverSaidToHaveEnded`.
