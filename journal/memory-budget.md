# Requests and replies claim memory from one budget

**Problem.** An independent audit ran every node out of memory with ordinary reads. We repeated it on 9965a09, with three
nodes of `--memory 512MiB` and two cores, on six cores of a busy 32-core VM. Each figure is from one run unless it says otherwise.

| Flood | Before: peak MiB, and answers | After |
|---|---|---|
| 50 connections to one node, 100 `GET`s of 1 MiB each | 531; 88 of 5,000 served, 9 connections closed | 373; all served |
| 200 connections, likewise | 1,575; 144 served, 150 closed | 393; 19,114 served in 8 s, none refused or closed |
| 200 connections, `GET`s of 64 KiB | 1,019; a quarter refused, 165 closed | 400; none refused or closed |
| 300 writers of 1 MiB | 404; 510 served in 8 s, 17,123 refused, 27 closed | 371; 2,743 served in 10 s, none refused |

There were five bounds, at the Redis port, for gRPC's streams and connections, in a frame queue and in the router.
Each counted memory that was already in use, and then closed somebody. None saw a value between the store and the door.

## Options

The hard part is that a reply's size is not known when it is asked for. None of the first three was built.

- **Claim a megabyte for every `GET`.** A node of 512 MiB could then have 32 reads under way, however small the values.
- **Guess, and correct afterwards.** That is what the Redis port did. A client controls how wrong the guess is.
- **Write unread replies to disk,** as web proxies do. Then nobody need ever be closed, but clients would spend the store's disk and descriptors.
- **A read names its room.** Chosen. It uses a field that reads had spare, so no format changed, and a wrong guess costs one round trip.

A pipeline answers in order, so later replies wait for an earlier one that may itself need memory. With one pool, all
connections could hold later replies and wait for ever. So work ahead comes from memory that nobody waits for, and only a
connection's oldest command waits, in another pool. Replies to other nodes have a third, or two nodes could each fill theirs with
claims that wait for the other.

gRPC buffers a window for every call before a handler runs, and stopping the socket would stop its replies too. We cut the window
from 4 MiB to HTTP/2's initial 64 KiB, and follow the frames to learn a request's size before gRPC asks for the rest.
A call that has begun cannot be held back, so calls beyond the budget are refused. That is the one place where a reader gets `TRYAGAIN` for memory alone.

## What the floods then found

We had guessed that the budget would be the whole of it. It was not.

- **Large writes shut out small ones.** They filled admission, and 190 of 224 stock commands beside the 300 writers were refused.
  A router now has 1 MiB of large writes out to a node, and they must leave part of admission free. None of 295 was refused.
- **Every follower kept its last entry,** through a scratch call's strings, and every reader a block at each level. With 128 ranges of 1 MiB values
  and a slow follower, nodes of 256 MiB reached 475. Without those they reached 273.
- **A refused gRPC call kept 303 bytes until its deadline,** which the caller chooses, even a stranger. gRPC does not cancel such a call's context.
- **Asking is not free.** A leader reads a value to find that it does not fit. Thousands of new connections asked so much at once that
  almost every read timed out. A connection now starts with a few reads, and has more as they succeed.

## Where it stands

| `--memory`, MiB | Flood | Peak MiB |
|---|---|---|
| 512 | 1,000 connections, each 100 `GET`s of 1 MiB | 378 |
| 512 | Eight kinds at once, at all three doors: 640 connections | 399 to 417, in nine runs |
| 512 | 128 ranges of 1 MiB values, written and read, with one node paused nine tenths of the time | 454 |
| 512 | 2,900 connections of ten kinds, 500 of which never read, nearly all to one node | 486, 493, 498 |
| 256 | The 128 ranges | 276 |
| 128 | Eight kinds at once | 123 |
| 128 | The 128 ranges | 167, which is 30% over |

The fourth row was 685 at first, and 525 to 574 after the findings above. Two more changes brought it down: fewer connections
for each MiB, so that some of those 2,900 are turned away, and a collector that makes do with a quarter of headroom
before the process goes over. That node served few large commands. At 128 MiB, what does not shrink with the memory is too much of it.

`larch bench` at 100,000 commands a second, on three nodes of one core, gave these microseconds of server CPU a command, in
alternating runs. The differences are within the noise.

| Through | Before | After |
|---|---|---|
| The Go client | 12.0, 12.3, 13.1 | 12.8, 12.4, 13.0 |
| The Redis port | 15.3, 18.7, 17.6 | 17.1, 19.1, 15.4 |

**Limits.** Clients that stall are found only once they have their turn. Behind 300 connections that each sent half a value, no large write was
served in 25 s; stock commands beside them took 1 ms. The Go client gives a command 5 s, so in a flood its large reads
time out where a Redis client's wait. The smaller gRPC window has not been measured over a long link.

## Descriptors

Clients used to get eleven sixteenths of the limit, while Pebble was told that it could have 8,192 and the log could
need 280. Now those come first, and below 1,024 a node does not start. `/healthz` was starved by the HTTP port's own
limit, at which new connections waited behind idle ones. A new one now displaces the quietest.
