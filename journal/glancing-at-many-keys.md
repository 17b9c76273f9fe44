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
- It counts as one command towards rounds, but as all its keys in the reactor's batch. At first it counted as one there too, and so ran on the goroutine that polls the sockets, which was then busy 85% of the time.

One request for each range was not built. A product's count in 900 stores is in 900 ranges.

## The result

Three nodes shared twelve cores, with 3 million rows. `redis-benchmark -c 8 --threads 2 -r 3000000` asked one node, and then Redis 7.0.15.

| Reads of 200 keys a second | Before | Glances on the poller | **Glances on workers** | Redis |
|---|--:|--:|--:|--:|
| An Intel VM whose other cores were busy, in turn | 2,721, 2,495, 2,723 | 3,991, 3,994 | 4,607, 4,608, 4,280 | 4,992, 4,992 |
| A quiet AMD EPYC VM, once, side by side | 3,071 | 3,802 | not run | 5,701 |

The tool seems to time a run in steps of a quarter of a second, which is up to 8% here. The median read took 1.4 to 1.6 ms, against 2.6 to 2.9 before and Redis's 1.4.

So the port is at about 0.9 of this Redis, and was at 0.5 when no rounds slowed it. Redis 8.8, for which a review measured 15,700 on other data, was not run. Against that figure the goal would be missed.

Look-ups are now the largest part, at about 1.9 µs a key, of which over half is searching a page's block. gRPC and the Go client do not glance.
