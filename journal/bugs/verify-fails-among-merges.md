# `larch verify` failed on a sound cluster during merges

**How it showed.** It reported `no checksum from n2, n3` after 31 s, and passed at rest.

**Found by.** An independent review of clients' records.

**Cause.** A range that was merged away waited 10 s for checksums that it could no longer be given. And the command took only a rise in the number of checked ranges for progress.

**Fix.** A replica that ends also ends its verifications. The command gives up only once one range's problem has lasted for its whole patience.

**Cost.** None.

**Tests.** `TestAVerificationEndsWhenItsRangeIsMergedAway`.
