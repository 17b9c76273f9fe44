# Sectors doubled until merges were refused

**How it showed.** A range was split and merged again eight times, and then refused to merge.

**Found by.** An independent review of splits and merges.

**Cause.** A split gave each sector whole to both halves, and a merge kept both copies.

**Fix.** From format 10, a merge works out the fewest sectors that say what each side's own keys have forgotten.

**Cost.** None.

**Tests.** `TestSplittingAndMergingAgainAddsNoSectors` and `TestJoinedSectorsSayWhatEachKeyHadForgotten`.
