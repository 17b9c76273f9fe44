# A cancelled scan read its page's request while the router wrote to it

**How it showed.** The race detector reported it to an independent review, which cancelled scans at random moments.

**Cause.** A listing that quits reports the page that it awaited, and copied that page's whole request. The router still owns the page, and clears its token when it ends.

**Fix.** It copies only the key and the commands, which the router never changes.

**Test.** `TestAListingThatQuitsLeavesItsPageToTheRouter`, which failed under the race detector without the fix.

**Cost.** None. **Tried and failed.** Nothing.

**Found by.** An independent review.
