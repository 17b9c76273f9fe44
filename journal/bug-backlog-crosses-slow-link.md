# Open: what a standstill held up looks new after a second on a link of under 2 Mbit/s

**How it shows.** As in [the faster case](bug-backlog-outlasts-doubt.md): a repeat waits on its caller's machine while a node stands still for an id window, and then counts twice. At 1.5 Mbit/s, 20 of 20 did.

**Found by.** Its developer, while mending that. An independent attack showed it on real processes.

**Why it is open.** The node cannot tell such a backlog from a client that is sending new commands at the same rate. To doubt every trickle for 8 MiB would refuse a modest client's writes for many minutes after each long pause.
Closing such a connection is no better, since libraries then send what was waiting on a new one. A lower threshold is the one fix that is left, and has not been tried.

**Test.** The last part of `TestWhatAStandstillHeldUpKeepsItsAgeWhileItCrossesANarrowLink` is expected to fail.
