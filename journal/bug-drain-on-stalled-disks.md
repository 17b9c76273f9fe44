# Open: a drain does not end while every disk takes over a second to sync

**How it showed.** With each sync taking 1.3 s on all four nodes, the cluster mostly served, but a drain had moved nothing after two minutes. At 0.9 s it ended.

**Found by.** Its developer, as what is left of [the transfers on slow disks](bug-drain-on-slow-disks.md).

**Cause.** A disk whose sync takes a second counts as stalled, and no replica or leadership goes to one. A transfer also gives up after a second. `larch status` names the stalled disks, and `larch node drain` says that too few nodes can take over.

**Tried and failed.** With a stall at 3 s, the drain still did not end. With 4 s for a transfer as well, it did. But that only moves the limit, and a leader whose disk has really hung would keep its ranges
two seconds longer. Not tried: a limit that follows the neighbours' syncs. No answer is wrong, and the drain stays recorded.

**Test.** The second part of `TestADrainEndsThoughEveryDiskIsSlow` is expected to fail.
