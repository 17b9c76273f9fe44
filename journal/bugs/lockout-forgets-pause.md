# What ioredis kept counted twice if its node was paused, or if it had a certificate

**How it showed.** As in [the first case](refused-handshakes-hold-repeat.md), but the node was paused for all of the outage, or for its last 12 s. It woke unsure of its tokens, and refused the handshake that had waited.
About half of 120 counts were then too high. So were all 120 if ioredis logged in by an admin's certificate, and the node had come back on an empty disk.

**Found by.** An independent attack on that fix.

**Cause.** Ten seconds without a refusal ended a lockout, though a node that stands still refuses nothing and keeps libraries out all the same. And certificates were exempt, though a node that is in no cluster refuses them too.

**Fix.** The lockout has moved to the guard, which sees standstills. One counts as part of a lockout, if a handshake is refused within 10 s before or after it (`pauseguard/lockout.go`). The exemption is gone.

**Test.** `TestALockoutGoesOnThroughAStandstill`, `TestWhatARefusedHandshakeHeldUpIsAsOldAsThat` and `TestALockoutCountsForACertificate`, which fail without it. On real processes no count was too high in any of those cases.

**Cost.** Availability. If a node wakes from a pause of an id window with such a refusal, Redis connections made in the next 10 s have their first writes refused with `TRYAGAIN`. So it is after refusals through a partition of half a window, since the leap that follows cannot be told from a suspension. Those with a certificate are no longer spared.

**Tried and failed.** Counting a standstill only if a refusal followed it. A node can be sure of its tokens again before ioredis is back, and 3 runs of 6 still counted twice.

**What is left.** [A pause with no refusal near it](library-resends-after-window.md), if the library has given up the connection that waited.

**Later.** The lockout went with [ticks](../ticks.md). A library that is kept out must now hold its repeat for over 24 hours to have it applied again.
