# `larch recover` left the stray lines of busy carts held

**Found by** an independent test of carts. 400 records lost a reserve that had added a key, and their callers changed them about every 50 ms while `larch recover` ran.
It exited 0. In two runs 155 and 143 lines stayed held, of which it had named 55 and 8 as released. The last release does the same.

**Cause.** The audit dropped a line whose record was at work, which keeps `larch verify` from false alarms. A record in the midst of a change ignores a mend.
The command made one pass, and reported what it had asked for.

**Fix.** The audit drops a busy record's line only if that agrees or changes, since any write sets a line right. It reports the others apart, as unclear.
The command mends a line that is confirmed, or that three audits in a row find alike. It names the line as mended only once an audit no longer finds it.
It follows only the first audit's unclear lines, so traffic cannot keep it going. After 30 s without progress it fails.

**Cost.** A mending takes several audits if anything differs or is unclear. A line that needs stock is tried for 2 s more, and then named as left:
the command cannot tell a key without stock from a cart that has ignored every mend. `larch verify` alone still passes over busy carts.

**What we rejected.** A mend during a change would give the step a new time, though its caller may have been told `OK`. Mending every unclear line at once would write to sound carts, and name them.

**Tests.** `TestABusyRecordLeavesALineUnclearUnlessThatAgreesOrChanges` and `TestMendingOutlastsBusyCartsOrSaysThatItDidNot`.
On real processes all 400 lines are now named and freed, also if the callers never pause.

**The same mistake elsewhere.** A range did not list a record that was at work, so a line that the key had lost could stay unreserved: 1 of 400, with only the fix above.
Such records are now listed. `TestARecordIsListedWhileItChanges` shows it.

**What a review of this fix found.** Sound carts that alternate between two quantities were called broken, so a line that no audit was sure of is now only said to be right.
And a busy cart's missing line was blamed on stock after 2 s. That now takes an audit that finds the cart at rest. Recovering 45,000 damaged carts took 40 s, against 21 s before, in one run each.
