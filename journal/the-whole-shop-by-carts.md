# The whole shop by carts

## The questions

They were written down before any machine was borrowed. [Two fifths of the shop](flat-cost.md) have been run by carts, with every store in one range.
The brief's own size has not: 36 billion rows in 20,000 ranges, at 90,000 carts a second. One machine holds a fortieth of those rows, and has no network.

The run has 900 stores. Every third is kept together, and each of the others begins as 33 ordinary ranges, which makes 20,100. Each generator has stores of only one kind, so the two are timed apart.
It trades for 20 minutes with TLS and tokens, and every answer is checked. [`compare/fleet.sh`](../compare/README.md#a-fleet) runs it.

| Question | The answer that we expect |
|---|---|
| Is any answer wrong, or does any replica differ? | No |
| Do 60 servers of four cores answer 90,000 carts a second? | Yes, with under half a core idle on the mean one |
| What do ordinary ranges cost, beside a store that is kept together? | Twice the median latency, and most of what is given up |
| Are under 1 in 10,000 commands given up while nothing happens? | No: 1 to 10, from the machines whose hosts take most |
| Does a sale split its hot ranges? | Only the first range of each ordinary store, which has the carts' names. No store that is kept together splits. |
| How long does the load take? | 30 minutes, against a limit of 12 |
| Is a dead machine rebuilt in 60 s? | No: 120 to 200 s, against a limit of 18. A thousand small ranges should spread over more receivers than 45 large ones did. |
| What does a zone's loss cost, and its return? | 10 to 100 in 10,000 in the minute after each. It catches up within 60 s of a minute's absence. |
| Does `larch verify` end in 260 s? | No: 300 to 400 s, with the slowest machines as its tail |
| How does the p99 compare with the floor's? | Three to five times as long |
| What gives out first as the rate rises? | The cores of the slowest servers, at 130,000 to 150,000 carts a second |
| Does anything grow with the cluster? | The tail, and the time that 900 clients take to fetch the map. The directory stays idle. |

## A rehearsal on twelve machines

These questions were also written down beforehand. One machine cannot answer them, since its cores are not taken away by a host, and its packets are loopback's.
Twelve servers are the fewest with which a zone has room for a dead neighbour's share and a range has a choice of copysets. They have the whole shop's 15 stores and 1,005 replicas each, but few rows.

| Question | The answer that we expect |
|---|---|
| Which rate holds, if the p99 is left out? Not even the floor holds 20 ms on such machines. | 2,500 carts a second for each server, so that 60% of it is the whole shop's 1,500 |
| At 60% of it, with callers who wait 2 s, are under 1 in 10,000 commands given up in ten calm minutes? | Yes, if a pause is no longer taken for an overload. On 24 such machines it was 4. |
| And through a zone's loss and its return? | No: 5 to 50. It was 111. |
| How many leaderships move in a calm minute? | About 50 of 4,000 |
| Do four cores and 24 GB of disk suffice for a server of the whole shop? | Yes, with a history of five minutes |
| Does every step of the run work on real machines? | Yes |
