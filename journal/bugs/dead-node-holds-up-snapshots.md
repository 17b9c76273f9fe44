# Snapshots for a dead node kept those for a live one waiting

**How it showed.** One node died with two thousand snapshots queued for it. Another then returned, and was still behind after 60 s.

**Cause.** A sender had one queue and 32 places for all receivers, and each transfer to the dead node held a place for 4 s. A receiver with a hung disk could have held them for good.

**Fix.** Each receiver has a queue of its own. Of 64 places it may take as many as remain free, and always one. So a lone receiver has 32 as before, the next has 16 whatever the first does, and so on.

**Test.** `TestNoTransferWaitsBehindThoseForADeadNode`.

**Cost.** A node that sends to several at once may hold up to twice as many chunks of 128 KiB.

**Tried and failed.** Nothing.

**Found by.** An independent review.
