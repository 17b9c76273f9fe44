# A read of many keys starts all its calls together

> The Redis port [has since become faster](glancing-at-many-keys.md).

## The problem

An independent review measured `STOCK.MGET` of 200 keys, on 8 connections, at 2,160 a second, and one process of Redis 8.8 at 15,700. The goal is a half.

## What we found

The figures are reads of 200 random keys a second, by 8 callers, from 3 million rows. `larch dev` and the callers shared twelve cores of an AMD EPYC VM, and the builds took turns.
The Redis port was driven by `redis-benchmark -c 8 -r 3000000`. The host disturbed the third turn of both builds. The second build ran beside five storage benchmarks on other cores, which we should have avoided.

| | Before | With all three changes below |
|---|--:|--:|
| gRPC | 2,033, 1,950, 1,293 | 2,830, 2,701, 1,423 |
| Go client | 3,374, 2,947, 1,922 | 2,901, 2,793, 1,353 |
| Redis port | 3,217, 2,702, 1,914 | 2,310, 2,571, 1,412 |
| Redis 7.0, by `MGET` | 6,353, 8,315, 4,524 | |

A second pass of the new build, with rounds turned off and the other benchmarks ending, gave 3,674, 2,900 and 2,372 by gRPC; 3,479, 2,963 and 2,464 by Go; and 2,911, 2,529 and 2,343 by the Redis port.

So on this machine the Redis port stood at 0.32 to 0.51 of this Redis before any change, and **we did not improve it**. No node used more than 2.3 of its four cores, so the callers wait for
something else, which we have not found. Each key is a call of its own, and costs the node that is asked about 2 to 4 µs. One request for each range would be the next thing to try.

| Change | Verdict |
|---|---|
| `Router.StartAll` starts the calls of a `StockGetMany` together. By gRPC each key had a look-up and a term check of its own. | Kept. gRPC gains about two fifths. The Go client shows no gain here, and a fifth in one run on two cores. |
| [Put every longer period of rounds on trial](patches/every-period-on-trial.patch) | Left out. See below. |
| [Use a Redis command's parts again](patches/pooled-parts.patch) | Left out. It spares 44 KB of garbage a command, but no CPU that we could measure. |

## What we got wrong

On two busy cores the nodes worked in rounds of 3 ms, which allow eight callers 2,667 reads a second. That is close to the review's figure, so we took it for the cause.
In a model, backing off from such a period gained over twice. But on the quiet machine the old build had no rounds under this load, and the change had nothing to gain.
It may still help on a machine that is busy with other work.

## Pipelines of `SET`s

One connection's pipelines of 100 were reported to be 3 to 8% slower than in format 9. Our three pairs of runs on two busy cores varied by more than that. In a profile of all three nodes,
applying took 0.55 s then and 1.0 s now, and the followers' executing of every entry is most of the difference. That is needed for safety, so we changed nothing.
