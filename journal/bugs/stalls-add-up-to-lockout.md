# Brief stalls added up to a lockout

**How it showed.** With an id window of 30 s, a node stalled five times for 1.3 s, and served for 6 s after each. It then stood still for 6 s, and refused a handshake. A new client that sent batches had every write refused for 121 s.

**Found by.** An independent attack on [the fix for pauses](lockout-forgets-pause.md), which had caused it.

**Cause.** Each standstill kept the lockout going for 10 s more, so one refusal counted them all.

**Fix.** If the node has run for 10 s without a refusal, the next counts only the standstills of those last 10 s of running. A library that was kept out earlier has had time to get in.

**Test.** `TestOnlyStandstillsNearARefusalAddUpToALockout`, which fails without it.

**Cost.** A library that gave up every connection which met a stall, and tried in none of those 10 s, is [not covered](library-resends-after-window.md).
