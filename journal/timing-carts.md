# What carts cost a caller

## On a quiet machine

950f4fe and 6b1ae57 took turns three times on an idle VM with 32 AMD EPYC cores. Three `larch dev` nodes had twelve cores, and `checkouts` (below)
had the rest. Trials lasted only 3 s, which flatters both. The cells are the three p99s in ms.

| Carts/s | 950f4fe: reserve | commit | The cluster's carts: reserve | commit |
|--:|---|---|---|---|
| 4,000 | 9, 7, 6 | 18, 15, 14 | 9, 10, 9 | 7, 9, 9 |
| 8,000 | 13, 12, 10 | 27, 24, 21 | 12, 14, 11 | 11, 13, 10 |
| 12,000 | 13, 13, 11 | 23, 24, 22 | 14, 14, 13 | 13, 14, 12 |
| 16,000 | 25, 20.1, 13 | 46, 36, 27 | 18, 20.4, 17 | 17, 19.7, 16 |
| 24,000 | overloaded, 31, 21 | overloaded, 52, 37 | 26, 27, 20.1 | 25, 25, 19 |
| **One product in every cart** | | | | |
| 4,000 | 7, 7, 6 | 13, 15, 14 | 8, 8, 9 | 8, 8, 8 |
| 8,000 | 9, 11, 9 | 19, 24, 19 | 15, 14, 63 | 14, 14, 16 |
| 12,000 | 14, 17, 12 | 32, 33, 28 | 15, 13, 13 | 15, 12, 12 |
| 16,000 | 22, 22, 16 | 42, 43, 31 | 19, 17, 17 | 18, 16, 15 |
| 24,000 | fell behind, 32, 24 | fell behind, 53, 45 | 30, 26, 22 | 28, 21, 21 |

With both calls within 20 ms, 950f4fe held 4,000 carts a second, and with the hot product 8,000 in two runs of three. The cluster's carts held
16,000 in five runs of six, and 12,000 in the other. So the goal of twice as many is met in short trials.

**All of that gain is the commit's.** A reserve holds about the same rate as before, and its median is 1.4 to 7 ms longer, since it has a second round.
Nor is overload graceful in either build. One of the six new runs [seemed to sell nothing](bugs/cart-run-sold-nothing.md) in its trial at 48,000 a second, and two old ones ended with an error.
Every run that reached its audit had every count right.

The plain traffic of `larch bench --local --rate 100000 --duration 8s` cost the same in that sitting: 35.0, 35.3 and 33.3 µs a command for 950f4fe,
and 35.4, 34.4 and 31.4 with ticks, lineages and carts.

## On a busy machine

In the rest of this page, three nodes and the generator shared four cores and one disk, while the machine's load average was 65 to 105.

The program `checkouts`, whose source is in release 1b15e70e, calls the unnamed `ReserveCart` and then `CommitCart`, and builds against 950f4fe too. It has a million
products in 48 ranges, Zipf 0.9, one to six lines and open load. The builds alternated three times, on new clusters, with trials of 5 s. Every count was right in all twelve runs.
The cells are the three p99s in ms.

| Carts/s | 950f4fe: reserve | commit | The cluster's carts: reserve | commit |
|--:|---|---|---|---|
| 500 | 12, 17, 48 | 23, 39, 27 | 16, 18, 19 | 11, 18, 19 |
| 2,000 | 51, 31, 50 | 102, 71, 106 | 29, 38, 51 | 25, 38, 49 |
| 4,000 | 61, 86, 100 | 109, 183, 181 | 63, 106, 162 | 59, 102, 140 |
| 8,000 | fell behind each time | | 65, 214, 130 | 58, 211, 128 |
| **One product in every cart** | | | | |
| 500 | 9, 14, 27 | 18, 29, 70 | 23, 31, 14 | 20, 30, 13 |
| 2,000 | 44, 41, 116 | 98, 76, 477 | 38, 38, 29 | 35, 38, 24 |
| 4,000 | 345, 69, 294; turned away up to 1.5% | 658, 144, 669 | 81, 138, 112 | 77, 127, 68 |
| 8,000 | fell behind both times | | 90, 190, 133; turned away 1% once | 87, 182, 131 |

The medians follow the rounds of consensus. A reserve went from one round to two, and is slower: at 500 a second, 4.1 to 7.6 ms where it was 2.9 to 3.7.
A commit went from three to two: 3.3 to 6.9 ms where it was 7.4 to 9.7. The gain is under load, where the old build gave out between 4,000 and 8,000 a second.

## Each interface

One caller on an otherwise idle cluster of 48 ranges; medians of 21, in ms.

| | Go client | Redis | gRPC | Command line |
|---|--:|--:|--:|--:|
| `STOCK.ADD … FORCE` | 1.3 | 1.5 | 1.9 | 39 |
| `STOCK.STATUS` | 0.6 | 0.7 | 1.1 | 42 |
| `STOCK.MGET` of 4 | 0.7 | 0.7 | 1.1 | 36 |
| of 1,024 | 7.3 | 8.0 | 6.5 | 78 |
| of 16,000 (by gRPC, in 16 calls) | 85 | 131 | 130 | 442 |
| `CART.RESERVE` of 3 | 2.9 | 2.4 | 3.2 | 41 |
| of 256 | 8.9 | 8.8 | 7.5 | 51 |
| of 256, refused | 9.4 | 8.2 | 10.0 | 55 |
| `CART.COMMIT` of 3 | 3.3 | 2.8 | 3.4 | 49 |
| of 256 | 6.9 | 7.7 | 6.8 | 49 |
| `CART.GET` of 3 | 1.2 | 1.4 | 1.6 | 44 |
| of 256 | 1.7 | 1.9 | 2.1 | 48 |
| `STOCK.ADJUST` of 3 | 5.9 | 4.6 | 5.6 | 48 |
| of 256 | 19.2 | 14.8 | 15.7 | 66 |

The worst gap for a program was a named `ReserveCart` of 256 lines, at nearly twice an unnamed one. [That is mended](naming-carts.md).
The command line's 36 ms are the start of the process, which `larch version` takes too. With 16,000 keys, starting and parsing take 110 ms. We left both.

## Checking carts in the shop

`larch bench --carts` gives each line a hold in the existing ledger, so every read of a key checks the carts as well. Two things did not fit.

- A cart that is refused holds its other lines for a moment. The ledger counts them as reserved and then freed, or a read in that moment would look wrong.
- A lane checks only keys that it alone writes, and the hot product is in every lane's carts. It is therefore stocked so that it is never short,
  and the audit compares its count with the carts that were sold.

At 10,000 commands a second, or 750 carts, the Go client, Redis, gRPC and the hot product each had about 675,000 answers checked, most of them from filling and
auditing, and none wrong. Five doctored stores are caught.

## After the redesign

Three nodes of two cores, beside twelve busy ones. `checkouts` ran once for each build, in trials of 2 s, and once more for the new one, in trials of 5 s. Cells are the p99s of reserve and commit, in ms.

| Carts/s | 950f4fe | Now, just after a crowd had expired | Now, on a new cluster |
|--:|---|---|---|
| 2,000 | 15, 25 | 42, 14 | |
| 4,000 | 22, 48 | 25, 25 | 54, 41 |
| 8,000 | 37, 97 | 52, 48 | |
| 10,000 | | | 27, 25 |
| 12,000 | 40, 89 | 279, 251 | |

The noise is larger than the difference, so this neither confirms the quiet result nor overturns it. In the shop, `--carts` took 40 µs a command at 120,000 a second,
and plain holds 24 µs at 150,000. The profile is flat: the driver is 7%, and the rest is what any Raft write costs, of which the shop then makes three times as many.

At 60,000 commands a second, of which 4,500 were new carts, no interface stayed within 20 ms on those small nodes. No answer was wrong.

| A reserve, ms | Go client | With the hot product | Redis pipelines | gRPC frames |
|---|--:|--:|--:|--:|
| Median | 17 | 16 | 26 | 15 |
| p99 | 58 | 43 | 70 | 89 |

In a Redis pipeline, the reads behind a cart wait for both its rounds: their median was 23 ms, against 7.

One run began at 10,000 a second, and ended with `UNKNOWN` although its callers would have waited for a minute. A call whose cart is unsettled goes back to its router every 200 ms,
and the router gave up after two refusals for the load. That saved nothing, since the cluster finishes the cart anyway. It now asks until the deadline.

## A crowd of expiries

`checkouts -crowd 200000 -duration 14s` has all its carts fall due at one moment. No bystander's write was refused, and their p99 was about 40 ms.

| | Reserving, s | Expiring, s |
|---|--:|--:|
| An appointment for each cart | 10.6; 9.6 | 8.8; 6.2 |
| A docket for each range | 9.1 | 7.4 |

So a crowd now expires faster than it can be reserved, which the cheaper writes brought about. **It is still late:** each cart needs its n + 2 writes.
The docket gained nothing here. We kept it for the collector: appointments were 40% of the objects that it marked in a long run, and a docket has no pointers.
It also ends the surveys that a range made four times a second while its crowd did not fit.
