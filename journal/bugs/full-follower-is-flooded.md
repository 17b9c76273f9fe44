# Leaders sent a full follower the same entries again and again

**How it showed.** One disk of three was deep into its reserve, and had missed 30 MiB of writes. With no client connected, the nodes sent each other 6.7 MB a second, for as long as it stayed so.

**Found by.** It had been [suspected](../suspected.md), and was then reproduced.

**Cause.** Such a follower drops entries, and its leader took them for lost on the way. Each range sent up to 1 MiB again every second or two.

**Fix.** To a full follower, a repeat has only its first entry, and waits twice as long each time, up to 10 s. The wait ends when the follower's shortage changes, or whether its range needs it.

**Test.** `TestAFullFollowerIsSentTheSameEntriesOnlyNowAndThen`, which fails without the fix. On real processes the traffic fell to 0.07 MB a second.

**Cost.** A follower that gains a little room, and still counts as full, may begin to catch up 10 s later.

**Tried and failed.** The wait alone left about 1 MB a second.
