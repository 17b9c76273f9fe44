# The load generator checks every answer

**Problem.** A rate is worth quoting only if the answers were right. A full linearizability check cannot keep up with a
million commands a second, and a ledger at the end alone would miss stale reads and early expiry. The fleet's load also
has to come from several machines, none of which sees what the others send.

## Who owns a key

| Option | Verdict |
|---|---|
| Every machine writes every key; sum the ledgers at the end | No machine can bound an answer. Only the final sums are checked. |
| A catalogue for each machine, each with its own Zipf | Checkable, but twelve machines make the hottest key a twelfth as hot, which flatters the store. |
| One distribution; each lane owns every n-th rank and offers that part's share of the rate | Chosen. The store sees the same traffic from one machine or twelve, and no lock guards the ledger. The lanes are uneven: the first has the hottest key. |

These were weighed, not built. The check is then two bounds for each answer, from five counters a key, and a key at rest
is eight bytes. Eleven doctored stores, seven of which lose or double a single write, are all caught by the tests.

To reuse a catalogue, reading every count first would take longer than most trials and warm the cache. So an unknown
count is an interval that answers narrow. A known one is an interval of one number, and both share the same code.

An abandoned hold widens the bounds for good unless something proves that it expired. Assuming the promised two seconds
would make every failover a false alarm, so a late commit asks. That adds about 2% to the writes.

## What it costs

Alone, a lane takes 0.6 µs a command. The guess was that the Go client would bring that to 2 or 3. Against a server that
answers at once, with 20 million keys and 500 ranges, on eight cores of a shared VM, in single runs of 2 or 3 s:

| Version | Offered | Answered | p99, ms | Cores used |
|---|--:|--:|--:|--:|
| Three lanes, taking turns on three clients; 0.1 ms tick | 300,000 | all | 5.3 | 4.9 |
| | 1,000,000 | 468,000 | 3,300 | 5.3 |
| Four lanes with a client each; ledger touched in advance; tick up to 1 ms | 300,000 | all | 4.0 | 4.1 |
| | 700,000 | all | 21 | 5.9 |
| | 1,000,000 | 703,000 | 1,200 | 6.0 |

That is about 8 µs a command, and short of the million a second that eight cores were meant to give. (That server's
answers were made up, so the figure includes counting about half of them as wrong.) The profile is flat, and looks like
cache misses: a command is touched by the lane, the router and the stream's reader, on different cores. At 30,000 a second, first touches of the ledger's pages had been 17% of all time.

Against the real cluster, two more faults showed. The generator's own collections, of 35 to 50 ms every 4 s, were in
the store's p99; a ballast now makes them rare. And at 30,000 a second its four lanes used about three cores, mostly in
waking up, and cut the traffic into tiny frames. Lanes now share a goroutine and a client until the rate calls for more,
which brought that to 1.2 cores, on a busy machine.

## The peers

Settings were chosen on three machines of two cores, on a noisy VM, from pairs of 2 s trials. They show directions only.

| Redis at 70,000/s: connections for reads, writes | Write p99, ms | CPU µs |
|---|--:|--:|
| 1, 1 | 15, 10 | 36, 35 |
| 1, 2 | 13, 14 | 37, 43 |
| 2, 4 | 12, 14 | 42, 41 |
| 4, 16 | 14, 22 | 41, 42 |

Few deep pipelines do best. Redis gets two for writes, so that a primary has work while one waits for a replica.

| etcd, batched, at 15,000/s: readers, writers | Write p99, ms | CPU µs |
|---|--:|--:|
| 12, 24 | 61, 51 | 255, 265 |
| 3, 3 | 27, 148 | 213, 235 |
| 3, 3, `GOGC=400` | 23, 31 | 230, 239 |
| the same, committing its backend every 20 ms | 32, 26 | 239, 238 |
| 2, 2, `GOGC=400`, all to the leader (chosen) | 18, 20 | 182, 181 |
| 1, 1, the same | 34, 29 | 161, 155 |

Packing unrelated commands into one transaction is not how most applications use etcd, but it is what Larch's client
does with frames, and at 30,000/s it cost 81 to 138 µs a command where a request for each cost 350 at 10,000/s. Leaving
it out would have inflated the comparison, so both can be measured, and the batched one is the default.

**Their slow seconds.** Both peers missed the p99 in longer trials at rates that they held for 2 s, and we guessed at the
forgetting of ids. Redis may spend 25 ms at once on expiry, so `hz` is now 200; etcd revokes expired leases twice a second, so the
client now revokes a small one every 50 ms. For etcd the guess was wrong, or not the whole cause: on a million keys its write p99
from 40,500/s down to 29,600 was 32, 36, 35 and 32 ms before, and 55, 36, 37 and 25 after, in one run each. Redis was not compared
both ways on a quiet machine. It held a minute in every round afterwards, but no higher a rate.

**Long trials made affordable.** Short probes overrate every system, and each failed confirmation cost its whole length. A search
can now walk from a known rate in long trials alone, and ends one as soon as its p99 is lost. The flaw is that the next trial inherits
the last one's unfinished holds, and we suspect that of several failures in a first second.
