# Other traffic: a sale holds 18,750 carts a second, and many clients and a shop without a rule miss their goals

**Problem.** [The shop's own traffic](carts-at-full-size.md) had a limit and a profile. A sale, long baskets, carts across stores, the other ways in,
Redis and PostgreSQL had goals, but no trial that went on until it missed.

**Every figure is one trial of 8 to 12 s on 20 million rows, of build 1f864e58.** Small, young stores flatter, and one bad second fails such a trial.
No answer was wrong, of 313 million that Larch and PostgreSQL gave. [Later sittings](the-remaining-goals.md) repeated some of these.

| Traffic | Goal | Held | First missed | Verdict |
|---|---|--:|--:|---|
| One store on sale, beside 10,000 | 15,000 | 18,750 | 22,500 | Met |
| Beside Redis | 2 × | 33,750 against 15,000 | None; Redis 18,750 | 2.25 × by held rates, but only 1.8 × Redis's first miss |
| Beside PostgreSQL | 2 × | 33,750 against 3,000 | None; PostgreSQL 4,500 | Met: 11 × |
| Carts over three stores | 3 × 1b15e70e | 12,500 against 2,500 | None; 1b15e70e 3,750 | Met: 5 ×, and 3.3 × its first miss |
| Baskets of 40 lines | 3 × 1b15e70e | 4,500 | None; 1b15e70e 750 | Not settled: the release's one trial was disturbed |
| No rule, in about 105 ranges | 12,000, in 500 ranges | 10,000 | 12,000 | **Missed** |
| TLS and a token | 90% of the Go client's 30,000 | 30,500 | None | Met |
| The Redis port | 70% | 28,000 | None | Met: 93% |
| 1,000 Go clients | 50% | 11,250 | 15,000, by 0.5 ms | **Missed**: 38% |

"None" means that the list of rates or the time ran out first, so the limit was not found.

## Method

There were two sittings, each on a quiet 32-core AMD EPYC VM with 128 GiB and one disk. Three nodes had four cores and `--memory 4GiB` each, and the generator had the other twenty.
Each run loaded a new cluster, and had a long run's carts open before each trial. A bare round trip took 0.06 to 0.12 ms, and a bare sync 0.11 to 0.20.
Redis was conda-forge's 8.8.0, in six shards, and PostgreSQL was Debian's 15.18. A run of `larch bench` was interrupted at its first miss, or at a time limit.

```sh
# The first sitting. `make compare` builds bin/compare.
size="--keys 20000000 --warmup 6s --duration 12s"
shop="bin/larch bench --local --profile larchmont --json --interval 1s"
$shop $size --sale-beside 10000 --rate 7500,11250,15000,18750,22500
bin/compare $size --systems larch --rate 18750,22500,26250,30000,33750
bin/compare $size --systems redis --rate 11250,15000,18750,22500,26250
bin/compare $size --systems postgres-batched --rate 1500,3000,4500,6000
$shop $size --no-rule --rate 10000,12000

# The second. OLD is a binary of 1b15e70e.
shop="$shop --keys 20000000 --warmup 5s --duration 10s"
$shop --lines 40 --node-binary "$OLD" --rate 750
$shop --lines 40 --rate 3000,4500
$shop --cart-stores 3 --node-binary "$OLD" --rate 2500,3750
$shop --cart-stores 3 --rate 7500,10000,12500
$shop --rate 30000,33750
bin/larch cert ca; bin/larch cert node --out certs 127.0.0.1
$shop --certs certs --rate 27000,30500
$shop --via redis --rate 21000,24000,28000
$shop --clients 1000 --rate 11250,15000
```

Four p99s are those of reads, reserves, commits and other writes, in ms. Bold trials did not hold. Busy cores are of each node's four, from `/proc/stat`.
Profiles are of 3 s of the warm-up, on all three nodes. `/debug/slow` was read every 2 s.

## One store on sale

The other stores had 10,000 carts a second. The product sold out in the twelfth second of every trial. CPU is for a cart of either kind.

| On sale, carts/s | The sale's p99s | The others' p99s | CPU µs a cart | Busy cores |
|--:|---|---|--:|---|
| 7,500 | 12.9, 16.8, 17.4, 16.8 | 12.7, 15.9, 16.8, 16.1 | 447 | 2.6, 2.6, 2.4; the host took 1.0 of the 32 |
| 11,250 | 9.0, 12.4, 11.7, 13.3 | 8.8, 10.6, 10.3, 11.1 | 343 | 2.4, 2.3, 2.3 |
| 15,000 | 13.0, 18.8, 17.7, 17.4 | 10.6, 12.0, 12.2, 12.3 | 323 | 2.5, 2.7, 2.5 |
| 18,750 | 11.9, 15.5, 15.6, 15.2 | 10.4, 12.1, 12.4, 12.1 | 291 | 2.6, 2.6, 2.8 |
| **22,500** | **24.4, 37.9, 35.6, 38.7** | 10.2, 11.6, 11.9, 11.6 | 268 | 2.6, 2.7, 3.2 |

**The limit seems to be that one core applies a range.** At 22,500 all 24 slow entries were of one range, which we take to be the sale's, and 19 had waited most for applying. No sync was slow.
The busiest node's `apply` pool used 0.94 cores, against 0.20 and 0.24 on the others, and that node still had 0.8 idle. The other stores kept their p99s. The slow seconds were the sixth to the eighth, before the product sold out.

## Beside Redis and PostgreSQL

| System | Carts/s | p99s | CPU µs a cart | Busy cores |
|---|--:|---|--:|---|
| Larch | 18,750 | 6.7, 11.8, 9.9, 13.6 | 382 | 2.3, 2.4, 2.3 |
| | 22,500 | 8.4, 10.6, 10.6, 10.9 | 326 | 2.3, 2.4, 2.4 |
| | 26,250 | 9.4, 11.1, 11.5, 11.2 | 283 | 2.4, 2.4, 2.4 |
| | 30,000 | 11.3, 13.2, 13.1, 13.5 | 270 | 2.6, 2.6, 2.6 |
| | 33,750 | 14.6, 19.2, 19.3, 19.3 | 273 | 2.8, 3.0, 3.2 |
| Redis | 11,250 | 9.0, 12.4, 13.2, 12.7 | 521 | |
| | 15,000 | 8.6, 14.0, 15.6, 14.1 | 445 | |
| | **18,750** | **11.8, 24.6, 27.8, 24.8** | 409 | |
| | **22,500** | **237, 176, 45.8, 202** | 373 | |
| | **26,250** | **44.5, 55.8, 59.4, 56.1** | 337 | |
| PostgreSQL, batched | 1,500 | 1.6, 8.6, 6.5, 7.8 | 2,183 | 2.3, 0.4, 0.4 |
| | 3,000 | 2.8, 16.8, 13.2, 16.4 | 1,283 | 2.9, 0.4, 0.5 |
| | **4,500** | **6.1, 66.0, 64.8, 68.1** | 948 | 3.3, 0.5, 0.5 |
| | **6,000** | **7.0, 242, 234, 244** | 757 | 3.6, 0.5, 0.5 |

Larch's list ended before it missed. It was near its limit, and missed 33,750 in the second sitting. Redis's limit lies between 15,000 and 18,750, so the ratio is about two, and these steps do not show on which side.
Our time limit cut Redis's run off in its final audit, which lost its report and its busy cores. By its CPU a cart it used 7.7 of twelve cores at its first miss. Other numbers of shards were not tried.
PostgreSQL kept up even at 6,000, but its lone primary does nearly all the work and was running out of cores.

## Carts that span ranges, and long ones

| Traffic | Build | Carts/s | p99s | CPU µs a cart | Busy cores |
|---|---|--:|---|--:|---|
| `--no-rule` | New | 10,000 | 10.4, 17.5, 16.0, 12.8 | 847 | 2.8, 2.7, 2.7 |
| | | **12,000** | **12.8, 29.3, 27.0, 20.0** | 788 | 3.0, 3.0, 3.2 |
| `--cart-stores 3` | 1b15e70e | 2,500 | 5.3, 7.7, 7.2, 6.0 | 2,387 | 1.9, 1.9, 1.6 |
| | | **3,750** | **7.3, 21.8, 26.4, 11.8** | 1,778 | 2.2, 2.1, 2.0 |
| | New | 7,500 | 9.2, 12.7, 12.5, 10.4 | 1,059 | 2.5, 2.5, 2.5 |
| | | 10,000 | 10.5, 15.9, 15.0, 12.6 | 840 | 2.7, 2.8, 2.7 |
| | | 12,500 | 11.1, 19.6, 18.4, 14.5 | 753 | 3.2, 3.1, 3.0 |
| `--lines 40` | 1b15e70e | **750** | **9.6, 230, 152, 89.1** | 8,337 | 1.9, 2.2, 2.0 |
| | New | 3,000 | 6.5, 9.1, 8.8, 8.8 | 1,947 | 1.9, 1.8, 1.9 |
| | | 4,500 | 6.9, 10.4, 9.9, 10.8 | 1,599 | 2.4, 2.3, 2.3 |

**Without a rule, CPU gives out.** A cart costs 2.9 times what it does at the rule's limit, and the nodes reach the three busy cores at which the shop also begins to miss.
Receiving peers' messages took 21% of the profile, with the work that it does in place, and `Machine.Apply` only 17%. The slow entries were spread over the ranges, and had waited most for replication (123), their queue (83) or applying (34).
No sync was slow. The goal's 500 ranges were not tried.

The release's two misses are weak evidence. Over three stores it had one bad second, of 45 ms, among others of 8 to 12. With long baskets, the VM's cores waited 100 s for the host during the run,
the log's mean sync was 1.1 ms where others had 0.4, and the p99 fell to 11 to 37 ms in the last seconds. A better guide there is the fill, which is as fast as the cluster allows: 3,324 baskets a second against 21,345.

## Other ways in

| Way in | Carts/s | p99s | CPU µs a cart | Busy cores | Generator: cores; lag, ms |
|---|--:|---|--:|---|--:|
| 48 Go clients | 30,000 | 10.5, 12.9, 13.2, 13.0 | 269 | 2.6, 2.6, 2.7 | 8.2; 2.7 |
| | **33,750** | **16.2, 23.2, 23.3, 23.3** | 290 | 3.4, 3.3, 3.2 | 9.3; 2.5 |
| With TLS and a token | 27,000 | 11.6, 17.5, 14.9, 18.4 | 306 | 2.7, 2.5, 2.6 | 7.4; 3.0 |
| | 30,500 | 10.6, 13.4, 13.8, 13.4 | 284 | 2.9, 2.8, 2.7 | 8.4; 2.4 |
| The Redis port | 21,000 | 10.4, 10.5, 10.1, 10.8 | 366 | 2.3, 2.3, 2.5 | 1.8; 1.7 |
| | 24,000 | 12.5, 12.7, 11.7, 13.4 | 318 | 2.4, 2.4, 2.4 | 1.7; 1.7 |
| | 28,000 | 18.3, 18.6, 15.4, 19.6 | 303 | 2.7, 2.7, 2.7 | 1.9; 1.9 |
| 1,000 Go clients | 11,250 | 12.5, 14.0, 13.1, 14.5 | 656 | 2.4, 2.4, 2.4 | 9.8; 4.8 |
| | **15,000** | **15.2, 19.7, 18.6, 20.5** | 617 | 2.9, 3.1, 3.2 | 12.9; 3.5 |

**With 1,000 clients the sockets take the CPU.** Reading and writing them (`rawconn.move`) took 29% of the profile, and writing alone 24%. With 48 clients [at full size](carts-at-full-size.md#the-profile) both took 4%.
By arithmetic, each of 3,000 connections has a command every 15 ms, so few answers can share a packet. No entry or sync was slow. The generator's lag of 3.5 ms is part of that p99.

## Profile-guided optimisation showed no gain

A CPU profile of a node was given to the compiler as `cmd/larch/default.pgo`. One generator ran both builds in turn, by `--node-binary`, with `--fill none --warmup 4s --duration 8s --rate 22500`.
So no carts were open at first, and none was sold. The last run found no time.

| Build | CPU µs a cart | The p99 of reserves, ms | A clean build on 32 cores |
|---|---|---|---|
| `-pgo=off` | 305, 282, 318 | 14.8, 7.6, 7.9 | 45 s, with 394 s of CPU |
| With the profile | 324, 309 | 8.5, 8.8 | 44 s, with 370 s of CPU |

The host took 3.4 cores from the first run. The runs differ by more than the few percent that we could expect, so a small gain is not ruled out. This rate is also a blunt measure:
the nodes used about 2.4 cores at every rate from 18,750 to 26,250. A better trial would be near the limit, with carts open. The profile was left out.
