# A drain did not end while every disk took over a second to sync

**How it showed.** With each sync taking 1.3 s on all four nodes, the cluster mostly served, but a drain had moved nothing after two minutes. At 0.9 s it ended.

**Found by.** Our own work, as what was left of [the transfers on slow disks](drain-on-slow-disks.md).

**Cause.** A disk whose sync took a second counted as stalled, and no replica or leadership goes to one. A transfer also gave up after a second.

**Fix.** Each heartbeat says how long the node's last sync took, if that was over half a second. A node takes the lesser of its own time and its neighbours' median for usual, and only a wait beyond that counts towards a stall.
A transfer between two such disks is allowed two of their syncs more. So a disk that is slow alone, or hangs among quick ones, is found as soon as before.

**Test.** `TestADrainEndsThoughEveryDiskIsSlow`, whose expected failure at 1.3 s is now an ordinary case, beside one at 2 s. `TestADiskHasStalledOnlyIfItIsSlowerThanItsNeighbours` holds the limits.
On real processes, with every sync delayed by 1.3 s, a drain ended in 42 s. Without the fix it gave up, for want of nodes that could take over.

**Cost.** A byte in each heartbeat, in wire format 9. A disk that hangs among slow ones is found one usual sync later, which is at most 4 s. At first it then [kept its ranges](hung-disk-among-slow-keeps-ranges.md). Each transfer on such disks leaves its range without a leader for some seconds.

**Tried and failed.** With a stall at 3 s, the drain still did not end. With 4 s for a transfer as well, it did. But that only moves the limit, and a leader whose disk has really hung would keep its ranges two seconds longer.

At first the fix also let such a cluster move leaderships for balance, at that cost, and `larch status` no longer named the disks. Now nothing moves for balance between two slow disks, and `disk-stalled` is reported as before.
