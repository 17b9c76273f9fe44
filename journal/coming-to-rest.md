# A range moves only for a clear gain, and moves share their flushes

**The problem.** On twelve nodes and more, a few commands took half a second to a second, every ten seconds or so. On
120 nodes replicas were still moving after ten minutes of steady traffic, and on 1,000 they never stopped, with 1,400
connections a node. The two were one trouble: moves hurt, and there was no end of them.

## Why a move hurt

A client was made to print the history of each slow command, and the nodes every event of its range. Twelve four-core
VMs then served 100,000 commands a second, with a sale, while four nodes in turn were drained and filled again.

**Wrong guess.** Half a second to a second is the length of several of our time-outs, so we looked for one being waited
out. There was one, of 300 ms, and it was the least of three causes:

1. **Every landing and every removal flushed the state store**, some forty times a second on the twelve. Each flush is a
   layer that an uncached read must search, and a new leader has nothing cached. Its apply workers were all in `Get`.
2. **New replicas landed on the apply workers**, and waited there for their flush. A node may be receiving 32 and has eight workers.
3. **A newcomer was sent nothing until the next heartbeat.** While old entries are fetched for a follower, raft's appends
   to it are withheld. If it then turned out to have them already, raft went on waiting for the answer to an append
   that had never left. With two such newcomers among the voters, writes waited too.

Now new replicas land on workers of their own. One that comes as tables needs no flush at all: the flush was there so
that a table could not outlive the batch that had made room for it, but keys that no replica occupies were given up only
after a flush. Small landings and removals share one flush every 2 s, on a node that is serving traffic.

| The same 170 s, one run each | Flushes in 10 s | p99 read | p99 write | Slowest |
|---|---|---|---|---|
| Before | 199 to 541 | 61 ms | 440 ms | 3,588 ms |
| After, with the balancing below | 35 to 81 | 14.6 ms | 17.5 ms | 129 ms |

The percentiles are those of the middle one of three generators.

## Why moves did not end

The rule lowers a sum of squares, which must end if the figures are true. But the node with the hottest key serves five
times the mean at 120 nodes, and fifty times at 1,000, and nothing can close that gap. It multiplies the rate of every
other range, so a range whose measured rate flickered was worth sending away at one reading and worth taking back at the
next. A new leader began measuring from nothing, which made the flicker as large as it could be.

- Only a range with a fortieth of a node's traffic is copied for the sake of traffic. The rest is left to leaderships, which are cheap.
- No leadership goes to a node that already serves a quarter more, and a transfer must do good even if the range's rate
  is off by its square root. An heir starts from the rate that the last leader measured.
- Rates are weighed against the median neighbour. With the mean, a hot key's neighbours valued them less than the others did,
  and in the model one or two leaderships a round went to and fro for ever.
- Other ranges are copied only for a node that is a tenth off its share. That is a band in which nothing moves, whatever the sums say.
- Bytes count in full only from 4 GiB a node. Below that, the ids of one hot key outweighed everything else.
- Only a leader with 15% more than its share asks strangers for their loads in every round. Each one asked is two connections for 30 s,
  and every leader with a move to make had been asking 24 a round.

## A node that joins

It caused three to five times its share in copies. Its four donors each lost a fifth of their replicas, and were made
up from afar at two or three copies a range. In the model, with 200 replicas a node and joins one after another:

| Attempt | Copies for each replica that the newcomer ends up with, at 12 to 120 nodes |
|---|---|
| The band of a tenth, and friction for each copy | 1.9 to 5.6 |
| And eleven donors, each with a twin of one of its copysets | 1.7 to 3.2, and a node's leaving ended 14 copysets |
| Eight donors, and no move of two copies while one of a single copy will do | 1.1 to 1.8 for the first three joins |

The twins share their partners, so the newcomer has at most twelve neighbours. **A miss:** there is room for only so
many twins. Once a cluster has grown by a tenth to a quarter, one node at a time, a join costs up to 2.9. And the band
has a price: replicas end up within 10% of the mean, where they were within 5%.

## Sweeps

When 27 clients read through all keys, each range was hot for a moment on both sides of a key, and 20,032 ranges became
24,575. One key must now divide every sample for 1.25 s. In the simulator, ten readers that made 25 ranges of 8 now split
none, and a range that stays hot is split and published after 4.7 s, where it was 3.1. A slower sweep still splits.

That sweep still split a range with 3 seeds of 150. It was all but past the key, and the last sample had 22 to 27% of its 50 keys below it by chance, where 20% is asked for.
A longer trial would delay every sale. So only a trial whose samples differ by over a fifth goes on, for up to twice as long.
