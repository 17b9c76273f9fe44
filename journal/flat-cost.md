# Does a cart cost the same in a larger cluster?

## The questions

They were written down before any machine was borrowed. On one machine, 24 nodes share 32 cores and one disk, and their packets are loopback's.

Each server has the share that it would have of the whole shop on sixty: four cores, 45 replicas of stores of 40 million rows, and 1,500 carts a second.

| Question | The answer that we expect |
|---|---|
| With a client for each store, do CPU and packets a cart grow from 6 servers to 24? | By about a tenth. A node has 15 clients at either size, but shares ranges with eight peers in place of four. |
| With clients that serve any store, one for each server? | Packets double, since each client's commands are spread over four times as many connections. |
| Without the rule? | A cart costs twice as much on 6, and more again on 24, where its lines lie on more nodes. |
| Does anything else grow? | Connections. The directory stays idle, and leaderships rest. The busiest node has 1.3 times the mean traffic. |
| Do 1.8 billion rows fit a disk of 32 GiB, and how long do they take to load? | They take 13 GB, and 15 minutes. |
| Is a dead machine rebuilt within two minutes? | No. We expect three, as before. |
| Does a zone's loss, or its return, make callers give up 1 command in 10,000? | No. |
| What gives out as the rate rises? | The busiest node's cores, at about 3,500 carts a second for each server. |
