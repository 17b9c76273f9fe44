# A backup copies each range's files as they are, and the history that brings them to one time

**Problem.** An export restored to a new cluster lost a paid order's hold and applied a delivery twice. A backup must have holds, ids and refusals, and no
half of a cart, though a cart lies in several ranges and no two can be copied at one moment. The goal was 900 million rows in five minutes.

| Option | Verdict |
|---|---|
| Pin every range's files at one marker | One restore point a backup, and all disks hold garbage meanwhile. Argued only. |
| Copy ranges at any moments, and repair the carts | Unsound: one copy may show a sale whose delivery another missed. Argued only. |
| Stream snapshots, as between replicas | It needs no new storage code. But it decodes every row, and one changed row changes every chunk after it, so nothing could be reused. Not built. |
| **Copy the sorted runs byte for byte under their hashes, and archive the history** | Chosen. Restoring to any later time then costs nothing more. |

**Measured** with 30 million rows in 60 ranges (140 MiB), to a folder. Three nodes and the command shared four cores of a busy AMD EPYC.

| | Wall time | CPU of the command | CPU of the nodes |
|---|--:|--:|--:|
| A first backup, three runs | 1.1, 1.5, 1.7 s | 1.0 to 1.1 s | 0.7 to 1.0 s |
| The next, which sent nothing | 0.7 s | 0.2 s | |

About a second of that is the wait for a sweep. At this rate 900 million rows take under a minute, which we have not run. A day of the fleet's ids is
about fifty times larger, and all of it passes through one command, so that would be bound by one machine's network.

Following 40,000 commands a second took 4% of a core. In one run on the same four cores, the writes' p99 by second was 7 to 11 ms without it and 17 to 21 ms with it.
The second run also had 151 ranges against about 50, so that is no clean comparison. One cursor reads all the history, and we do not know the rate at which it falls behind.

**Smaller decisions.**

- A range's runs in memory are one object. Apart, 20,000 small ranges would make several requests each.
- Names say what each object covers, and nothing is ever rewritten. So there is no index to corrupt, and no lock between two backups.
- Each stretch of history names the time from which its writer had an unbroken one. Without that, a lost object would look like the end of the backup, and a restore would silently go to an earlier time.
- The replica to copy follows from the range's id. Replicas' files differ, so asking the leader would resend a range after each election.
- S3 goes through `minio-go`, with no default endpoint and no metadata service.

**What we got wrong.** The design asked only that an image be no older than the feed's start. That does not give every acknowledged write, since a range's logical time can be
ahead of the others' and a follower can lag. So the leader now answers a read first, and the image must have reached that index.

**Left open.** A backup trusts a file of the right name and size, so only `larch restore --dry-run` finds one that has rotted.

## 900 million rows, and the shop's p99

A base first ran as fast as it could, with three parts at once on each node. Each node now reads one part at a time, at 32 MiB a second.
Three nodes with 900 million rows each (7.0 GiB, 506 ranges) were so backed up in 79 s, to a folder in memory. These are single runs, and the p99 is of writes, for each four seconds:

| Build | Shape | Before, ms | During, ms |
|---|---|--:|--:|
| Paced, with a part in one message | Two cores a node, 50,000 commands a second | 19 to 21 | 26 to 154 |
| Parts hashed and sent in slices of 512 KiB, yielding to clients | Four cores a node, 125,000 a second, the first 28 s of a backup | 9 to 11 | 31, and then 11 to 13 |

We had expected the pace to be enough. But a part of 4 MiB takes a core for about 15 ms, however seldom it comes. The two runs also differ in their cores and their generator,
so they do not say what the slices gain by themselves. We did not trace the first four seconds.
