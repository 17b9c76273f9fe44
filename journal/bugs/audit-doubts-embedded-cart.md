# An audit said that a sound cart's line differed from its record

**Found by** the simulator, in one seed of 400. No count was wrong, but `larch verify` could have failed under traffic.

**How it showed.** A reserve across ranges was refused, and the cart was then sourced within its own range. An audit that had listed the first attempt read 3 in the record, and 0 in the line.

**Cause.** A cart within one range stores no lines. Its record is not listed, but the audit had this name already, and compared the record with a line that rightly held nothing.

**Fix.** Such a record tells an audit that no stored line should hold anything.

**Test.** `TestARecordThatStoresNoLinesAgreesWithThemInAnAudit`.
