# A copy took the place of a member that was only cut off, for good

**How it showed.** A running node was cut off for 15 s, and a copy of its folder was started elsewhere. When the link came back, the original exited.

**Cause.** Meanwhile the copy cannot be told from a move. But afterwards nothing gave the place back: whoever found the other running gave up.

**Fix.** A process remembers the address that it moved from, and looks there every second. An original that is superseded by a younger process which moved from its address
goes on, in a later incarnation, and catches up as an old disk does. The copy finds it, takes its word for the node's address, and so is superseded in turn. Ages are compared, and no clocks.

**Test.** `TestAnOriginalThatWasOutOfReachTakesItsPlaceBack`.

**Cost.** One call a second from a process that has moved, to its old address. If either process is restarted meanwhile, the move stands.

**Tried and failed.** Keeping the old address on disk, by reading: a cluster that had really moved would then give way to its old machines, at its next restart.

**Found by.** An independent review.
