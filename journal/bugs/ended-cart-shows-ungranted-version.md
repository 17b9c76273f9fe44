# An ended cart showed a version that had never been granted

**How it showed.** Version 2 asked a range that was down for units that its key never had. The cart was released, and the range came back over 10 s later. `CART.GET` said that version 2 was in force.

**Found by.** An independent review of carts, on real processes.

**Cause.** An ending asks each line whether it had granted the change. A line that was absent, and whose floor had passed the write, said yes unseen, since it might have said yes before and been forgotten.

**Fix.** From format 12, a line that says yes is kept a day longer, and an absent line says no. Only an ending that cuts a change short leaves such a line.
A record whose own range is away for over a day in between shows the earlier version.

**Tests.** `TestAnEndingThatComesLateStillLearnsWhetherItsChangeWasGranted`.
