# The wait passed while ranges had no copy in the second region

**How it showed.** Three nodes in the west joined three in the east. `status --wait` succeeded after 1.3 s, and the east was lost just then. In three runs, 27 to 83 of 500 stores had no copy to recover from.

**Found by.** An independent review of the changes to survival, on real processes.

**Cause.** `Demand` had no term for a copy in both regions. Only the copysets gave it, and only the check of a removal knew of it, by a count of its own.

**Fix.** `Demand.OutlastsRegion` holds whenever two regions have active nodes. Status, the rules' progress and the refusals all go by it. It does not bind a repair.

**Test.** `TestARangeFallsShortUntilASecondRegionHasACopy`.
