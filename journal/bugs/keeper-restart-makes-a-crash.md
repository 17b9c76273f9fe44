# A planned reboot counts as a crash if its keepers restart (open)

**Found by.** The design of [lent marks](../lent-marks.md).

**How it shows.** While one of three nodes reboots as planned, another dies and the third restarts. Two are then up on intact disks, but wait for `larch recover --excuse`.

**Cause.** A keeper has its ticket only in memory, and among three nodes there is one keeper. Without the ticket, the reboot [looks like a volume that was rolled back](../histories-alike.md).

**Considered, and not built.** A ticket on the keeper's disk could be rolled back too, and so be claimed twice. One beside the keeper's own mark would outlast a restart of its process, but not its death.

That mark would have to record more than the ticket. A keeper also refuses a ticket once it has met its lender's next incarnation, and the lender then takes excuses at once.
A restarted keeper that had forgotten the meeting would return the ticket to an old image of the disk, and a write could be lost. So the keeper must write before it echoes that heartbeat, and must date the ticket by a clock that outlasts its process.
This is by reading. It would turn a wait that loses nothing into a new way to lose writes, on the heartbeats' path, and was not built.

**Test.** Scenario `known-issue-keeper-restart-makes-a-crash` is expected to fail.
