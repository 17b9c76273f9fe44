# CommitCart sold part of a cart whose line had lapsed while another was awaited

**How it showed.** An independent review paused one line's node for just over five minutes, under a context that allowed the wait. The other line's extension ran out meanwhile, and the sale began all the same.

**Cause.** `CommitCart` went by the answers to its extensions, and not by how long ago they were given. The recipe in the documents and both Redis examples did likewise.

**Fix.** The sale begins only if all the extensions together took less than a tenth of the grace, by the monotonic clock and by the wall clock, which goes on while a machine sleeps.
Otherwise all are extended again. After three slow attempts it fails with `ErrTryAgain`, having sold nothing. A caller that stands still once the sale has begun is like one that crashed, as before.

**Test.** `TestACartsLinesAreExtendedAgainIfOneKeptTheOthersWaiting`, which failed with the check taken out.

**Cost.** One more round of extensions after a wait of 30 s. **Tried and failed.** Nothing.

**Found by.** An independent review.
