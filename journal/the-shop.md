# The main benchmark is Larchmont's shop, with more rows than memory

**Problem.** The first benchmark kept every busy row in memory and ended holds within a second. Larchmont has 36 billion
rows and shoppers who think for minutes. The generator could not offer that: it spent eight bytes on every key, loaded one
key to a command, and assumed that nothing was held when it began. All figures below are single runs on eight cores of a
busy 32-core VM, shared between the generator and the servers.

## Checking a cluster that has been used before

A load takes minutes, so many runs must share one. In the long tail most reads are of a key that the run has not met, and
an answer that is merely believed checks nothing.

| Option | Verdict |
|---|---|
| Learn each count from its first answer, as `--reuse` did | Kept as the fallback. A write lost between two runs, or a wrong first read, passes. |
| Put every count back at the end of a run | One more write for each key written, and a killed run spoils the catalogue for good. |
| Hide a checksum of the key in each count | It cannot show a stale answer, and makes rows larger than real ones. |
| First counts that follow from the key, and a file of those that have changed | Chosen. It takes 20 bytes for each key written. Keys are noted before they are written, so a killed run loses only those. |

The last was built and the middle two only weighed. Holds that nobody follows, an earlier run's or ones past their ttl,
are one more number in a key's account: the most that they can still hold. Reads can only lower it. That also does away
with a late commit for every abandoned hold, which would have added about 6% to the writes. One in sixteen is still probed.

## Keeping the mix exact

Letting each cart follow its own clock would make the offered rate depend on the store: a slow one gets fewer commits. So
each moment that falls due is still exactly one command, and a cart's lines take the next few writes. New carts are paced by
a credit, or the first minutes, in which no cart ends, would reserve two and a half times too fast.

A time scale cannot keep the long run's ids. An id lasts for the window, and the window is what is shortened. The fill
writes them all the same, and the guide says how long they stay. Holds can be kept, by giving some a long ttl.

## What it costs

The guess was that checking tens of millions of holds would be the cost, through the garbage collector. Accounts, holds and
carts were therefore put in slabs without pointers. Against a target that answers at once, with 36 billion keys, 29 million
live holds and 400,000 commands a second, the generator used 1.1 cores and 8.7 GiB, its slowest read took 5.4 ms, and a
forced collection took 0.3 s. No version with pointers was measured.

The cost is in the callers. Against three real nodes, from four cores:

| Offered/s | Generator's cores | µs a command |
|--:|--:|--:|
| 10,000 | 1.2 | 120 |
| 30,000 | 1.6 | 53 |
| 80,000 | 3.1 | 39 |
| 160,000 | 3.1 | 19 |

At 80,000 a second, making and checking the traffic was 10% of the profile, and the blocking calls 20%. Most of the rest was
gRPC and system calls: 48 clients have 144 streams, and a frame carries few commands. Sending each burst through one client
would be cheaper on both sides, but a real fleet does not do that, so each call picks a client at random.

## Overload

The first version allowed 524,288 commands in flight and sent the others late, as the quick profiles do. Offered 300,000 a
second, against nodes that managed about 30,000, the generator itself collapsed: for five seconds it saw 62 answers a second, and
after that every command was seconds old before it was sent, so none could be on time whatever the store did. Now 131,072 may be in flight,
and a command that finds no room, or is a deadline old, is dropped and counted. Offered the same rate, against a smaller catalogue that the
nodes served faster, it then saw 127,000 to 152,000 answers a second throughout, and used 1.7 GiB.

## PostgreSQL

The primary had four cores and each standby one, with 10 million rows in memory, no fill, and trials of 6 s.

| Style | Connections for reads, writes | Write p99 in ms, at each rate |
|---|---|---|
| A statement for each command | 96, 96 | 19 at 15,000/s; 1,770 at 25,000 |
| | 16, 32 (chosen) | 15 at 15,000/s; 21 at 25,000; 1,516 at 35,000 |
| Up to 64 commands in each | 16, 16 | 12 at 25,000/s; 16 at 40,000; 50 at 55,000 |
| | 4, 4 (chosen) | 10 at 25,000/s; 12 at 40,000; 20 at 55,000 |

As with etcd, packing commands is not what most applications do, but leaving it out would flatter Larch, so both are measured.

Sizes for `make compare` come from what a row took after loading: 165 bytes of disk in PostgreSQL, 135 of memory in Redis, and
about 1,200 of memory in etcd, whose heap may grow fivefold. They were measured on one to ten million rows, and not at the sizes that they predict.

**A search that spoiled itself.** At first neither PostgreSQL nor etcd confirmed any rate, although both held probes. Going down
from a high probe releases hundreds of thousands of standing holds, and we suspected that forgetting their ids fell into the
next trials. The generator now waits an id window after releasing.
With that, the same search confirmed 37,500 a second for batched PostgreSQL, where it had failed at every rate from 40,000
down to 17,800. That is one run each way on a busy machine, and etcd was not run again.
