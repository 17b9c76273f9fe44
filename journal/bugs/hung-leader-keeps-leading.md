# A leader with a hung disk never stepped down if no follower could take over

**How it showed.** An independent review suspected it, from one seed of a widened simulator that took no write for 60 s. A test of one range then showed it.

**Cause.** A stalled leader left only by a transfer, which needs a follower that has every entry. If the entries that they lacked could only be read from the hung disk, none ever had.

**Fix.** A stalled leader that has applied nothing for 3 s, while it has entries to apply and the other voters could make a majority, ends its term and tells them so.

**Test.** `TestALeaderWithAHungDiskStepsDownThoughNobodyCanTakeOver`.

**Cost.** The writes that it had proposed end in doubt, and are sent again.

**Tried and failed.** Nothing.

**Found by.** An independent review.
