# The Python and TypeScript packages own their retries, and send a batch in waves

**Problem.** A review that tried Larch as a retailer would found that a Python caller needed about 22 lines to retry safely, matching error strings. Our own example was those
22 lines, and it was not truthful either: after an `UNKNOWN` and then `TRYAGAIN`s, it raised the last `TRYAGAIN`, which says "not applied".

## What an error may claim

Each call remembers when its first copy was sent that may have been applied. Nothing clears that. We first thought that only `TRYAGAIN` could hide it, and then listed the other replies.
`NOAUTH`, `NOPERM`, `ERR` and `NOHOLD` are not recorded, so a copy that waits in a frozen node can still apply after them. After a doubt, they all end as "unknown".
That is too cautious for an overflow, which is recorded but is worded as `ERR`. A repeat of the call then gets the definite answer.

"Retry until the deadline" spoils its own answer. A range without a majority refuses after 2.5 s, so the last attempt is nearly always cut short, and a write that was refused
three times ends as "unknown". So a write that is still certain begins no attempt that would probably be cut short. The spare time was first 100 ms, which a busy machine can
exceed. It is now half a second, or a fifth of the timeout.

## The cluster and its id window

The Redis port showed neither, so `INFO` gained `larch_cluster_id` and `larch_id_window_ms`.

| Option | Why not, or why |
|---|---|
| A fixed cap on retries | The window can be as short as 1 s. |
| The window as of connecting | An operator can shorten it while a connection lives. |
| **Ask before each repeat of a write in doubt** | Chosen. It costs a round trip on a rare path. |
| Believe a cluster only if most addresses answer | A client of two addresses could not start beside one dead node. The Go client escapes that because a survivor lists its peers, but nodes do not know each other's Redis ports. |
| **Ask all addresses once, refuse any disagreement, and check every later connection** | Chosen. A lone stranger at the start is believed, unless `cluster_id` is given. |

## The order of a batch

The port promises that no command on a key applies after a later one. It does not promise that a later one is refused with an earlier one. So `RESERVE` can get `TRYAGAIN` while the
`COMMIT` behind it runs.

| Option | Why not, or why |
|---|---|
| Pipeline all, and resend what failed | Applies the first command after the second. |
| Pipeline all, and do not resend what was passed | After a broken connection, nobody knows what was passed. |
| A mode of the port in which a failure refuses the key's later commands | It would be safe and fast, but every place that refuses a command would have to take part. Not built. |
| **Waves: a command waits for the answers to earlier writes on its keys** | Chosen. It is free for distinct keys. Twenty writes on one key take 17 times as long as a bare pipeline. |

`ordered=False` is for callers whose writes commute. It brings that case to 1.07 times the bare pipeline.

## The libraries

In Python the logic is coroutines over a small runtime. The blocking runtime never suspends, so one `send(None)` runs a call. Generators that yield requests for I/O would have done
the same without types, and an event loop in a thread would have added two hand-overs to each call. Neither was built.
We use redis-py's connections, and not `redis.Redis`: that has the resending, and its pool cannot tell "never sent" from "sent and lost".

In Node we took node-redis, which resends nothing and can return numbers as text. ioredis would need its resending turned off. Calls share a connection, as they do in the bare library.

## Speed

These are medians of the package's time over the bare library's, in alternating runs, on three shared cores of a machine with a load of 30 to 57. The noise is large: single pairs
range from about 0.7 to 2. Each row's change was made alone, except where it lists several.

| Case | Change | Ratio |
|---|---|--:|
| Python, batches of 500 | First version | 1.21 |
| | No waves for distinct keys, no search for errors after the last wave, and two cheaper checks | 1.01 to 1.11 in three runs |
| TypeScript, 64 callers reading | First version: five layers of promises, and a timer for each call | 2.0 |
| | A first attempt by callbacks, and one timer for each connection | 1.42 |
| | The waiting calls in a linked list, and not a `Set` | 1.43; but CPU fell from 10 to 14 µs a call to 5 to 9 |

We had guessed that the `Set` was free, and a profile of the main thread agreed. Only the process's CPU time showed otherwise. We suppose that its discarded tables kept young objects
alive for the collector's other threads. The bare library takes 3 to 5 µs of CPU for such a read, and about 1 µs more if it returns exact counts.

So the goal of a fifth is missed for many concurrent reads in TypeScript, by about 3 µs a read, and for ordered writes on one key. Batches of reads in TypeScript are at the limit:
1.17 to 1.23 in four runs.

## Tests

The expectations are written once, in Go, and a small driver in each language runs them. Thirteen faults were put into the packages in turn, such as forgetting a doubt, retrying `STALE`,
dropping the waves, and reusing a connection that timed out. The tests caught each, in every client that had it.
