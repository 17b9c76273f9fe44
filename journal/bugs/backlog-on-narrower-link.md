# What a standstill held up looked new after a second on a link of under 2 Mbit/s

**How it showed.** As in [the faster case](backlog-outlasts-doubt.md): a repeat waited on its caller's machine while a node stood still for an id window, and then counted twice. At 1.5 Mbit/s, 20 of 20 did.
So they could at 8 Mbit/s, if the connection had been made during the standstill.

**Found by.** Mending that. An independent attack showed it on real processes.

**Cause.** Only its rate told a backlog from new commands. And a connection that had awaited accept was never looked at for one.

**Fix.** The kernel counts segments too, and TCP packs what has had to wait. After a standstill of [most of an id window](brief-pause-refuses-batches.md), the doubt goes on while some pulse in each second brings 1 KiB, in segments that average 200 bytes or more.
That is far less than a full segment, since Linux packs only 17 small writes into one if the sender writes to other sockets in between. A connection that awaited accept is treated alike (`pauseguard/input.go`).

**Test.** `TestWhatAStandstillHeldUpKeepsItsAgeWhileItCrossesANarrowLink` and `TestABacklogKeepsItsAgeThoughItsConnectionAwaitedAccept`, which failed before, and `TestASteadyClientIsNotTakenForABacklogForLong`.
On real processes, at 100, 500, 1,500 and 8,000 kbit/s, 20 of 20 repeats counted twice before and none after. That includes a backlog whose packets were dropped during the standstill, and one that was written a command at a time.

**Cost.** After a standstill of about an id window, a connection that lived through it, and brings such a batch or value in every second, has its writes refused for up to two minutes. A second's pause or a new connection ends that.

**What is left.** [A backlog that takes longer still](backlog-crosses-slow-link.md).
