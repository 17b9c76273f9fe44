# The delays of many merges added up

**Found** by an independent review of carts. After 300 merges of ranges whose clocks differed, a hold was 5.9 s late.

**Cause.** Holds move only by whole tenths of a second, so a merge delays one side's by the part of a tenth in which the clocks differ. Chance decided which side, and a growing range lost about 17 ms each time.

**Fix.** From format 12 a range records the most that its holds have lost. Once that would pass a tenth, [the side that has lost less takes the delay](../time-across-merges.md#whose-holds-are-delayed).

**Still open.** That side must leap, so it cannot be one with over 1,000 holds. Merges of two such ranges still add up, by at most 55 ms each.

**Tests.** `TestTheDelaysOfManyMergesDoNotAddUp`. `TestKnownIssueTheDelaysOfMergesOfBusyRangesAddUp` is expected to fail.
