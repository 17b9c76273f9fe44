# A node with a full disk transfers its leaderships, and keeps a reserve

**Problem.** A node with a full disk kept leading, and refused the writes of 6 ranges in 20 although the other two nodes had room.
With every disk full, `DEL` was refused too, so nothing could free space.

| Option | |
|---|---|
| Count a full disk as a stalled one | With all disks full, no node would be fit to lead, and a follower cannot serve reads |
| A threshold alone | It cannot keep another program from taking the last byte |
| A ballast file alone | It is spent once, and says nothing of which writes to take |
| **Thresholds, a ballast, and refusal by the range's majority** | Chosen |

A leader hands over only to a node that has passed fewer thresholds, so leaderships cannot go round. A full follower stops taking
entries at half of its reserve if the range can do without it, and so keeps the rest for when the others are full too.

**What failed.** The simulator's disk only claims to be full, and all passed there. Real 512 MiB file systems, filled by Larch's own writes, found the rest:

1. Two nodes of three exited, unable to write their logs. One log took 273 MiB, since its budget was 2 GiB and released segments were kept
   for reuse. Now the log takes at most a quarter of the disk, what is not yet flushed counts as used, and a write to the log waits for room.
2. Deleting 30% of 321 MiB freed nothing on two nodes in 25 s. With random keys every table of level 0 overlaps the next, so the
   one compaction that could drop the deleted values had to rewrite the whole store, and did not fit. Now a store that is running short fixes *cuts*
   between its tables, which no later table spans. The same deletes then let writes in again after 1.6 to 4.4 s.
3. On 256 MiB disks, writes used up the reserve between two checks, half a second apart, and the flush that would have let the log go no longer fitted.
   The estimate of free space now follows the log between checks. One run at that size has passed since; a disk that small, written at full speed, remains the weakest case.
4. With every disk full, one node led all 95 ranges, found them hot, and split them into 240 in ten seconds. A full node no longer splits by load.

We also tried to stop flushes short of the last byte, to spare Pebble's manifest. That hung 18 seeds of 385, since the simulator cannot
run beside a flush that waits, and we took it out. A manifest that cannot be written still stops the node.

**Wrong guess.** That compacting the tables with deletions would be enough to give space back.

## Deletes of nothing

An audit then drained the reserve with 140,000 deletes of keys that did not exist. Each was let through because deletes free space, and each filed a receipt.
Below the floor, followers also dropped the entries by which those receipts would have been forgotten, so the cluster never recovered.

Whether a delete frees anything is known only when it is applied, and all replicas must judge alike. So the leader now marks an entry that it proposes while its range is full,
and applying refuses, without a receipt, any request in it that deletes no row and concerns no live hold. A repeat of an answered command still gets its answer.
Followers always take entries that only tell the time. The cuts between Pebble's tables, above, went with [the one tree](rows-in-files.md): a compaction now rewrites one range at most.
