# A snapshot keeps a window in flight, and waits out a silence for as long as it has taken

## The problem

A store of 40 million rows is now one range, of 300 MB to several GB on disk. A transfer sent 128 KiB in each round trip, which is under 2 MB a second at 70 ms. Four seconds of silence
made it begin again. Its sender kept at most 2 GiB of log, which a node at its peak writes in less time than such a snapshot takes, so the follower would need another.
A follower had only 10 s more than its leader for a checksum.

## The transfer

| Option | Why not, or why |
|---|---|
| Larger chunks | A voter's already grew to 2 MiB. Each is tens of milliseconds of one processor, and the link still idles while the receiver works. |
| Send the files as they are, as a backup does | It is the cheapest by far, and a second snapshot could leave out the files that the first had. But a node of format 10 needs the stream of pairs, so there would be two mechanisms. Files also carry garbage and other ranges' keys onto disks that may be short of room. Not built then, but [later](snapshots-by-files.md). |
| **A window of the same chunks** | A receiver of format 10 answers each chunk with the number of the next, so it takes a window as it is. No message changed. |

The window doubles in each round trip until chunks take 50 ms longer than the link's best, and then shrinks. A fixed window of 16 MiB would put more than a second of queue
before the old entries and the directory's news on a link of 100 Mbit/s.

One idle range of 40 million rows, which counts as 2.1 GiB and packs into 246 MiB, was drained from one node to another of `larch dev --regions a,b --round-trip 70ms`. Both shared two cores of a busy machine.
It took 7.4 s, once. At a chunk a round trip it would have taken 138 s, which we calculated and did not measure. On the same cluster `verify` took 7.6 s, a split in the middle 9 ms, and a backup 4.1 s.
The merge of the halves, 8 s after their split, took 68 ms.

## Resuming

The first design released a silent transfer's reservation, and made it again when the sender returned. But a state is captured only after its reservation, and we could not show
that an older one is safe after all that may happen to the replica in between. So the reservation is kept, and gives way [soon after any other offer is refused](bugs/refused-offer-drops-snapshots.md).

It is kept for as long as the transfer had been getting on, from 4 s to 2 minutes. So a small range behaves as before, and waiting at most doubles the loss.
We first counted from the offer to the last message, and a sender that only said "still preparing" earned patience by that. A test of the old limit found it.

A transfer does not outlast a restart of either end. Each replica's state is at its own index, so another sender could not go on with it either.

## The log

While a node sends a snapshot, and until its followers have caught up, its log may take four times its budget if the disk has the room. For such a follower it keeps only what follows the snapshot.
It keeps that through a broken link too, or the transfer would resume for nothing. A move that has lasted a minute ranks as a repair, so that other chores cannot stretch it beyond that bound.

## Checksums, backups and restores

A checksum is a chore of many steps, and a follower tells its leader every 2 s that it is still at work. A timeout that grows with the range would have had to guess the follower's load.

A backup asks each node for eight parts at once, and tries a failed part again for as long as its image has taken, up to 30 s. A restore holds at most 1 GiB of images, or one.
It still sends each range one parcel of 512 KiB at a time, so it should run near its cluster.
