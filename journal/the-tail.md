# Workers yield through the network poller, and short timers are the kernel's

**Problem.** Three four-core nodes kept up with 850,000 commands/s on 20 million keys, but missed the p99 at 450,000 by
just as much (48 ms for writes, both times). In a 13-minute run it also grew with time. So it was not a matter of load.

**Sockets are polled only when a processor is idle**, or else every 10 ms. Our workers and compactions gave way with
`runtime.Gosched`, which keeps them runnable, so whenever a node was fully busy each hop of each command waited for that.
They now give way through the poller, on an eventfd (`yield`). On saturated nodes the median read fell from 22.5 to
7.6 ms. The time that such a yield takes also says whether anybody else wanted the processor, which gives Go a low
priority: compactions and followers' applying wait for a quiet moment, for 2 or 3 ms at most.

**Timers stay with their processor.** In seconds with a collection, the slowest write took as long as the marking, 100 to
150 ms, while reads hardly noticed. Writes pass two timers, the gate's and the log's, and a timer whose processor is marking
is fired only by one that is idle. Waits of up to 10 ms now use a timerfd (`ontime`). They are exact too, so the beat and the
sync gap were lengthened to what they had really been.

**Pebble's block cache lives on the Go heap** in a build without cgo. After eight minutes it had filled its gigabyte with
blocks of receipts that were read once: 62% of all live objects, and 1.6 GB live in a heap of 2.6. That is why the tail
grew. It was then kept to 384 MiB and a sixteenth of the store's size, and [later to less](less-to-collect.md). We did not measure a build with cgo, which would take it off
the heap, and would end the static binary.

**Rows that missed the cache** cost 25 µs each, and 20 million rows of 64 bytes did not fit. Packed end to end, a stock row
takes 39, and values of up to 250 bytes are cached too.

Single runs of 18 s on a quiet EPYC VM, 20 million keys; p99 of reads / writes in ms:

| | 650,000/s | 850,000/s |
|---|--:|--:|
| Before (`59e1c5f`; the first run on its machine, which is the slowest) | 20.6 / 39.9 | 23.4 / 48.6 |
| Yielding, exact timers, [no raft](without-raft.md), the packed cache | 10.3 / 22.7 | 11.1 / 22.7 |
| The same with early collections (also a first run) | 14.5 / 36.4 | 16.2 / 45.3 |
| ... and nothing waiting for a quiet moment | 10.1 / 23.9 | 13.4 / 32.5 |
| ... or Go's own timers (the host made this VM wait 27 s) | 16.1 / 42.8 | 22.7 / 56.8 |

Those runs show the sum, and are too few and too disturbed to divide it: that the timers and the low priority each pay is
argued, not shown. The smaller block cache came after them; [performance](earlier-three-nodes.md) has the final figures.

Collections still set the limit then. In the runs of 15 minutes a gigabyte was live by the end, and marking took 120 to 216 ms
every 12 to 15 s.

**What failed.** On a VM that had lost a third of its processor time to its host, flushes that gave way so politely took
7 s, Pebble stopped all writes, and some waited 3 s. A flush now runs for as long again as it has waited, and followers
stop giving way once 4 MiB of entries are waiting. We could not run that case again.

**Wrong guesses.** That flushes and compactions were the cause: they only kept the processors busy. And that the
collector's assists were, so that starting it early would help (`0f12b77`, since reverted). Assists fell to a third, and the tail
did not.
