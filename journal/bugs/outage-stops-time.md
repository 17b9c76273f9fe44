# Holds and ids last longer by the time for which all of their range's machines were off

This is open where every machine of a range reboots, or its followers are paused while its leader dies. Scenario `known-issue-outage-stops-time` shows that, and is expected to fail. Other outages are mended.

**How it showed.** Every node was down for a minute. Afterwards a hold of 10 s was still live, and a name that was past its window of 8 s still got its first answer.

**Found by.** The promise check.

**Cause.** A range's clock counted only what a running replica had measured. And it [stopped for any entry that waited](hiccups-add-up-in-holds.md), as a busy range's last ones do through an outage.

**Fix.** Each of a range's records in the log says when its newest stamp came, by the machine's raw clock, and up to which entry all had taken effect by then. A start believes that time only if the
folder is at its mark, which a reboot, a move or another time namespace takes away; any other start voids it (`datadir/time.go`). A rebooted replica learns it from the answer to its recovery request, if another
machine has stayed up and has the same log. The next leader's first entry regains the time, and reads wait for that. Whatever the later entries began is postponed by as much, and so counts from the end of the outage.

**Test.** Scenario `outage-is-counted`, which catches the mutants `lost-time-not-regained`, `late-names-not-postponed`, `survivor-keeps-time-to-itself` and `clock-trusted-after-reboot`.
The scenarios that need time to be lost now cut the power, or suspend machines, where they had killed processes.

**Cost.** About ten bytes in each record of the log, and in a recovery response. One more entry for each range after an outage. An id is now forgotten during an outage that is longer than its window, as the documents always said that it may be.

**Why the rest cannot be mended.** After a reboot only a wall clock can say how long a machine was off. Take two clusters, one that was off for an hour and one that was off for a second and whose
wall clocks then jumped by an hour. Their nodes see the same. To expire the first's holds is to end the second's early and forget its ids, which sells stock twice. Late is the safe error.

**Mended later.** A stamp used to name all that the waiting entries might have begun, which the leader read from its log. So a repeat or a needless extension postponed its hold; a child regained nothing if a write had waited
with its split, or its replica had restarted; and nothing was regained if the entries were over 1 MiB, or had left memory. The state now [lists the holds that pending entries have timed](lost-refund.md), and postpones just
those, by just what each needs. Ids need no list: all that settled since the first waiting entry count from the end of the stall. Scenario `only-what-waited-is-postponed` catches the mutants `late-ids-not-postponed` and
`child-forgets-what-waited`; six of its seven stories failed before. So did `TestAStallIsRegainedThoughLargeEntriesWaited`.

A hold that took effect during a stall used to be postponed by all of it. If the stall goes on for a second more than the range's margin, the leader now makes an empty entry, which regains what is lost so far and settles that hold.
Any write could have made the same stamp, so no format has changed. It is the last story of `only-what-waited-is-postponed`, which failed before. Making that entry at once took a write's place on slow disks, and `hold-after-slow-disks` failed.
Making it after just a second did so as disks turned slow, and `TestReadsOfABusyKeyOnSlowDisksAreAnsweredAndShowNoHoldLate` failed. The hold is still postponed by the wait for that entry, which is 1.5 s on a range that was fast. That test is near its bound in any case: with or without this entry, one other seed in 25 shows a hold 2.1 s late.

**What else is left.** All of it makes holds late, and none early. Scenario `known-issue-outage-stops-time` has stories for all but the last.

- **An outage just after a reserve.** An entry that is not known to have taken effect before the outage is taken to have waited through it. The log says that it has only with the next record: within a second while a hold is live, and otherwise ten.
  We tried asking for that record at once, with an empty entry after each reserve. The story still failed, since the answer leaves first.
  No number of rounds can mend it. Some write to a disk is the last before the answer leaves. Let every node die just after that write, in one run before the answer has left, and in another after. The disks are the same.
  In the first run nobody has seen the hold, and its caller is answered only after the outage, so it must get its whole ttl then (`late-hold`, `outage-is-counted`). So it gets that in the second too.
  The same goes for a hold that took effect during a stall, if the leader dies before its stamp has said so.
- **A hold that takes effect while its split waits** is postponed by all that the child regains. The child's log begins at the split, so no later stamp of the parent reaches it.
  We tried refusing a split while any entry waits. That mended the story, but a busy range nearly always has such an entry, and splits were refused in `recover-crashes` and `split-commit-unheard`.
- **The only machine that has not rebooted is behind.** Time is not regained if no replica that knows of it has the next leader's log, [or all but its pending entries](paused-followers-lose-time.md).
  One that is further behind cannot say whether the time was lost before the later holds were granted, or after. The two runs leave the same logs, so those holds must count from the end, and the state no longer lists them.
  We tried reading the later entries from the disk, and regaining the time past them. That mended the story, but ended a hold early in `paused-followers-keep-time`.
- **Paused followers of a slow range.** Its stamps call an entry effective before a majority has heard that. We tried having them wait, as other stamps do. That mended the story, but each refund came a round later.
  With syncs of 0.9 s and no other fault, a hold was then shown 2.8 s past its ttl, where it had been 1.3, and some reads were refused.
- **Paused followers of a splitting range.** We tried the same for a split's stamp, and handed the followers' gap on to the child. That helped only if the range had been quiet before the split.
  And a hold that was granted just before a split stayed pending, so that it was late by all of any stall of that split.
- **Too many holds to list.** If over 1 MiB of holds' keys and names wait in one range, the state drops its list. That is some twenty thousand holds, but only about a thousand with keys of 1 KB.
  No time is regained until they have taken effect. They also lose [their refund](lost-refund.md), and so can be up to 10 s late on slow disks.
  `TestAnOlderHoldEndsOnTimeThoughTooManyToListHaveWaited` and `TestHoldsThatWereTooManyToListGetTheirRefund` are expected to fail.
  We tried lifting the bound, and both passed. But three full entries of reserves on a key of 1 KB then made a list of 17 MiB. It is written with each save, and goes in a snapshot's first message, which cannot pass 16 MiB.
  So a replica could not be rebuilt from that state.

**Since [ticks](../ticks.md)** no hold is postponed or listed any more. The stories above are now in scenario `faults-can-lengthen-holds`, which requires that no such hold ends early.
`known-issue-outage-stops-time` has two of them, and requires that the holds end on time.
