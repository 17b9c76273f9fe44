# A long replay races a snapshot, and a turn carries a millisecond of chunks

## The problem

A node that has been away must be current within 60 s. At full size and 18,000 carts a second, [it took 79 s after 180 s away](faults-at-full-size.md#catching-up), by replaying.
Snapshots took 80 s, so we had concluded that no choice between the two could help. That was wrong: the snapshots were slow only because they waited.

## The limit

These are from profiles of the returning node, at a quarter of the size (see [the method](#method)).

| | Cost | At full size |
|---|---|---|
| Replaying | About 150 ns of CPU for a byte of the log, with its compactions. Half is executing, and a third is look-ups. | 180 s are 1.4 GiB, or 56 s of four cores before any new write. 15 minutes are 280 s. |
| Copying files | 0.65 ns a byte in the receiver's workers, and 0.2 to 0.4 in the sender's, without the network's | 13 GB are 2 s of four cores, 11 s of a link of 10 Gbit/s, and 37 s of a disk that syncs 350 MB a second |

So no faster replay could keep the promise after 15 minutes, and a copy can, wherever the link and the disk carry a node's state in a minute.

## Where the time went

| What we saw | Cause | Cure |
|---|---|---|
| A follower that the log reached was never sent a snapshot. | No rule chose. | Shortcuts, below |
| Beside a replay, snapshots arrived at 65 MB a second, on 5% of the core. | Each chunk of 128 KiB began by yielding, and then waited out the replay's turn of 2 ms. The chunk's own work is 0.08 ms. | A turn carries a millisecond of chunks. |
| A busy node copied at most 128 MiB a second, for its first 15 s or for a whole rebuild. | The floor of bytes | It is four times as high for a catch-up or a repair. |
| All snapshots were captured at once, and so arrived together, as old as the whole copy had taken. | 32 went at a time. | Two large ones go at a time from each sender. |
| The node led six ranges after 10 s, and its snapshots slowed to half. | Without a backlog it seemed current, and callers left it its floor. That was charged by the clock, waits for the disk included. | It takes no leadership while a voter's snapshot arrives. A file's chunk is charged 1 ns a byte. |

## The options

| Option | Verdict |
|---|---|
| A faster replay | Not built. It would have to be five times as fast. |
| The leader sends a snapshot in place of the log, when the log is long beside the state | Not built. It must guess the link's speed, and on a narrow one the range has two copies for longer. It does nothing for a follower that is merely slow. |
| Send only the runs that are newer than the replica's state | Not built. Each replica merges its own files, so runs would have to record their indexes, and any merge across the replica's index spoils that. It remains the only cure for a state that takes over a minute to copy. |
| **The follower takes the log, replays it, and asks for snapshots meanwhile** | **Chosen.** The two use different resources, and whichever is quicker wins, so nothing has to know the link. |

A follower asks if its backlog needs 10 s more at its pace so far, and its state is at most 64 times as large. That is half of the measured ratio of costs. It asks first for the ranges that skip most for their size, four large ones at a time.
The quiet ranges meanwhile finish by replaying. We tried no other time or count.

**A shortcut does not [restart the replica](snapshot-is-a-restart.md).** A restart drains the apply queue and flushes, which stopped a simulated range for 947 ms when it needed that follower.
But the log has every entry that a shortcut covers, so the new state is only what applying them would have made. It goes through the apply queue as one Work, and nothing else is dispatched until that is back.
It skips no change of the descriptor. We first judged that by the last entry that may be one, but after a restart any may. Equal epochs prove it.

## Method

Three nodes had one core and 1 GiB each, with 225 million rows and 4,500 carts a second: a quarter of the full size. The log's budget and the chores' bytes were a quarter too. **The disk and the link were not scaled,**
and other work shared the 32-core EPYC VM and its disk. All runs used one cluster, whose state grew from 2.4 to over 5 GB a node. Each figure is one run, and no answer was wrong.

```sh
shop="bin/larch bench --local --cores 1 --memory 1GiB --dir shop --ledger shop.ledger --profile larchmont --keys 225000000
  --node-flag=--tune=log-bytes=536870912 --node-flag=--tune=chore-bytes-per-sec=67108864"
$shop --load-only
$shop --reuse --rate 4500 --warmup 8s --duration 280s --fault-for 180s --fault kill
```

| Build | Event | Ready after, s | The usual second's p99 while the node was away, and afterwards, ms |
|---|---|--:|--:|
| Before | 180 s away | 87 | 32; 34 |
| Shortcuts, and four times the bytes | The same | Over 62 | 32; 28 |
| With long turns too | The same | 28 | 28; 28 |
| The same | 30 s away, with `--tune follower-patience=5s`, so all by snapshots | 26 | 22; 20 |
| With all the cures | A rebuild of 3.7 GB | 42 | 32 meanwhile; 24 |
| The same | 15 minutes away, with 4 GB | 29 | 35; 36 |

Other work then crowded the disk. Commands took up to 6 s in both builds, even while the node was away.

| Build | Event | Ready after, s | The same p99s | Given up afterwards |
|---|---|--:|--:|--:|
| Before | 30 s away, all by snapshots | Over 100 | 43; 49 | 94 |
| With all the cures | The same | 30 | 34; 53 | 0 |
| Before | A rebuild | Over 170 | 48 meanwhile | 59 |
| With all the cures | 180 s away | **Over 62** | 41; 82 | **6,078** |

In the last run all three nodes waited for the disk for a third of the time, and 11 shortcuts had arrived after 66 s. We cannot say how much of that wait the shortcuts caused.

## At full size

Three four-core nodes had 18,000 carts a second on a quiet 32-core EPYC VM. They shared one disk, which synced 303 MB a second. The commands are [those of the earlier trials](faults-at-full-size.md#method), and each figure is one run.

**The sitting was spoiled.** We gave the load too little time, and it was cancelled before its end. A first trial was then killed. The ledger counted 2 to 3% of the later answers as wrong, as it must if rows are missing.
[A cancelled load alone does that](bugs/cancelled-load-looks-like-wrong-answers.md), but the sitting says nothing of correctness. It also has no trial of the earlier build, whose figures are from other sittings.

| Event | Before, s | Now, s | The usual second's p99 while the node was away, and afterwards, ms |
|---|--:|--:|--:|
| 45 s away, all by snapshots, with 12 GiB | 80 | 37.5 | 12.5; 18.8 |
| A rebuild of 13 GiB | 117 | 57.6 | 17.8 meanwhile, where the earlier sitting had 12 |
| 180 s away | 79 | **Over 65** | 13.4; 18.0, where the earlier sitting had 12 |

Nothing was given up. The first row is at the disk's limit. **We did not trace the last.** Our guess is that the race is no race on one slow disk: the replay's saves and compactions take turns from the copy that will replace them.
That led to the next section.

## The replay begins at the other end

We crowded the disk of the quarter-size cluster with `dd bs=8M oflag=direct`, in a loop from the node's return. It wrote 1.6 to 2 GB a second. The returning node then wrote only 20 to 120 MB a second, and used 60% of its core.
That fits its [disk turns](stalls.md): slow syncs shrink a piece to 256 KiB, and the copy and the replay's compactions share those pieces.
All 24 ranges replayed at once, and 22 then took a shortcut, which threw that work away.

| Option | Verdict |
|---|---|
| Do not replay a range while its shortcut is on its way | Not built. That is four ranges of 24. The others would take over the processors, and write as much. |
| Replay nothing while the copy is the quicker | Not built. It needs the speed of each without the other, and a wrong guess costs much on a narrow link. |
| Shortcuts take from the front of the line, and the replay from the back | Built, and [left out](patches/replay-from-the-back.patch): it showed no gain below. It deserves a trial at full size on a quiet disk. |

That patch goes on top of [the next section's](patches/shared-apply-queues.patch). Its replay has one range more than the node has cores, and at least 8 MiB for each core. The rest wait only while a snapshot is arriving, and not if a backlog pins the log.

| Build | Away, s | State, GB | Ready after, s | Shortcuts | Written by then, GB | Given up afterwards |
|---|--:|--:|--:|--:|--:|--:|
| Before | 180 | 2.3 | 49 | 22 | 4.4 | 16,494 |
| After | 180 | 2.8 | **75.5** | 12 | 3.3 | **42,446** |
| After | 130 | 2.6 | 39 | 11 | 3.2 | 3,096 |
| Before | 130 | 2.7 | Over 65 | 8 so far | Over 3.5 | 0 |

**These four runs do not show that it is quicker.** Other work crowded the disk too, and unevenly: the node wrote 88, 45, 83 and 54 MB a second on average, which orders the times by itself.
They suggest that it writes less: 1.2 times the state, where it wrote 1.9 times. The last two are one run with `--fill none`, in which only the returning node changed its build. No answer was wrong.
The first run gave its commands up 4 to 9 s after the return. The new build gave most of them up just after the node was ready, when it is handed leaderships on the crowded disk. We did not trace either.

## Many small ranges

On twelve VMs with 1,000 replicas each, a node that had lost over half of its processors stayed 270 MB behind for minutes, and took no shortcut. That is half of the apply queues' memory, from which a busy follower drops entries.
No range had filled its own queue of 1 MiB, so none counted as having a backlog, and the rest waited at the leaders. By arithmetic, one round of those queues took over a minute, and a range that needed the node waited as long.

In a design that [we undid](bugs/many-small-backlogs-take-no-shortcut.md), the followers of a node that is far behind share an eighth of that memory. In the simulator, the slowest write beside such a follower fell from 52 s to under 0.1 s.
The cost is that the node holds nothing back until a backlog pins its log, as with few ranges, and reports `apply-behind` only then.

We then had three one-core nodes serve 1,500 carts a second from 600 ranges (`--keys 5000000 --ranges 600 --fill none`), and one was away for 60 s. Each figure is one run, and the second was on a larger state.

| Build | Ready after, s | Snapshots |
|---|--:|--:|
| Before | 11.5 | 6 |
| With shared queues | 17.2 | 282, and more whenever the node was overloaded |
| And a shortcut counts as at least 256 KiB of replay | 9.2 | 22 |

So we were wrong to price a small shortcut by its bytes alone. The 256 KiB are an estimate, and we tried no other size. A long absence and a starved follower with many ranges were run only in the simulator.

## What stands in the way

With snapshots alone, the time is now the state's size over the speed of the link and the disk, whatever the absence. These trials kept five minutes of history, and under an hour's names.
By arithmetic, a node at this rate with an hour's history and a day's names has about 60 GB, and needs 1 GB a second for a minute. A link of 1 Gbit/s carries 7 GB in that time, so there a long absence still breaks the promise.
