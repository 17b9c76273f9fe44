# The Redis port refuses plain counters, and no longer guesses at libraries

**Problem.** A Redis library that gets no reply sends its command again, and [no node can tell](bugs/library-resends-after-lost-reply.md) that copy from a new one.
The port tried all the same. It hashed each pipeline's first write, waited for a silence before beginning it, and hurried to beat the shortest known timeout.
Each wrong guess got another rule. An independent review found that the package had grown by 44% in one release, that sound pipelines were refused, and that
45 of 26,888 `INCR`s still counted twice when their node was killed.

| Option | Why not, or why |
|---|---|
| More rules | The two histories are the same to every node, so no rule ends the doubles. |
| Refuse every plain write unless it is allowed | A resent `SET` is harmful only beside another writer, and Redis has the same limit. Most tools would not work at the defaults. |
| Allow everything, as Redis does | A count would be wrong at the defaults, which is what Larch exists to prevent. |
| **Refuse the four counters unless the node has `--plain-counters`** | Chosen. The error names `STOCK.ADD`, which has an id. The flag exists because some counts may be approximate, and some programs cannot be changed. |

## What is left

**One deadline.** A command is due 2.5 s after it reached the machine, or after its connection last made progress. Input behind a full socket is no longer dated from
what filled it. So a very long pipeline to a range without a majority is refused one socketful at a time, and a load that meets a short outage loses only one socketful.

**A client that sends without reading.** It and the node must not wait for each other.

| Option | Why not, or why |
|---|---|
| Keep every reply, as Redis does | Memory has no bound. |
| Keep 32 MiB of replies, and then refuse | This was the old way. 300,000 `GET`s of 1 KB are 6 MB of commands and 300 MB of replies, and most would be refused for want of 6 MB. |
| Raise those 32 MiB | Replies are gathered in one buffer, and to copy a larger one holds up a worker that Raft shares. |
| **Then keep the input, and refuse only when that is full too** | Chosen. The refusals take the oldest commands, so the pipeline's end is always served. That also removed a special case for the `ECHO` with which `redis-cli --pipe` ends. |

Refusals are kept as runs of equal replies, so the node can read on for ever. It used to stop after 30 s, lest a client keep memory for ever. But a client could always do so by
reading slowly. What matters is whether somebody waits for that memory, and such a client is now disconnected whatever it sends.

**A planned stop** closes a connection at the first moment when it owes nothing. It used to await a silence, and even withheld replies to cause one. A sender that pauses between two
commands can now have its pipeline cut, and its library resends it. That harms no command that is allowed by default, other than as any resent `SET` does.

## Measured

Three nodes and a Python client shared four cores of a busy machine. One connection awaited pipelines of 100 `SET`s for 4 s. The builds took turns, three times.

| `SET`s a second | d5ea168d | 1b15e70e | Now |
|---|--:|--:|--:|
| Of 16 bytes | 98,124; 118,349; 92,993 | 19,289; 18,293; 18,739 | 77,488; 59,236; 72,629 |
| Of 1,000 bytes | 52,938; 38,657; 30,592 | 1,796; 1,780; 1,777 | 42,637; 37,414; 49,730 |

Small values were then still a quarter slower than in d5ea168d. That was not the port's doing: pipelines of `STOCK.SET`, which never waited, ran at 62,727, 48,063 and 51,826 a second
in the three builds (medians of eight turns). [Most of it was the log's first segment](#where-the-last-quarter-went).

Once each, on nodes of 1 GiB, with nothing refused but the last row:

| Load | Took |
|---|--:|
| `redis-cli --pipe`, a million `SET`s; a million `INCRBY`s with the flag | 4.4 s; 4.0 s |
| The same, sent whole and ended with a half close | 3.6 s; 3.8 s |
| One pipeline of redis-py 7.4, a million `STOCK.ADD`s; a million `INCRBY`s with the flag | 11.6 s; 7.1 s |
| One pipeline of redis-py, 300,000 `GET`s of 1 KB | 2.5 s |
| 600 `SET`s of 1 KB, which used to outlast Valkey GLIDE's 250 ms (one node) | 8 to 10 ms |
| `redis-cli --pipe`, a million `INCRBY`s without the flag, all refused | 5.0 s |

**Wrong guesses.** The first draft took a full socket and a full spool for a jam. But a pipeline that is merely at its limit of commands under way looks the same, and would have been refused
while it was being served. A jam now needs the oldest command to be waiting for the reader. We also expected [a flood of refusals](bugs/refusals-flood-a-piped-load.md) to stall
`redis-cli --pipe` again once their pacing was gone. The last row shows that it did not.

## Where the last quarter went

A pipeline of 100 `SET`s is one entry and one sync on each node, in both builds, and its round trip is about 1 ms. The nodes' metrics showed that executing took the same time,
and that a sync took 0.66 ms instead of 0.36. Second by second, the rate rose from 59,000 to 80,000 just as the log left its first segment.

**Cause.** A segment is filled with zeros ahead of time, since a sync that lengthens a file must write metadata too. Since `690c3d6a`, a new log gets a batch before the recycler
starts, so its first segment was a growing file. Only the first 16 MiB of a new or rebuilt node were slow. But every short benchmark runs on a new cluster, and values of 1 KB
pass that point in under half a second. `Log.Start` now makes a new log's first segment before it writes. An old log's start is unchanged, since after a full disk it needs all its room.

**That change by itself.** Three nodes and the client shared four cores of a busy machine. The clusters were up together and took turns each half second, with the client at the leader.
The figures are `SET`s of 16 bytes a second, over the first five seconds of three new clusters of each build.

| | d5ea168d | Before | After |
|---|--:|--:|--:|
| First series | 79,030; 91,122; 51,489 | 57,892; 65,684; 57,574 | 76,029; 86,546; 75,943 |
| Second series | 87,831; 80,458; 91,437 | | 86,621; 78,661; 86,798 |
| The next five seconds of those clusters | 82,895; 99,836; 95,278 | | 76,162; 92,482; 87,365 |

So it gains 31 to 32% on a new cluster, and nothing later. We did not trace the 51,489. In d5ea168d the recycler raced the first write for that segment, and may have lost.

**A gap of up to 8% remains.** On an idle VM with 32 AMD EPYC cores, d5ea168d and the build without this change took turns four times. These are medians, with the ranges in brackets, in thousands a second.

| Cores for all | Log | d5ea168d | Before the change |
|--:|---|--:|--:|
| 4 | In its first segment | 82 (75 to 86) | 66 (63 to 72) |
| 4 | Past it | 92 (87 to 100) | 85 (83 to 95) |
| 16 | In its first segment | 77 (74 to 83) | 65 (58 to 69) |
| 16 | Past it | 76 (75 to 81) | 73 (72 to 81) |

Past the first segment, the median round trip is within 5% of d5ea168d's, and the 90th percentile is 7 to 15% longer. The likely cause is that followers execute every entry,
[which they must](cost-of-format-10.md). Each spends 0.15 ms on a pipeline, as the leader does, and in this test takes that from the cores that the leader uses. We did not
build a follower that skips it, so that cause is not proved.

**Wrong guesses.**

- That followers' executing was the whole gap. It was the only difference between the profiles, but a CPU profile does not show a wait for the disk.
- That followers do harm by executing some fifty entries in a burst, when their leader's save comes. A build that compares no saves, and so executes entries as they come,
  ran at 83,528, 76,234 and 88,962 in the second series, and then at 75,968, 95,278 and 86,555. That is no better.
- That only a client at the leader was slowed. Our script always tried the leader first, while the log was new.

**Not tried.** The leader looks up a pipeline's rows only after the commit, which takes about 0.08 ms. It could do that during the sync.
