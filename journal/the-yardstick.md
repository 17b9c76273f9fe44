# The shop is measured in carts, with a long run's carts open at their real ages

**Problem.** Our headline came from single holds on a young store, while the manual tells shops to use carts. An independent review
measured carts, and found faults in the benchmark itself. A scaled trial kept a twentieth of the carts open, with single holds standing
in. One p99 covered all writes, which hid the reserves. A small shop had one store, and carts were named after a key, so they
sorted among the rows. And with 48 clients the generator overslept.

## A short trial that is honest

Open carts are the rate times their stay, so no time scale can both shorten the stay and keep their number.

| Option | Verdict |
|---|---|
| A time scale, with standing carts for the other 95% | Kept for `--time-scale`. The count is right, but only young carts end, whose records are still in memory. |
| No scale. Fill with carts that have part of their time gone | **Chosen.** The fill is as long, and old carts end and expire at the long run's rates from the first second. |
| Estimate when the fill will end, and add that to each ttl | Not built. An estimate that is too long would spare the trial its expiries. The fill ends by replacing the carts that expired during it. |
| Restore a filled folder for each trial | Not built. A copied folder needs a recovery, and its deadlines would have passed. |

Releasing the carts takes as long as making them. So on a temporary cluster the audit leaves them open, and checks the held counts against them.

A refused cart's second try used to take the place of another write, and a low shelf had its whole basket drawn again. By arithmetic, baskets of
40 lines would then have crowded out new carts unnoticed. Second tries now come on top, and a trial fails if too few carts were begun.

**The sale's product** is sold by every lane, so it has one account under a lock. An answer can show an expiry before the cart's own lane has
noticed the time, so that account keeps the deadlines itself. We did not give it a count that should last nine tenths of a trial, since releases and
expiries return units at a rate that depends on the fill. Nearly all its stock is withdrawn when the last tenth begins.
Our first audit of it called a right answer wrong: among carts that are still expiring, no read can show that all earlier ones have.

`--bind-clients` and `--bare-carts` are off because they depart from the shop. What they gain was not measured.

## The generator

[A stub](patches/cart-stub.patch) keeps carts in maps and answers rightly, on twelve cores of a quiet 32-core AMD EPYC VM. That patch also has the
script for every run below. The shop had 900 million rows, and no answer was wrong. Each row is one trial of 5 or 6 s, but for the first.

| Cores | Clients | The stub's period, ms | Carts/s | Commands/s | Cores used | Lag: p99; most, ms | p99 of reads, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 20; 75 s, with 18.6 million carts open | 48 | 3 | 59,997 | 802,205 | 10.3 | 1.8; 15 | 7.8 |
| 16 | 48 | 3 | 59,836 | 801,949 | 8.1 | 1.8; 8 | 7.6 |
| 16 | 48 | 3 | 79,811 | 1,069,008 | 10.3 | 2.0; 4 | 7.7 |
| 8 | 48 | 3 | 22,545 | 301,614 | 3.7 | 1.6; 6 | 6.8 |
| 8 | 48 | 3 | 44,897 | 601,195 | 5.0 | 1.6; 8 | 7.6 |
| 8 | 48 | none | 22,494 | 301,434 | 7.0 | 1.3; 5 | 3.5 |
| 20 | 48 | none | 59,920 | 802,803 | 18.7 | 3.1; 6 | 6.0 |
| 20 | 1,000 | 3 | 14,949 | 200,982 | 11.3 | 5.7; 52 | 12.7 |

The first took 10.4 GiB. A cart and its lines now take about 100 bytes outside the heap, where they took about 800, and their keys' accounts take the rest.
With 1,000 clients the generator is itself a good part of a p99. `BenchmarkALongRun` takes one lane through 40 minutes by a clock of its own.
At 30,000 carts a second, the busiest lane of ten ended with 1.07 million carts and 29 million keys in 1.2 GB, of which 31 MB were heap.
Its slowest 10 ms of traffic took 7.6 ms of CPU. So the whole run needs about 12 GB.

**The oversleeping.** Three cores of a shared machine, with 48 clients, no period and 12,000 carts a second, lagged by 5 to 17 ms at the p99.
With 12 clients they lagged by 2. In an execution trace, the three longest sleeps took 3.3 to 5.4 ms, five sixths of it before Go polled the network,
and 2.8 of the 3 processors were busy throughout. The generator's timer is a descriptor. Go polls those only when a processor runs out of
work, or else from its monitor after 10 ms or more, which fits the 18 ms that was seen. So it is a short want of processors, and more clients make more packets.
Eight quiet cores did not show it, even when seven were busy. We infer that the review's cores were shared with other work.

We tried waking by one of Go's own timers as well. The lag fell from 17 and 10 ms to 5 and 6, but the p99 of reads stayed at 32 and 40 against 32 and 31.
At 18,000 carts it rose to 373 and 573, from 61 and 258. That only hides the lag, so we left it out. The generator now gets up to twenty cores,
in place of twelve, and a failed trial says so if its lag was above 5 ms.

## Release 1b15e70e, by this generator

On that VM, three nodes had four cores and 4 GiB each. Small and full-size runs alternated, with ascending rates, a warm-up of 15 s and trials of 20.
The full-size runs shared one folder, which grew from 7 to 17 GiB a node. None of 99 million answers was wrong, and no expiry was late.
Each cell has the p99s of reads, reserves, commits and other writes in ms, and then the CPU µs a cart. Bold trials did not hold.

| Rows | Carts/s | Run 1 | Run 2 | Run 3 |
|---|--:|---|---|---|
| 900 million | 2,500 | 6.2, 12.4, 11.0, 7.8; 2,567 | | |
| | 3,750 | 8.4, 11.7, 11.0, 9.3; 1,871 | **13.1, 672, 416, 350**; 1,929 | 8.3, 13.8, 13.1, 10.4; 2,026 |
| | 5,000 | 11.1, 20.0, 18.6, 14.0; 1,596 | 10.0, 15.0, 14.7, 11.2; 1,610 | 11.3, 19.8, 18.8, 13.5; 1,636 |
| | 6,250 | **14.4, 141, 136, 90**; 1,330 | **11.8, 30.2, 27.4, 18.9**; 1,447 | **14.3, 37.4, 35.1, 22.7**; 1,496 |
| 20 million | 2,500 | | 5.6, 8.8, 8.1, 6.8; 2,370 | 5.6, 8.5, 7.6, 6.8; 2,151 |
| | 5,000 | 7.5, 9.7, 9.7, 8.1; 1,406 | 7.3, 9.8, 9.5, 8.0; 1,415 | 7.2, 9.9, 9.6, 8.1; 1,414 |
| | 7,500 | **10.3, 174, 110, 109**; 1,027 | **9.7, 241, 221, 144**; 1,005 | 9.6, 15.2, 14.7, 11.6; 1,044 |
| | 10,000 | **12.9, 150, 139, 81**; 908 | | |
| Redis 8.8, 20 million, trials of 15 s | 5,000 | 6.0, 8.1, 8.6, 8.3; 854 | | |
| | 10,000 | 9.5, 13.3, 14.1, 13.3; 589 | | |
| | 15,000 | 8.3, 13.8, 14.9, 13.8; 456 | | |

We had expected real carts to lower the earlier 3,750. But 5,000 had never been tried. The misses of over 100 ms spared the reads, and their cause was not examined.
Redis's limit was not reached: its machines had 2.4 of four cores busy.

**Not measured.** PostgreSQL's run filled the 22 GB that the full-size folder had left of the disk, and gave no result. The run of carts over three stores then
found the disk full, and that of long baskets had no time left. All three ran rightly at a small size.
