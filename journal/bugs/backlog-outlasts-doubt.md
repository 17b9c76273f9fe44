# Repeats that waited behind a paused node's socket looked new after a narrow link

**How it showed.** 4.2 MB waited on a caller's machine ahead of 20 repeats, behind a frozen node and a link of 20 Mbit/s. With an id window of 10 s, 13 to 17 of them counted twice. At 50 Mbit/s none did.

**Found by.** An independent attack on the fixes for pauses.

**Cause.** A sender counted as having caught up once its socket had been clear for a second. But the woken node read as fast as the link brought the bytes, so the socket was clear all along.

**Fix.** After a standstill the doubt lasts for as long as bytes keep coming at 2 Mbit/s or more, up to the 8 MiB that a sender can have held.

**Test.** `TestWhatAStandstillHeldUpKeepsItsAgeWhileItCrossesANarrowLink`, which failed before.

**Cost.** After a standstill of an id window, a connection that never lets up can have its writes refused for up to 35 s, where it was about one.

**What is left.** [Still narrower links](backlog-on-narrower-link.md), which were mended later.
