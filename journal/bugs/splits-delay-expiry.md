# Each split made the holds of its right half a few milliseconds late

**How it showed.** After several hundred splits, with no fault, a hold was live more than 2 s past its ttl.

**Cause.** A child's clock began when its replica started, and so lost the time that the split took.

**Fix.** The parent hands over how its clock stood at the split's entry (`replica.Handover`).

**Test.** Scenario `hold-across-splits`, which catches the mutant `child-clock-starts-anew`.

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** An independent review.
