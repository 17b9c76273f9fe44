# An overloaded node takes only what its followers can apply, and finishes the carts that it has taken

> [A later change](refusing-at-the-door.md) found what cost the carts, and replaced the two rules about followers.

**State: by the Go client, the latencies meet their goals, at the cost of about a quarter of the carts. The goal of 90% of the best rate is missed, and so are all the goals by gRPC and the Redis port.**

## The problem

Offered more than it could hold, a cluster made fewer carts, and commits took up to 8 s. Our goal is 90% of the best rate, a p99 of 100 ms for accepted commands and for refusals, and a normal p99 within 2 s afterwards.

## Why more load made fewer carts

We read each node's metrics and profile through overloads of one-core nodes. We had suspected the driver's retries, and work for callers who had left. But the rate also fell with every cart in one range, where the driver has no lines to write.

1. **The best rate is borrowed.** Every replica executes every entry, so two thirds of that work is the followers', and comes after the answer. Nodes made 8,900 carts a second for three or four seconds,
   until 4 MiB of entries were waiting. The followers then competed, took half of the CPU, and the rate fell to between 4,000 and 6,000.
2. **Followers then lengthened every step of every command.** One ran for three times as long as it had last waited, and it waited for other such tasks, so its turns grew until Go preempted them. A task waited 20 to 49 ms for a processor.
3. **The limits let go too soon.** A router's throttle and a node's limit each lapsed 100 ms after the last refusal, and the whole excess came at once.
4. **A router sent a refused call through the same queue twice more,** which made both refusals and answers late.
5. **Endings had little priority:** half as much again of the queue on the node, and none in a client's own backlog. Each refusal doubles a caller's pause. A driver's writes were refused like endings, and sent again.

## What changed

| | Before | Now |
|---|---|---|
| A driver's writes | 1.5 times the bounds | Never refused for the load |
| Endings | 1.5 times the bounds | 4 times, and let past a client's backlog |
| A follower that competes | Runs 3 times its last wait | At most 2 ms |
| Calls under way, while followers are behind | At least 60 ms of work | At least 256 |
| Unread input is served for at least | 25 ms | 15 ms |
| A limit, and a throttle, after the last refusal | 100 ms | 1 s, and 500 ms |
| A router sends, for each call that is served | 1.5 | 1.2 |
| A new call that was refused after 25 ms or more | Sent twice more | Reported at once |

## The result

Three one-core nodes shared a VM with much other work. The builds took turns, and the figures are of the last ten seconds of the surge. The shop's callers made three attempts. No answer was wrong.

```sh
larch bench --local --cores 1 --profile larchmont --keys 1000000 --memory 2GiB --warmup 1s --duration 42s \
  --time-scale 50 --fill none --lines 30 --clients 12 --rate 800 --surge 6000
```

| | Before, in four runs | After, in four runs |
|---|---|---|
| Carts a second | 4,765, 5,439, 4,680, 4,747 | 4,060, 3,747, 3,851, 3,401 |
| The usual second's p99 of accepted attempts, ms | 194, 172, 202, 195 | 62, 52, 48, 71 |
| The same of refusals | 150, 150, 182, 150 | 25, 28, 30, 35 |
| Attempts that timed out | 3,034, 2,512, 8,174, 3,924 | 0, 0, 0, 0 |
| The slowest write, s | 7.1, 6.6, 8.1, 7.8 | 0.50, 0.46, 0.48, 0.56 |
| The p99 of writes in the second second afterwards, ms | 3,473, 41, 6,488, 36 | 17, 21, 14, 40 |

The third run after was of a later build. Two earlier pairs, at 6,500 while the machine's load was in the hundreds and the generator lagged by over 200 ms, made 4,442 and 2,698 carts before, and 1,781 and 1,449 after.

**We have not found which change costs the carts.** In single runs, turns of 4 ms with a floor of 25 ms made 3,536, the old turns and floor made 3,896, and sending 1.5 for each served made 2,800. Those differ by no more than the machine does.
Smaller batches are the likely cause, since a round has fixed costs.

## Each change by itself

These are single runs, on nodes compiled without optimization so that three cores could overload them, with carts of 8 lines. Compare only within a group.

| | Carts/s | Accepted p99, ms | Refusals' p99 |
|---|--:|--:|--:|
| **Callers retry for 2 s, which saturated the generator.** No change | 6,064 | 232 | 182 |
| Endings get 4 times the bounds, and no late call is sent again | 6,599 | 219 | 165 |
| That, input served for 15 ms, and a floor of 25 ms of work | 5,865 | 80 | 42 |
| That, and limits and throttles that last | 5,574 | 70 | 39 |
| **Three attempts.** No change, at 8,000 | 5,970 | 189 | 158 |
| All but the two rules about followers | 5,827 | 142 | 94 |
| That and turns of 2 ms, at 9,000 | 7,270 | 113 | 78 |
| That, and no floor while followers are behind (chosen) | 5,153 | 102 | 45 |

## What failed

- **Short turns alone looked like a gain of a quarter, and were a loan.** The followers' lag grew by 50 entries a second for as long as the run lasted, and a failover would have had to repay it.
- **A floor of 25 ms for every node** gave the same latency more simply. But it is less than a call takes on a node that keeps up while its tasks wait, which is [the collapse that the floor was made to end](refusing-without-idling.md).
- **A floor of four waits for a processor** changed nothing, since those waits were 20 ms and more.

## What is left

- **gRPC and the Redis port.** With most of these changes, one run of each had accepted p99s of 212 and 461 ms, and fell to under half of its first rate. No router in the caller's process holds the excess back, so the node reads and refuses two commands for each that it serves.
- **Carts across ranges** were not overloaded on real nodes. A driver's writes count against the limit of their own node. But a quiet node goes on taking carts whose lines wait at a saturated one, until its driver's memory is full.
- Four-core nodes, a whole minute, and the effect of the lower floor on failovers were not measured.
