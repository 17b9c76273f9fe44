# A long `STOCK.MGET` first tries all its keys at once, without flights

## The problem

`STOCK.MGET` of 200 keys should run at half the rate of one Redis process's `MGET`. [The last attempt](reads-of-many-keys.md) did not improve the Redis port.

## Where the time went

On a busy machine, the node that was asked spent 3.1 µs on a key, and 0.6 of that on look-ups. The rest was spread over a key queue and a flight for each key, which are over a kilobyte of memory that has left the cache when its answer comes.
Redis spent 0.9 µs on a key in all.

That machine's nodes also worked in rounds of 3 ms, which allow eight callers 2,667 reads a second. Each key had counted as a command, so the rate seemed too high for rounds to be slowing anybody.

## What changed

- The router *glances* at the keys: it sends each read once to the leader that it knows, from one array, and waits 50 ms at most. What that leaves unanswered goes as before, so retries, deadlines and errors have no second copy.
  The messages between nodes are unchanged.
- The command has the pipeline to itself meanwhile, in place of its key queues. So only a command of 8 to 1,024 keys whose client awaits it alone is glanced at.
- It counts as one command towards rounds.

One request for each range was not built. A product's count in 900 stores is in 900 ranges.

## The result

Three nodes shared twelve cores, with 3 million rows. `redis-benchmark -c 8 --threads 2 -r 3000000` asked one node, and then Redis 7.0.15.

| Reads of 200 keys a second | Before | After | Redis |
|---|--:|--:|--:|
| A quiet AMD EPYC VM, side by side | 3,071 | 3,802 | 5,701 |
| An Intel VM whose other cores were busy | 2,721 | 3,991 | 4,992 |

So the port is at 0.67 to 0.80 of this Redis, and was at 0.54 when no rounds slowed it. Redis 8.8, for which a review measured 15,700 on other data, was not run. Against that figure the goal would be missed.

Look-ups are now the largest part, at about 1.9 µs a key, of which over half is searching a page's block. gRPC and the Go client do not glance.
