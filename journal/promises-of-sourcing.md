# The recorder judges sourcing, listings and crossings

**The problem.** [The recorder](../audit/promises) sent no `CART.SOURCE` and no `CART.LIST`, read no feed with `CROSSES`, and had never met a rule or a region.
An independent review drew P72 to P75 from the manual, and added them to the trials of carts. It had read parts of the source by then.

## How each is judged

| Promise | Check | Why that way |
|---|---|---|
| An allocation | The search for an order of a cart's commands tries every allocation that the lines allow. | An attempt in doubt has no reply to take one from. Lines of up to three keys and three units keep the search small. |
| Passing over a key | Callers who are alone know every answer. In a launch no unit comes back, so a key that was passed over must end with nothing to give. | Among carts that also release, this would need each key's counts during the call. Events have only a wall time that is no promise, so that is not judged. |
| `KEEP` | Each event by which a cart takes units must leave that many. A launch must too. | The launch does not rest on the feed. |
| A listing | It is a read of each cart that it passed, in a second search. | The first search then still blames the cart's own promises. |
| `CROSSES` | It must equal the filtered events of the same cursor. | The whole feed is already judged against the counts. |

## Bugs that were put in

Each met four seconds of the callers of `carts-on-three`, and one kill of all nodes.

| Bug | Caught by |
|---|---|
| Only half of `KEEP` is kept | `safety-stock-taken` 130 times, `launch-oversold` 61, `alone` 196 |
| `KEEP` is one less on a key that the cart holds | `alone` once, `refusal` twice |
| A line that gets exactly its `MIN` is refused | `no-order-fits` 55 times, `passed-over` 12, `alone` 10 |
| A later key with one unit to give is read as empty | `passed-over` once, `alone` once |
| A listing shows the last version tried | `listing/no-order-fits` 1,466 times |
| `CROSSES` drops events with a shortfall | `crosses/differs` 164 times |
| A listing awaits no earlier step | **Not caught.** It was not tried under the faults. |

## Runs

`make promises FLAGS='--duration 0 --seed 1 --trials NAME'`, on four cores of a crowded machine, with the data in memory.

| Trial | Faults | Attempts | Result |
|---|--:|--:|---|
| `carts-together` | 19 | 1,361,281 | P74 broken 3 times, by [a real bug](bugs/listing-overstates-time-left.md). One false alarm, below. |
| `carts-in-regions`, before the fix | 21 | 1,553,366 | P74 broken 13 times. The two that were printed are that bug, and the others were not read. All else kept. |
| `carts-together`, with the fix | 19 | 1,214,995 | All kept |
| `carts-in-regions`, at 8b157b5b | 21 | 4,204,448 | All kept |
| `carts-on-three`, likewise | 19 | 1,173,936 | All kept |
| `carts-on-five`, likewise | 19 | 1,622,587 | All kept |

The last three shared ten cores. The regions have no delay between them.
Judging takes two to ten minutes after the faults, in one goroutine.

## Wrong guesses

- **That `ms_left` binds for every listed cart.** A cart whose versions were all refused shows the refused ttl, and its first grant sets a new one. It holds nothing, so the check now passes over it, and the manual says so.
- **That a `CART.SELL` which is told of the ending did nothing.** It may have been refused, have lost that reply, and been repeated by Larch after the commit. `last_tried` then counts it. The model allowed this only of a reserve. A sale that was made still cannot hide so.

## Times

One or two runs each, on three local nodes of the same crowded machine. They show only the order of size.

| | Redis | gRPC | Go | `larch` | Python | TypeScript |
|---|--:|--:|--:|--:|--:|--:|
| `CART.LIST` of 10 | 1.4 ms | 1.4 ms | 1.5 ms | | 0.8 ms | 1.9 ms |
| `CART.LIST` of 300,000 | 0.8 s | 0.6 s | 0.4 s | 1.2 s | 1.5 s | 1.2 s |
| 100 crossings among 120 events | 2 to 8 ms | 4 to 11 ms | 3 to 4 ms | | | |
| 100 crossings among 600,000 | 1.0 to 1.3 s | 0.8 to 1.3 s | 0.7 to 0.9 s | 1.4 s | | |

`larch export --held` took 0.1 s for 100 rows, and 3.5 s for a million, against 2.8 s without `--held`. `CLIENT LIST` took 26 ms for 2,700 connections.
