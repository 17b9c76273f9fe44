# An undo that woke after the id window took its keys back twice

**Found by** an independent review of backups.

**How it showed.** `larch undo` was paused half way, and run again to its end. The first run woke after the id window, and subtracted again from 37,000 of 40,000 keys.

**Cause.** Only the id kept an addition from applying twice, and each was sent with a fresh stamp. The range searched the key's history after the undo's cursor, but only for stock-takes.
A retry after `UNKNOWN` had the same gap, under a window shorter than its minute of retries.

**Fix.** From format 10, that search also looks for an add with the same id, and answers from its event as a repeat. So an earlier addition is before the cursor, where the undo has seen it;
or after the cursor, where the range sees it; or may be trimmed, and then the range refuses. No clock is involved.

**Test.** `TestAGuardedAddAppliesOnceAfterItsIDIsForgotten`.

**Cost.** A new rule, which holds only once the upgrade is finalized. The search no longer stops at the first stock-take.

**Not chosen.** A deadline, as loads have, would keep a record for every key for 30 days. Refusing with `MISMATCH` would make the last release's undo read on, and add again under a later time.
