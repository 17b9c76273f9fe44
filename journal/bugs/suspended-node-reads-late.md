# Commands that lay in a suspended node's sockets were timestamped after its clock had caught up

**How it showed.** A node's machine was suspended, clock and all, for two id windows. On waking it heard the others' time, and then read its sockets: 1,365 of 2,400 deliveries counted twice.

**Cause.** A wait was measured by the machine's clock, and taken from a cluster time that had leapt since.

**Fix.** Input is now [timestamped in cluster time](two-pauses-count-twice.md), by a reading from before it came. A suspended machine does not receive, though, and TCP sends again up
to two minutes after it wakes. So after cluster time has moved by over a second between two looks, the first bytes on each open connection keep the earlier reading.

**Test.** `TestInputKeepsItsAgeHoweverTheProcessRuns` and `TestWhatComesFirstAfterAStandstillMayHaveBeenSentDuringIt`. The reproduction passed before
[the node's clock was changed](slewed-clock-ends-hold.md) to one that it does not stop.

**Cost.** After a leap of a whole window, the first writes on each open connection get `TRYAGAIN`, if they come within two minutes.

**Tried and failed.** A mend that took each leap for a pause closed the connections of nodes that had never stood still, on which libraries repeat commands.

**Found by.** An independent review.
