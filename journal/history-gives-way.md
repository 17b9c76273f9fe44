# Each entry says how much history to keep, and any member that lacks room shortens that

## The problem

The history is replicated state, so all replicas must trim alike. But disks fill one at a time, and the history must never be why a write is
refused or a replica cannot be had. An hour of one busy plain value could be larger than any disk.

## The options

| Option | Verdict |
|---|---|
| Each replica trims for itself | Checksums would have to leave the history out, and a failover could take events away. |
| An admin command that trims | Another kind of entry, which a full follower would decline. |
| Halve the window until there is room | Space comes back seconds after a trim, so it would overshoot to nothing. |
| **The window is in each entry's header** (chosen) | It takes 2 bytes, and an entry that only tells the time can carry it. Turning the history off is a window of zero. |

Only the last was built. A node works out from its runs' sizes and times how far back fits in a quarter of its spare disk. That has no state, so it
cannot overshoot. Heartbeats carry the result, and a leader takes its members' least. A run that is wholly trimmed is deleted without a merge.

A minority can shorten the window only to 10 s. Otherwise one full disk would stop every feed and backup, since a reader of all keys meets
every node. In the simulator, 64 MiB of overwrites on disks of 32 MiB fill none, and a reader that keeps up is never trimmed.

## What we got wrong

Six tests of small disks and slow compactions changed their outcome when the history was first turned on. None of them was changed.

- **We counted the history in a snapshot's size.** A follower then had no room for a range that fitted, was removed, and as no member had no say in
  the window. Whether a replica can be had is now judged without the history. If only that does not fit, the receiver says so, and the range gives it up for 15 s.
- **The history doubled what plain values put in the journal**, and so brought on the stall at which writes are refused. It now has some room
  beyond that limit, and gives way on reaching it.
- **An idle range trimmed only when a quarter of its window was overdue.** On a short disk the window grows with the age of the burst that
  does not fit, so that moment never came, and 24 MB stayed for good. With short room it is now a second.
- We expected the simulator's reader to run throughout. But a followed range makes an entry every second, so in 4 of over 200 seeds
  there was no instant at which every replica had applied everything. The reader now rests with the other traffic, and catches up afterwards.

## The history broke the bound on memory

An independent review flooded nodes of 256 MiB with values of 1 MiB. They may take 281, and had peaked at 227 to 249. Each row adds to the one before.

| Change | Peak, MiB |
|---|--:|
| The history, as first built | 308, 326 |
| Only 2 MiB of room beyond the stall, and waiting entries count towards it. We guessed that this was the cause. | 323 |
| No merging of large changes, and Pebble's batch is made at its full size | 288 |
| A large run in memory takes over its writer's buffer | 283, 288 |
| Only three large saves at once. This was taken out again. | 281, 307 |
| **The history gives way while large values come at over an eighth of the memory a second** | 248, 237 |

Such a flood then cost a reader its cursor. Later builds stayed within their memory without that rule, and [it was deleted](bugs/history-gives-way.md), as was the rule for stalled compactions.
