# What ioredis kept while its handshakes were refused counted twice

**How it showed.** A program sent each `STOCK.ADD` once, through ioredis 6.2 with a token. Its node crashed, and came back cut off from the others for longer than the id window. When that healed, up to 120 of 120 counts were one too high, and no error was seen.

**Found by.** An independent review of the clients.

**Cause.** ioredis gives up its unanswered commands after twenty attempts to connect, but not once one of them has got as far as a handshake. The node refused each handshake, since it was unsure of its tokens, and so held those copies up. It then took them for new.

**Fix.** A node remembers since when it has kept refusing handshakes, for want of its tokens or of a cluster. For up to 10 s after that ends, the first commands of a new connection are as old as its beginning, just as after a standstill (`pauseguard/lockout.go`).

**Test.** `TestWhatARefusedHandshakeHeldUpIsAsOldAsThat`, which failed before, and `TestALockoutIsSoonOver`. In the review's case, with a window of 10 s and a cut of 45, 119 and 60 of 120 counts were too high before, and none after.

**Cost.** If a node has refused some handshake in every 10 s for an id window, each new connection has its first writes refused with `TRYAGAIN`, if it is made within 10 s of the last. One that brings batches without a pause has them refused for up to two minutes, as after a standstill. [So it is for a moment after a start](start-refuses-new-connections.md), however brief the refusals.

**What is left.** [Pauses and certificates](lockout-forgets-pause.md), which were mended later, and [outages that the node which takes the copy did not see](library-resends-after-window.md).

**Later.** The lockout went with [ticks](../ticks.md). A library that is kept out must now hold its repeat for over 24 hours to have it applied again.
