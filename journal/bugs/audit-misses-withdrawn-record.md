# An audit reports a line whose cart was withdrawn while it looked

**How it shows.** `larch verify` says that a line holds units which its cart's record does not know of. The cart and its counts are right, and a mend does no harm.
It takes a full disk, and a caller that keeps repeating a cart's first reserve, or an adjustment.

**Found by.** Seed 94008447 of `2cdbc8b4`.

**Cause.** The audit reads the record, the line and the record again, and trusts a difference if the record has stayed at one step. A first change that meets a full disk is withdrawn, and leaves no record.
Both reads found none, and so the same step, zero. A whole attempt had come and gone between them, and the line was read in the midst of it.

**Fix.** A line's answer now has the time of its last write. The audit reads the line once more, and if the name has no record, it trusts the difference only if that line is unchanged.
The line then held its units at a moment when there was no record. Comparing only the quantities would not do, since the next attempt asks for the same.
A node of an earlier release gives no such time, so during an upgrade only the quantities are compared. It costs one read for each line that is about to be reported.

**Test.** Three cases of `TestABusyRecordLeavesALineUnclearUnlessThatAgreesOrChanges`, of which two fail without the fix. The third requires that a real difference is still reported.
The seed passes too, but the added read may have moved it.
