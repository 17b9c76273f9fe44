# Regions constrain copysets, and homes only rank leaders

**The problem.** Three replicas in three regions kept every write, but only if each region was called a zone. Nothing said where a store should be led, a distant node was taken for slow,
and ten minutes into a region's outage the others began to rebuild it, which gave one of them every majority.

## Copysets

Ranges go on living on published copysets, which every node can work out for itself. A rule only narrows the sets that its ranges may use.

| Option | Why not, or why |
|---|---|
| Choose nodes for each range, without copysets | Each node would share ranges with all others, which thins out frames and lets any three deaths lose a range. |
| A family of sets for each distinct rule | With three replicas in three regions all families are the same, and each would add eight neighbours. |
| **One spread family, with sets added until each node has three that suit each list of homes; and one local family for each region that `--survive zone` may use** | Chosen. It usually adds nothing. Mending stays idempotent, which 60 random fleets with nine changes each check. |

These were argued, and only the last was built. A region may have any minority of a set, even where one node from each of five would do, so that a home can have its pair.

**Regions count only once every node that holds ranges has one.** If a missing region were one more region, the first two nodes to be labelled would each have to hold every range.
For the same reason a restart without `--region` keeps the old one. Otherwise one forgotten flag would switch all constraints off.

## At every step

A move changes its voters in one joint step, so it is enough that both ends are sound. Repairs take smaller steps, and two of those were not sound:

- A range that is short of voters promoted whichever learner was ready first, which could be a second one in a region.
- Two broken replicas of five were dropped together, which left 2 + 1. They are now replaced in turn.

One check in `Next` refuses any step from voters that survive to voters that do not. The simulator's audit checks the same of every descriptor, from the machines' true regions.
It passes over the changes that its own operators make by hand, which heed no region.

We chose to keep a dead node's place empty rather than fill it from another region. A third copy in the wrong place would make that region's loss stop the range and perhaps lose writes,
where two copies in two regions lose none.

## A lost region

We first meant to keep a lost region's nodes in the copysets once all were marked gone. But they are marked one by one, and in between a fourth region would take their places.
So the directory's leader marks a node gone only if some node of its region has been live for `--replace-after`. That also gives a region that returns the time to come back whole.

## Homes

A home is a rank, which elections, a stop, an ailment and the end of a move all consult. Elections reuse their turns: the voters of better homes simply come first.
Going home does not pay from [the budget](capacities.md), or an operator's second change of a rule would take twenty minutes. A node must have been well for 5 s instead.

**With one replica in each region, no transfer can even out a home's leaders.** Only moving the home's replica can, so such a move is weighed as a transfer too. In a model of twelve nodes and 600 ranges, a home's nodes
end within 15% of their mean. With twice the friction, one was 20% off.

**What failed.** The model came to rest, and nine simulated nodes did not: 7,449 elections and changes of members in 30 s. A node that had agreed to take a replica did not count the leadership that came with it, so
every leader of a home sent its ranges to the same idle node, and then back. The model had hidden that, since its moves take no time. Offers now say when a leadership goes with the replica.

## Distance is not slowness

The neighbours' verdicts leave out a link's [measured round trip](distance.md), but only between different regions. Within one, a link that has been slow for 16 s would otherwise pass for a long one.
