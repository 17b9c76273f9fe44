# A transfer that was answered `STALE` was made afterwards

**Found by** an independent review of [the fix of `STALE`](stale-write-applies-later.md), on real processes. 377cd68f has it too.

**How it showed.** The receiving key's range had no majority for longer than the id window. `STOCK.ADJUST` got `STALE`, the giving key still had its 100 units, and it had 90 once that range returned.

**Cause.** The record's range refused an old copy before it looked at the record. The first copy had been accepted, and its driver was still at work.

**Fix.** From format 12, an old copy of a cart's command is only put off while the record owes its lines a write. The caller then gets `UNKNOWN`, or `STALE` once the record is settled.

**Test.** `TestACartsCommandIsNotStaleWhileAnEarlierCopyIsBeingCarriedOut`.
