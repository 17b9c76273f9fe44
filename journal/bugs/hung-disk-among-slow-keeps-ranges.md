# A disk that hung among slow ones kept its ranges

**How it showed.** Every disk of three took 1.3 s to sync, and then one hung. Its node still led its ranges 75 s later, and they took few writes or none. No answer was wrong.

**Found by.** An independent attack on [the drain on stalled disks](drain-on-stalled-disks.md). The build before that failed too.

**Cause.** There were three.

- A transfer from a stalled disk gave up after a second, before the transferee had synced its last entry. The next began at once, with a new last entry, and writes waited for each.
- If the hung disk's last sync had been quick, the others still compared themselves with that. So they counted as stalled too, and could be given nothing.
- An election was given time for slow syncs only if disks counted as stalled, which equally slow ones no longer do. That came with the fix above.

**Fix.** A leader that has tried to leave for three seconds, and synced nothing, allows for two of the transferee's syncs. A stalled neighbour counts as slow, whatever its last sync took.
An election that needs a disk whose syncs take a second is given time from the start.

**Test.** `TestADiskThatHangsAmongSlowOnesGivesUpItsRanges` fails without any one of the three. On real processes the hung node led nothing after 15 s, and all ranges had other leaders after 30 s, in two runs. Writes still often ran out of their 2.5 s, as they did before the disk hung.

**Cost.** Each of those ranges has no leader for some seconds. With syncs so slow the two that are left often split their votes, and each split takes several more. With syncs of 2 s, one range of seven still had no leader after 45 s.
