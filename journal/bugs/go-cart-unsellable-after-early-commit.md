# A `CommitCart` that found no cart made it unsellable

**How it showed.** A worker asked by a commit whether an order was sold, reserved it, and could not sell it.

**Found by.** An independent review of the fixes.

**Cause.** [A refusal's receipt](refused-commit-sells-on-repeat.md) barred the only version that such a cart has.

**Fix.** `NOHOLD` leaves no receipt for a `CommitCart`, just as for a single hold. A later review found the same of a hold that is its cart's own name. The client now reads such a cart before it sends a commit.

**Cost.** So that refusal does not bind a repeat. The worker's two commits and a repeated one are the same requests, and only one of them can have its way; the last release's programs rely on this one.

**Test.** `TestACartIsSoldThoughACommitLookedForItTooEarly`.
