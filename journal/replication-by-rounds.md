# The fast paths replicate many ranges together, and a leader drops its RawNode

**Problem.** At 750,000 commands a second a node has about 190 writes in a round, in about 100 of the ranges that it leads. So an entry
has fewer than two writes, and Raft's cost goes by the entry. In a profile of the shop, Raft's steps and messages took 6.9 µs of a command's 38.7.
The [fast paths](without-raft.md) already left raft out, but they ran in each range's own step. An entry still paid for about five wake-ups of that
step, four messages, three log records and a dozen allocations. A write passed about ten goroutines.

Each range must stay its own Raft group. So the ranges share everything but their decisions.

## What was built

| | Before | Now |
|---|---|---|
| Who proposes and counts | Each range's step | One task for all the ranges that a node leads |
| Who appends on a follower | Each range's step | The goroutine that read the message |
| Messages | Four an entry | Four a round |
| Log records | One an entry, with about 26 bytes of the range's state | One a round, with about 8 bytes an entry |
| An entry in memory | A `pb.Entry` on every replica, until it was applied | 16 bytes without a pointer, and a ring of the log's newest bytes |
| The leader's RawNode | Told of each entry, 64 at a time | Dropped, and made again when it is needed |
| Who writes a frame | The link's goroutine | The worker that ends the round, unless the socket is full |

## The choices

**Where a range's steady state lives.** We first meant to copy it into one flat table, which one thread would own. Then there are two copies of a term,
a commit index and each match, and a hand-over whenever anything unusual happens. We kept one copy, in the replica. A round tries each range's lock,
prefetches about 25 cache lines of each in three passes, and leaves a range that is being stepped to that step. The flat table was not built.
It could save the prefetching, which took about 0.3 µs an entry on each replica.

**What an acknowledgement says.** It could name a round, and list the exceptions. The leader must then remember each round that it has sent to each peer,
expire those that are never answered, and tell one process's rounds from the next one's. Ours lists each range's term and index, at about 9 bytes an entry.
Every item is then exactly one of Raft's messages, so the safety argument did not change, and an item that a fast path cannot take is simply handed to raft.

**How raft catches up with a leader.**

| Option | |
|---|---|
| Propose a blank entry for each real one, as before | Raft clones every entry that it is given: three allocations, whatever the size of the report. |
| Just show raft the longer log | It reads its last index from storage, so this seemed free. But the offset of its unstable entries stays behind, and its next proposal would panic. |
| Keep the RawNode while a follower catches up, and go on in rounds for the others | It needs both mechanisms. Not built: such a range goes through raft, as it did before. |
| **Make a new RawNode, and take it through its election again** | Chosen. Its cost goes by the entries in flight. |

We had [rejected the last](without-raft.md), because a new leader appends an entry and blocks changes of members until that is applied. Both objections fall
if raft is shown the log without its newest entries, so that its own first entry stands for one that we already have. It then counts the real acknowledgements,
and must come to our commit index. The simulator now does that at every commit, which is a closer check than the old one.

Entries of 32 KiB or more go through raft, which knows how to pace them and costs nothing beside them.

**How the log writes.** Each figure is the CPU time of one write and its sync, in two trials of 300, on a VM whose disk was shared:

| µs | 600 bytes | 30,000 bytes |
|---|--:|--:|
| Buffered, into cached pages | 100, 119 | 120, 164 |
| Buffered, into pages that the kernel has dropped | 139, 122 | 266, 257 |
| `O_DIRECT` and `fdatasync` | 120, 83 | 155, 118 |
| `O_DIRECT` with `O_DSYNC` | 112, 79 | 139, 93 |

Direct writes gain a fifth at best. Old entries would then have to be read directly too, one disk read each, just when a new leader is in a hurry.
So the log stays buffered. It pads each write to the end of its page, so that the kernel need not first read a recycled page; we did not time that by itself.
The machine's mark and the recycling of segments did not show in a profile, and were left alone.

A leader could put off its own sync until a peer's round arrives. But three rounds that begin together already share two syncs (we counted 1.8), so we did not build that.
Nor did we strip the range's prefix from the keys in an entry. By our estimate it saves a fifth of the log's bytes, and every replica that executes would have to rebuild the keys.

## What it gained

The commit by itself, in turn with its parent: three two-core nodes, 500 ranges, 200,000 cached keys chosen uniformly, trials of 6 s. Other work shared the disk.

| | CPU a command, µs | Median write, ms | p99 of writes, ms |
|---|--:|--:|--:|
| 200,000/s, before | 23.2, 23.2, 22.6 | 20.7, 13.7, 12.9 | 80, 73, 47 |
| 200,000/s, after | 20.7, 19.3, 18.0 | 9.7, 12.0, 7.4 | 34, 39, 26 |
| 10,000/s, before | 348, 345, 334 | 1.46, 1.53, 1.61 | 8.0, 6.7, 7.4 |
| 10,000/s, after | 333, 323, 313 | 1.21, 1.29, 1.56 | **10.3, 17.7, 18.9** |

Each of the last three trials had one stall of about 50 ms, which is also the period of the timer wheel, so we suspected a lost wake-up. Two later trials
logged their slow syncs. One had no stall, and a p99 of 4.6 ms. The other's stall came with syncs of 20 and 35 ms. A test in the simulator now bounds every write's
latency while ranges pass on and off the fast paths, and finds no such wait. We did not learn why the parent's three trials were spared.

In three profiles at 250,000/s, an entry took 3.5 to 6.7 µs on its leader, with the encoding of its writes and the hand-over to the apply worker, and 0.5 to 2 µs on a follower.
We had aimed at 1 µs on each. We then replaced a map in the leader's round and prefetched each entry's Work, after which one profile of the shop showed 3.1 and 0.8 µs. The machine was too noisy to say how much that change gained.
Syncs and sockets now cost more than the entries do: about 130 µs a sync, and 20 µs to send a packet.

When a node was paused for 2 s at that rate, latency was back to normal about 3 s after it resumed.

## What failed

- **A first import was slower,** at 620,000 to 870,000 rows a second against 910,000 to 1,050,000. Appending to the log took twice as long, and the log dropped
  any buffer above 1 MiB. Keeping those cut that time to a quarter. A later build, with other changes too, loaded 1,040,000 and 1,220,000.
- **A panic in a round hung the simulator,** which describes every replica after a failure, and waited for locks that the round still held.
- **The simulator never found a range's lock taken,** since its tasks do not overlap. So what a round then does went untested, and the test for lost wake-ups
  passed with one put in. Half the seeds, and that test, now treat some ranges as taken (`ContendOneIn`).
- **Three new mutants survived every scenario,** and two old ones were no longer caught. The old scenarios had reached the fast paths by luck of timing.

**Wrong guess.** That telling raft of entries in bulk was cheap, and that only the number of reports mattered.
