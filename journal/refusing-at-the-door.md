# An overloaded node refuses at its ports, keeps its batches large, and gives followers longer turns

**State: by the Go client the usual p99 is under 100 ms. By the Redis port and gRPC it is 125 to 160 ms, which misses the goal. All recover within 2 s. Whether a minute's overload makes 90% of the best rate is not shown.**

## The problem

[The last change](admitting-carts.md) bounded the Go client's latency at the cost of a quarter of the carts, and we did not know why. By gRPC and the Redis port, answers took seconds.

## Method

Three one-core nodes had the shop's carts on a million rows, and the generator had five to nine other cores. Figures are of the last 70% of an overload of 16 or 20 s, and a p99 is that of the usual second.
Callers made three attempts: the generator was built without its 2 s of patience, with which it gave out before the nodes did. No answer was wrong.

```sh
larch bench --local --cores 1 --memory 2GiB --profile larchmont --keys 1000000 --time-scale 60 --fill none --id-window 24h \
  --clients 12 --rate 3000 --fault overload --fault-for 16s --duration 19s --surge 22000 --timeline run.csv
# And --via redis-streamed or grpc-frames, with --connections 12.
```

On an AMD EPYC VM, the usual second's p99 was 19 ms at 9,000 carts a second by the Go client, and about 30 at 7,000 by the other two. So the loads below are at least twice the held rates.

## Where the CPU went

1. **Small batches cost the carts.** While followers were behind, a node admitted 256 calls. A node is about 90% busy at any rate, since a round, an entry and a follower's turn have fixed costs:
   from 7,000 to 9,000 carts a second, each more cart took about 105 µs of the three nodes, and the average one 260 to 305. So refusing more freed next to nothing.
   With that one rule taken out, the Go client made 18,900 of the 20,000 offered in place of 10,400. About a tenth of that was borrowed from the followers.
2. **A refusal cost half an answer.** It was parsed, queued by its key, and given a flight under the router's lock. That is why refusals were capped at two for each call admitted, and callers who try three times need three or more. Beyond the cap, the excess stood in the sockets.
3. **A streaming Redis client was taken for a bulk load,** and was never refused at all.
4. **The generator adds work in an overload.** It keeps its share of writes, so the endings of refused carts become other writes: 4.1 writes a cart in place of 3.5. We left that as it is.

Work for callers who had left was not a cause: a call past its deadline is dropped before its look-up.

## What changed

| | Before | Now |
|---|---|---|
| Redis and gRPC commands are refused | In the router | In the port, by the command's name. The router has no admission. |
| A Redis refusal | A task and a key queue | A count on the pipeline's last task |
| A gRPC reply's headers | Looked up in HPACK's table | Repeated while the table is unchanged |
| Refusals for each call admitted, at most | 2 | 12 |
| The floor of calls under way | 60 ms of work, and 256 calls from 4 MiB of followers' backlog | Falls evenly from 60 ms, to 256 calls at 6 MiB for routing and at 12 for serving |
| A competing follower's turn | 2 ms | On a node that refuses, 1 ms more for each MiB beyond 4, up to 8 |
| A call that a node has routed | As any other | Twice the bounds, so that the excess is refused before it is forwarded |
| Reserves | As reads | One more for every 32 calls has an ending's bounds, and throttles pass 1.5 times as many |
| A deep pipeline is slowed and not refused | Always, up to four | Unless it mixes reserves, endings and other commands |
| A cart with a line at a node that is far behind | Taken until the driver's memory was full | Refused while over 60 ms of this node's calls wait there |
| Commands that count towards rounds | Forwarded ones too | Those of the node's own clients, whom alone rounds delay |

The last but one is shown only by a model, in `router`'s tests. Our overloads were even, and we do not know that it ever acted in them.

## The result

These are from a 32-core Intel VM whose other cores were busy, with the nodes' folders in memory. The first two builds took turns. The third followed at once, and is the one that was kept.
A cell has carts a second, and then the p99 of accepted attempts in ms.

| Offered | Before | With a fixed floor of 35 ms | **With the floor that falls** |
|---|---|---|---|
| Go client, 22,000 | 14,486, 76; 13,660, 47; 15,082, 59 | 18,454, 92; 17,470, 99; 17,517, 96 | 19,441, 82 |
| Redis, streamed, 17,000 | 11,090, 1,860; 12,076, 2,032; 10,943, 1,753 | 12,442, 206; 11,242, 287; 10,630, 276 | 12,295, 142 |
| gRPC as bare frames, 14,000 | 7,527, 153; 6,535, 156; 8,043, 150 | 8,577, 154; 7,945, 157; 9,308, 156 | 9,871, 143 |
| Go client, `--no-rule`, 10,000 | 8,783, 61; 7,872, 64; 9,591, 59 | 9,663, 129; 9,410, 121; 9,898, 99 | 9,746, 79 |

- Refusals had p99s of 48, 154, 144 and 50 ms. In the second second afterwards, the p99s were 16 to 27 ms.
- Redis pipelines that await their replies are not refused, and made 13,552. Taking that as the port's best, the streamed client made 91% of it, and on 48 connections 97%, at a p99 of 120 ms.
- **Most of the gain in carts is the favour to reserves.** By the Go client, commands answered rose only from 191,000-209,000 a second to 221,000. By Redis they fell from 152,000-163,000 to 140,000.
- **The cost is a longer queue.** In its worst second the Go client's p99 was 236 ms, and 27,000 attempts timed out in 11 s. Before, that was 1 to 7,400.
- With the fixed floor and no rule, the followers' backlog grew from 4 to 13 MB in ten seconds. With the floor that falls it reached 5.6.

### For a whole minute

One run each of the build that was kept, with `--fault-for 60s`. The build before was not run for so long.

| Offered | Carts a second | Accepted p99: usual second, worst | Refusals' p99 | Timed out in 42 s | The p99 2 s afterwards | Followers' backlog, MB |
|---|--:|--:|--:|--:|--:|--:|
| Go client, 22,000 | 14,528 | 80, 131 | 40 | 43 | 20 | 6.0 to 6.1 |
| Redis, streamed, 17,000 | 8,668 | 126, 233 | 128 | 1,482 | 18 | 3.9 to 4.2 |
| gRPC as bare frames, 14,000 | 6,670 | 159, 184 | 191 | 244,483 | 19 | 4.1 |
| Go client, `--no-rule`, 12,000 | 6,890 | 102, 131 | 31 | 12,362 | 10 | 7.4 to 6.6 |

**These rates are a quarter to a third below those of 16 s.** The backlog is steady, so they are not borrowed. The store is also older, and the machine may have been busier. We did not measure the best rate of a store of that age, and so cannot say what share of it they are.
The generator left 52,835 of gRPC's commands unsent, and one expiry was late without the rule.

## The interfaces without an overload

One trial of 5 s at each rate, on three four-core nodes with 3 million rows and a young store. The generator had seven cores. A cell has the worst of the four p99s in ms, and then the CPU µs a cart.

| Carts a second | 7,500 | 15,000 | 22,500 | 30,000 |
|---|---|---|---|---|
| The Go client | | 4.1, 387 | 5.6, 325 | 8.1, 256 |
| The Redis port | | 4.7, 432 | 6.6, 344 | 16.1, 293 |
| With TLS and a token | | 23.2, 263 | 41.5, 251 | 23.4, 251 |
| From 1,000 Go clients | 1.2, 1,012 | 29.3, 459 | 48.1, 361 | |

No row found its limit. At 30,000 the Redis port took 14% more CPU than the Go client, and TLS none that we could see. The last two rows say nothing of latency, since the generator lagged by 9 to 30 ms in four of their six trials. With 1,000 clients it had used up its cores.

## What else was tried

These are single runs on the EPYC VM, whose host took CPU from some of them. Only large differences count. All have the refusals in the ports, and but for the last row no favour to reserves.
[The patch](patches/thinning-by-debt-and-long-rounds.patch) has the variants.

| | Go client, 24,000 | Redis, 16,800 | gRPC, 12,000 |
|---|---|---|---|
| A floor of 60 ms, in rounds of 9 ms | 14,756, 132 | 8,608, 737 | 6,274, 170 |
| A floor of 35 ms | 13,255, 82 | 8,531, 172 | 6,741, 174 |
| That, in rounds of 12 ms | 14,302, 93 | 8,706, 170 | 6,916, 167 |
| Refusing a share that grows with the followers' backlog, in rounds of 12 ms | 11,813, 60 | 7,145, 99 | 5,085, 78 |
| That, with followers that compete, and 1.5 times the odds for reserves | 13,749, 86 | 10,500, 114 | 7,772, 146 |

- **Refusing by the followers' backlog** alone met the latency goal by every interface, since no queue then stands in front of a command. But it made a sixth fewer carts, or worse. And a node that is catching up, or that follows one hot key, has such a backlog without
  any overload, and would refuse nearly all its callers. We found no simple way to tell those cases apart. It is the thing to try next.
- **Longer rounds in an overload** gained 2 to 8%, which is within the noise, and clients would have had to learn a new period.
- **Twice the bounds for every reserve** made 12,098 carts by Redis, and served 1,000 reads a second. So the favour is rationed.
- With four cores a node, 20 million rows and the floor of 35 ms, the Go client made 51,214 carts of 70,000 offered, at a p99 of 86 ms. The build before made 48,495 of 55,000, at 70.

## What stands in the way

- **A gRPC refusal still costs about 2 µs,** in HTTP/2's frames and headers. With three refusals for each answer, the connections' turns took 31 to 39% of a node, and could not keep the sockets empty. The rule that refuses a call after half its timeout then sets the p99.
- **A routed command waits about a dozen times for a processor,** on two nodes, and each time behind followers' and merges' turns. The four waits that a node measures added up to 24 to 39 ms.
- Four times the held rate, callers who retry for 2 s, and the full-size store were not measured.
