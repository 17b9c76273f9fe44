# A node's front works by the batch, and a goroutine that is awake goes on working

All figures are from single short trials on a shared 2.6 GHz VM, whose other cores were compiling and testing. Its host took up to 9% of the nodes' time.
Replication, look-ups and applying were being rebuilt in the same hour, so few totals can be put down to one change.

**Problem.** Each connection's turn was a task, which entered the host by itself. A read took a lock, a clock reading, three atomic operations, two visits to a `sync.Pool`
and a term check of its own to each voter. A write passed about ten goroutines, and waking a thread costs 30 to 60 µs here.

## What was built

| Change | What it does | Seen |
|---|---|---|
| One task gives a round's connections their turns (`reactor`), and the host takes their calls through each stage together | Look-ups can overlap. Shared counters change once for a range or a batch. Ranges are found without a lock. | Not timed by itself |
| One term check for a range | At most 167 checks a voter in the shop's round, whatever the rate | A voter spends 0.09 µs a command |
| A message's replies leave when the last is ready, or at the second tick | One packet a round, and a write does not wait for a tick | About 36 write calls a round with 24 clients, peers and log included |
| Tags leave the entries | 8 or 9 bytes less a command, each way | Counted |
| `Runtime.Join` | The poller, a network reader or the log's writer runs the tasks that it causes. A write passes five goroutines or six. | With replication by rounds: medians of 0.8 and 1.5 ms at 30,000/s, where the old design without rounds had 1.3 and 2.2 on another day |
| A yield first looks whether anybody waits | No thread is woken, and the task keeps its core | 0.8 µs when nobody waits |
| A stream has one buffer. A read's key lies in its call, and other strings are copied out. | Messages had been the largest garbage that grew with the rate: 127 MB in 24 s at 200,000/s | Not timed by itself |

At 73,000 commands a second a node, with 24 clients and rounds of 4 ms, before the last row and before calls were prefetched:

| µs a command | |
|---|--:|
| Decoding and authorizing | 0.46 |
| Locating, admitting, term checks at both ends | 0.9 |
| Encoding the reply, and recycling the call | 0.63 |
| The rest of a turn | 0.2 |
| Clients' sockets: 10 µs a write and 2 µs a read, for 12 commands | 1.75 |

**The goal of 1 µs a read was missed by a factor of two.** Most of the third row was cache misses, since a call is 440 bytes and is answered on another core than the one that decoded it.
Prefetching was added for that. The next step would be to encode a read's reply as soon as its row is found, and hold only the bytes until the term check returns. We did not build it, since
every API would then need a second way to take an answer.

No thread owns a range in the front. Reads go to the applied state without a lock, so sorting calls by owner would add a hand-over and save none.

Three one-core nodes with a million rows and 24 clients, with all of the above and the other stages' new paths:

| | Cores in all at 200,000/s | Answered a second, of 450,000 offered | The median refusal took |
|---|--:|--:|--:|
| In the clear | 2.26 | 373,000 | 4 ms |
| TLS and a token | 2.42 | 306,000 | 6 ms |

The p99 at 200,000/s was 20 to 28 ms in the clear, so that is about what they hold. With TLS the generator gave out too, and never sent an eighth of its commands.

## Options that lost

**Giving up the processor during a sync** ([the patch](patches/sync-hands-off.patch)). A goroutine keeps its processor in a system call until Go's monitor takes it, and on a busy node the monitor looks only every 10 ms.
In traces of an overloaded two-core node, goroutines were runnable beside an unused processor for 20% of the time, and for 10 to 12% with the patch. But the syncing thread then had to win a core back from the kernel:
the median sync went from 0.8 ms to 2.0 and 2.9. Asking the kernel for a short time slice did not mend that. Three four-core nodes at 560,000/s, in phases of 2 s taken in turn:

| Median write, ms | Rounds of 4 ms | Rounds of 2 ms |
|---|---|---|
| As it is | 15.5, 13.4, 13.0 | 12.6, 14.4, 16.1 |
| The processor is handed off | 16.2, 14.1, 14.6 | 19.3, 16.4, 16.0 |
| That, and a slice of 0.1 ms | 15.9, 15.4, 15.0 | 18.6, 17.0, 25.1 |

The generator's own lag had a p99 of 5 to 57 ms in those phases, so they show only that there was no large gain. At 30,000/s the patch cost 0.15 of a core, by keeping the monitor awake.

**One processor more than there are cores** let a saturated two-core node use 1.84 cores in place of 1.61 and 1.67. Just below saturation, at 250,000/s, the p99s of writes were 89, 69, 131, 92 and 72 ms with it,
and 140, 111, 43, 31 and 20 without, while caches warmed. That decides nothing, and it is worth trying again on a quiet machine.

**A hint of the range from the client** was not built. The flat index finds a range in 0.1 µs, and a hint would still have to be checked.

## The tail

A trace at 130,000/s showed goroutines running for 10 to 18 ms without a break, in allocations, and sometimes holding the log's lock. The heap was still growing, and the first touch of a huge page takes that long on
a VM whose host supplies memory on demand. Next came syncs on the shared disk, of which 12% took over 1.5 ms. Trials that last less than the heap's growth mostly measure the first.

Later, on the shop at 230,000/s and two cores a node, six seconds in a row had a p99 of 12 to 18 ms for writes. A trace of four of them had no collection, and network readers waited 1.2 ms for a processor at the p99.
The intervals before and after had 64 and 47 ms. We suspect collections, and did not catch one in that trace.

**Wrong guesses.** That a few connections make a short task: eight can bring a thousand calls, and they kept a network reader from its socket for milliseconds. Such a batch now passes to a worker.
That the probe of the main pool would still see overload: connections now wait in lanes, whose delay had to be added. And `perf` on one process made context switches look like a tenth of the CPU, which they were not when it watched the cores.
