# Open: holds and ids last longer by the time for which all of their range's machines were off

**This is open** where every machine of a range reboots. Scenario `known-issue-outage-stops-time` shows that, and is expected to fail. Other outages are mended.

**How it showed.** Every node was down for a minute. Afterwards a hold of 10 s was still live, and a name that was past its window of 8 s still got its first answer.

**Found by.** The promise check.

**Cause.** A range's clock counted only what a running replica had measured. And it [stopped for any entry that waited](bug-hiccups-add-up-in-holds.md), as a busy range's last ones do through an outage.

**Fix.** Each of a range's records in the log says when its newest stamp came, by the machine's raw clock, and up to which entry all had taken effect by then. A start believes that time only if the
folder is at its mark, which a reboot, a move or another time namespace takes away; any other start voids it (`datadir/time.go`). A rebooted replica learns it from the answer to its recovery request, if another
machine has stayed up and has the same log. The next leader's first entry regains the time, and reads wait for that. Whatever the later entries began is postponed by as much, and so counts from the end of the outage.

**Test.** Scenario `outage-is-counted`, which catches the mutants `lost-time-not-regained`, `late-names-not-postponed`, `survivor-keeps-time-to-itself` and `clock-trusted-after-reboot`.
The scenarios that need time to be lost now cut the power, or suspend machines, where they had killed processes.

**Cost.** About ten bytes in each record of the log, and in a recovery response. One more entry for each range after an outage. An id is now forgotten during an outage that is longer than its window, as the documents always said that it may be.

**Why the rest cannot be mended.** After a reboot only a wall clock can say how long a machine was off. Take two clusters, one that was off for an hour and one that was off for a second and whose
wall clocks then jumped by an hour. Their nodes see the same. To expire the first's holds is to end the second's early and forget its ids, which sells stock twice. Late is the safe error.

**What else is left.** All of it makes holds late, and none early.

- An entry that is not known to have taken effect before the outage is taken to have waited through it. The log says that it has only with the next record: within a second while a hold is live, and otherwise ten.
  To know at once would take a second sync before each answer.
- A hold is postponed by any write that names it and waits, even a repeat or an extension that changes nothing (the third story). Their ttl cannot tell those apart: a repeat has the same as a first copy.
  The state could, since a hold whose deadline less its ttl lies before the waiting entries was not made by them. But it must also know that none of them was an extension, and a stamp's names do not say so.
  That changes what a log means, and has not been built.
- A child regains the wait of its split only if no write waited with it, and its replica did not restart meanwhile: what it would have to name is in its parent's log. Its holds are otherwise late by that wait, as
  the scenario's second story shows. An independent tester found this. Handing those names over has not been built: each later leader of the child would need them until the time was regained,
  and one that lacked a name would end that hold early.
- Time is not regained if over 1 MiB of entries waited, or they have left memory, or if the only machine that stayed up has another log than the next leader.
