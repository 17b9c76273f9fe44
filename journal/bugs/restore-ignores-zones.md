# A restore put two replicas of a range in one zone

**How it showed.** After a restore of 1,000 ranges into six nodes in three zones, and `status --wait`, the loss of a zone stopped 6 to 29 ranges.

**Found by.** An independent review of the operator's tools.

**Cause.** A new range got consecutive nodes, and [the wait knew no zones](wait-ignores-zones.md). By reading, a restore also took the backup's rules in order of prefix, and could drop one that is valid only beside a later one.

**Fix.** A restore or a recovery gives each new range a copyset that its rules allow. Refused rules are tried again while any other is taken.

**Test.** `TestANewRangeHasAMemberInEachZone` and `TestARestoreInheritsARuleThatIsValidOnlyBesideALaterOne`.
