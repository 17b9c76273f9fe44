# A build reads every format, and talks only with its neighbours

## The problem

One window of two versions said both whom a build talks with and what it opens. Adding format 11 therefore refused the folders and backups of
950f4fe and d5ea168d, and any 1b15e70e cluster that had never finalized format 10. The tests of format 8 showed that at once.
The same window had already failed two seeds, in which [an upgrade left a node that neither build would start](bugs/upgrade-strands-a-node.md).

## The options

These were settled by argument. None is on the hot path.

| Question | Lost | Chosen |
|---|---|---|
| What does a build open? | Its own format and the last. An operator then needs every old binary in turn, and a backup stops being restorable after two releases. | Every format up to its own. The old rules must stay anyway, to replay old logs. |
| Whom does it talk with? | Every release, which keeps every branch on old messages for ever. | The adjacent ones, as before. |
| How does a cluster of format 9 reach 11? | By finalizing 10 and then 11. That doubles the steps that can be interrupted, and protects nothing, since no build of format 10 is left. | The directory and the labels go straight to 11. |
| How does a range? | One entry that runs several migrations. It changes what an entry means, and 1b15e70e refuses such an entry where this build would apply it. | One entry for each version, as before. |
| Does opening a folder of format 9 close it to d5ea168d? | Raising the label to 10. But 1b15e70e takes such a label for proof that finalizing has begun, so going back would finalize format 10 unasked. | The label stays. For the same reason a new folder is labelled 9 until its cluster says otherwise. |

So branches on format 10 for messages are gone, and those for anything stored stay. One of these is the record of a change of the id window.

## What it costs

Every node now looks for its next step four times a second from its start, as every finalized cluster already did. A restore can bring old ranges
at any time. The look is two atomic operations once all ranges have switched.

The simulator used to upgrade only to the made-up next format, so no seed ran the real switch. Two seeds in seven now do, and every `upgrade-`
scenario is told for both. Its old build is this source with a lower version, so only real binaries show that the two apply format 10 alike.
No seed begins at format 9, whose known wrong answers the checker would report. The scenario `formats-are-skipped` covers that path.

## What we got wrong

We first refused any node of a distant build that asked a seed, members too. A running member of d5ea168d asks its seeds when it misses a
neighbour, so one wrongly upgraded node might have stopped the others. Only a newcomer is now refused by that check.
