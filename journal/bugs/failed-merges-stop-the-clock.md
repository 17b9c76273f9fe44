# Merges failed beside a distant node, and each failure lengthened holds

**How it showed.** With one node 150 ms away, `larch merge` never succeeded. Its 25 s of tries made a hold of 30 s expire 7.5 s late.

**Found by.** An independent review of splits and merges.

**Cause.** A frozen range ignored the time in its entries, even in the thaw's. And members had to confirm a freeze in a time that only the majority's speed set.

**Fix.** From format 10, a frozen range adds that time up beside its clock, and the thaw adds it to the clock. A merge ignores the sum, since replicas may differ in it.
A member that misses a freeze gets twice as long for the next, up to 2 s. The merge now succeeds, and the hold is 0.3 s late.

**Cost.** The right range's commands wait for the farthest member's round trip, and for twice that if it dies just then.

**Tests.** The scenario `aborted-merge-costs-no-time`, and `TestRangesMergeBesideADistantFollower`.
