# Busy followers install their leader's saves

> Followers [now execute every entry](bugs/damaged-leader-row-spreads.md), and only compare the saves.

**Problem.** Each of three replicas looked up the row and the id, ran the rules, filled memtables, recorded history, sorted and packed.
In the shop at 80,000 commands a second, on nodes of two cores, followers' applying took 2.71 of a node's 12.0 CPU-seconds, and leaders' 1.61.

| Option | Followers still do | |
|---|---|---|
| The leader sends what its look-ups found ([patch](patches/followers-use-hints.patch), against 950f4fe) | Rules, memtables, history, sorting, packing, merges | In an earlier study it saved about 3 µs of 50 a command. We did not time it again. |
| The leader executes before it proposes, and logs the results | Memtables, sorting, packing, merges | Not built. It needs roll-back, and joins committing to applying. |
| **The leader sends its saves** | Merges | Chosen. Followers' applying fell from 2.71 to 0.44 CPU-seconds in the same trial, one run each. |

Most of what is left is the store's own cost of a save: small merges, and Pebble's batch. The price is that a write's effects cross the network as well as its entry.

## Where the waiting lives

The apply worker holds the entries, and the replica knows nothing of it. So Raft, trimming and snapshots go by the applied index as before. Every task passes through the
same queue, and first has the held entries executed.

**The follower asks.** We first meant the leader to decide. But only a follower knows that it is too far behind, that its link is too narrow, or that its build cannot read the saves.
It renews a short lease while they come in time, and backs off when one is late. A node whose followers have under 2,000 writes a second never asks, and so checks everything that its leaders do.

## What a follower owes

A leader that ships saves every one to two seconds. Node 1 of three was stopped under 60,000 commands a second; the cells are the worst second's p99 and p99.9 of writes, in ms.

| | Installing | Executing |
|---|---|---|
| Killed | 142, 313 | 1,245, 1,679 |
| Told to stop | 106, 236 | 426, 668 |

These are single runs on a busy machine, 15 s after a start, and we do not believe that installing makes a failover so much quicker. They show only that the debt did not dominate.
At 750,000 a second each survivor would owe about 25,000 writes, or 60 to 100 ms on four cores. That is an estimate.

## A leader that has diverged

Any design in which followers skip the look-ups lets a leader's damaged row become everybody's. Checksums would then agree.

| Defence | |
|---|---|
| Followers look up each changed row before installing | It would repair every case. We planned on it, at a guessed 0.4 µs a command. But followers keep no pages in memory, so it is a system call a row: about 1.8 µs. Not built. |
| **They execute one save in 32, and compare bytes** | Chosen. It finds a systematic fault within seconds, and the leader is outvoted. Two followers catch a single damaged row only one time in sixteen. |
| **A sum of rows' fingerprints in the Meta, audited by each checksum** | Chosen too. It finds every such row, however it has changed since. It cannot repair it, nor name the key. |

Two gaps remain. The sum has no baseline from a split until the halves are measured, or from an upgrade or a restore until the first checksum.
And ids have no such sum, since they are forgotten without a write. A damaged id that a write then replaces shows only if that save is executed.

**What we got wrong.** The directory's entries of disk format 8 reached the sum, so replicas that had saved different parts of their logs differed after an upgrade. An end-to-end test found it.
A save was first late after three periods, which forgot that a follower's entries gather for 200 ms. And our first scenarios wrote at fixed times, and broke whenever the schedule moved.
