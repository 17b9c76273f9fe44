# `/readyz` waits until a node has caught up, and load balancers have a probe of their own

**Problem.** `/readyz` passed as soon as a node had a map of the cluster, before its replicas could vote. Rebooting three machines in turn on its word left 2,450 of 3,020 ranges unavailable.

| Option | |
|---|---|
| A second probe for rolling | An orchestrator rolls on the probe that it balances on, and people would go on using the first |
| Fail while any of the node's ranges is short of a replica | One node's absence would take all of its neighbours out of the load balancer |
| Pass when no local replica is in doubt | A node does not know how far behind it is, nor of ranges that split off while it was away |
| **Ask the leaders until all is caught up, and then stay ready** | Chosen |

Ranges that are stuck for want of a silent node are not waited for beyond five seconds. Otherwise a cluster that is started one node at a time, each awaited, would never start.

**What failed.** The first version took a leader's word that a follower was current, and asked only about ranges in which the node voted. A scenario in which it could take no snapshots
had it ready after 35 s, with six ranges then unable to do without the next node. Its leaders had given up on its replicas and were adding them again, so it was no voter.
And "current" allows 64 entries of slack, which on a quiet range can hide the need for a snapshot. Now the node must apply what the leader had committed, and waits
for ranges in which it is a learner that is needed, or that lack a member.

**Wrong guess.** That a node which is behind stays a voter until it has caught up.

## A second probe after all

We had given `/readyz` to load balancers too. An independent audit left one node of three running, and it went on passing while it refused every command.
Making it fail would stall a cluster that is started one node at a time, so balancers now have `/servingz`.

It could have reasoned from liveness and from the node's own replicas. But a node serves keys of which it has no replica, and a live neighbour need not have a majority.
So it makes real reads, and passes if one is answered. It samples 16 ranges, and can therefore fail a node that still reaches a few of thousands.

## The list of problems

`larch status` showed "0 unavailable" for a cluster that refused every write. Each node now looks for its own reasons to refuse, and the
client adds those of ranges. A limit counts only once it has been met for a while, since a healthy node meets most of them now and then; none was listed in a
run from 40,000 to 120,000 commands/s. For overload we first asked for a whole second. A rolling reboot then had 56,336 attempts refused, most of them within two seconds, with nothing listed. It now takes two looks, a quarter of a second apart.
