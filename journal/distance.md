# Timers follow each link's quickest exchange, and a distant leader keeps more entries in flight

**The problem.** Larch assumed that all nodes are near. An independent review put 60 ms between three nodes. A hot key's writes then took 110 ms, and a write with a token two round
trips. It listed eleven timers and limits that break with distance. The goals were a p99 of 1.25 R + 10 ms, where R is the round trip to the nearest other region; no election and no
transfer when 1% of packets are lost; and every store served again within 3 s of losing a region. A cluster in one room was to be no slower.

Unless it says otherwise, each figure is the simulator's, with three nodes 25, 45 and 70 ms apart and callers in their stores' homes: `internal/harness/sim/distance_test.go`.

## What a round trip is

| Option | |
|---|---|
| A smoothed mean and deviation, as in TCP | It follows queues. An overloaded node in one room would stretch the timers that should notice it. |
| Configured for each pair of regions | One more thing to get wrong, and routes change. |
| **The quickest exchange of the last 16 s, in whole milliseconds, at most 300** | Queues, pauses and losses only add, so this is the distance. It is zero in one room, where every timer is then what it was. |

An idle node holds an echo until its own next heartbeat, which looks like up to 200 ms of distance. We first asked for an answer at once every 2 s. That cost packets, and the extra
messages changed the course of the simulator's scenarios, of which at least five failed. A heartbeat now says for how long it held the echo, as NTP does. That field comes last, where the last
release stops reading, so it needs no format. A router has no heartbeats, and feeds the same `roundtrip.Meter` with the times of its answers.

## Entries in flight

A leader kept two entries in flight, so that writes share entries. The review expected harm from 29 writes a second. It showed at 10.

| Writes a second to one range, R = 45 ms | 10 | 40 | 150 | 600 | 2,000 |
|---|--:|--:|--:|--:|--:|
| p99 before, ms | 86 | 87 | 81 | 90 | 102 |
| p99 now | 49 | 50 | 50 | 53 | 52 |

A larger window alone would not do, by reasoning: a hot range would fill it in a burst, and then wait a round trip. Pacing by a timer would not either, since the replicas' timers are 50 ms coarse.
So one entry for each 2 ms of the quorum's round trip may go at once, and as many again only 2 ms apart. A range that is so busy is visited often enough by its own calls and acknowledgements.
At most 1 MiB is in flight that way. The price is smaller entries, which cost more CPU for each write; that was not measured apart.

A distant follower of a busy range then always lacks dozens of entries, and no leadership could be handed to it. `eligible` and `current` now allow for those. Handing a range with 600 writes a second
across 70 ms holds up its slowest write for 391 ms.

## A token

A write's token was vouched for by its range's voters, before the append. `token revoke` waits for all nodes but one, so any second node's word is as good. A node of the leader's region
is now asked, and the nearest distant one beside it, in case that has stopped. With two nodes in each region, the p50 at R = 25 ms fell from 54 ms to 29.

**A region with a single node keeps the second round trip** for writes that come straight to the leader. We found no safe way round it:

- The append cannot carry the question. An entry in the leader's log may be committed later, whatever a follower said.
- A revocation could be logged in every range, and checked when entries are applied. It would then fail whenever any range is down, which promises less.
- A voucher's word could last for a second. That trusts a clock, and a suspended machine's does not show the suspension.

We looked again, since three nodes in three regions is the commonest shape. These are arguments, and none was built.

| Design | Why it was not taken |
|---|---|
| Followers refuse an entry whose token they know to be revoked | The leader has it durably all the same, and its longer log can win the next election. After a crash it cannot tell an entry that was refused from one that a follower, since dead, took and committed before the revocation. It must keep the second, and must not commit the first. |
| A voucher's word lasts for the leader's term, and `token revoke` makes sure that each range of an unconfirmed node has committed in a later one | That is safe without clocks. But with one node silent, `revoke` would fail while any of its ranges has no leader, where it now succeeds. That promises less. |
| The leader sends an entry first, and writes it to its own log only once a follower has vouched for it and taken it | **This promises no less**, since no disk then has an entry that nobody has vouched for. It would take one round trip and the leader's sync. But a refusal makes the leader forget its log's tail, so it must restart the replica in a new term, which interrupts the range's other callers. A follower that hears of a revocation first would cause that at any revocation under traffic. And tokens would ride in every append, on raft's path and the fast one, and be held back from the log's shared rounds. |

The last is the one to build, if a second node in each region, or a certificate in place of the token, is too dear.

## Lost packets

This machine's kernel has no netem, and a relay hides TCP's losses. So the simulator models them. A dropped message holds up its lane for one or two round trips, and for 200 ms and a round trip more if it is
dropped again, doubling each time. That is harsher than Linux on a busy link. **It does not model the loss of throughput**: at 1% and 70 ms, the usual formula gives a loss-based TCP about 250 KB a second. Use BBR there.

| Round trips added to the limits on silence | Campaigns / new leaders in ten minutes at 1% | At 3% |
|--:|--:|--:|
| 0 | 37 / 0 | 249 / 1 |
| **4** | 3 / 0 | 74 / 0 |
| 8 | 2 / 0 | 22 / 0 |

We had guessed that a false death means an election. It seldom does, since the other follower refuses the pre-vote. Four it is. The judge of slowness first allowed a distant node one round trip,
found one slow within a minute of such losses, and so moved two leaderships. With two, ten runs of five minutes had no new leader.

## Failover

**Stretching the limits first made failover much worse than the stretch.** The slowest command after a freeze went from 0.9 s to 2.4, with eight round trips added.

- The near follower gave the leader up first, and the far one refused its vote, so it backed off. Now a distant node is *overdue* as soon as a near one would be, and that is enough to grant a pre-vote.
- The followers' turns were 150 ms apart, but they gave the leader up as far apart again, and so split the vote, up to seven campaigns for two ranges. A turn now includes that difference.
- A region that cannot hear goes on sending heartbeats, and was given up only when its echoes lapsed. On real processes its slowest command took 2,966 ms. But those heartbeats say that it has given *us* up.
  If it does not echo our answer to that, we give it up too. That gains 300 ms under traffic, and nothing on an idle link.

| The slowest command in seconds, when a region is | killed | frozen | cut off | unheard | deaf |
|---|--:|--:|--:|--:|--:|
| Before | 0.42 | 0.91 | 0.91 | 0.99 | 1.76 |
| Now | 0.45 | 1.24 | 1.17 | 1.70 | 1.96 |

So distant failover is slower than it was. That buys a twelfth of the false deaths.

## On real processes

These are single runs of `larch bench --local --nodes 6 --regions east,central,west`, with TLS, a token, and callers in their stores' homes. All six nodes, the relay and the generator shared three cores of a busy
machine, so the rates were only 150 and 300 carts a second. **The goal's rate, half of what the nodes hold in one room, was not tried.** No answer was wrong.

| | |
|---|---|
| Calm, all stores together | A p50 of 27 ms. The p99 was 50 to 54 ms, where the goal for the farthest stores is 66. |
| West is killed, frozen, cut off | The slowest command took 0.8, 1.3 and 1.8 s, and none was given up. Its stores then took 97 ms. |
| West cannot hear, before the change above | 2,966 ms, with the caller's own pauses. 16 commands of 22,070 took over 2 s. It was not run again. |
| West returns after 38 s | It led its stores again after 6. The slowest command took 360 ms. |
| West returns after 10.5 minutes | It was ready after 1.4 s, and led its stores again within 10 s. |

The long run had two stalls. At the heal, the relay let in every dial of those ten minutes together, and stood still for over a second: 2 commands were given up, and 2,307 never sent. It now drops such dials.
And a few seconds before the tenth minute, writes were slow for 10 s while reads were not. We suspect the shared disk, but did not prove it. A run in memory with `--replace-after` and the followers' patience at 20 s showed no such stall.
The long run was not repeated, and its first minute shared the cores with another cluster.

**In one room** we measured before changing anything more. Three nodes had four cores each, 20 million rows and 12,000 carts a second, with two such clusters on one quiet machine, three times.

| A node is | killed | frozen | cut off | without power | restarted | thawed | reconnected | booted |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The slowest command, in the best and the worst run, ms | 213, 438 | 463, 750 | 442, 758 | 31, 97 | 190, 510 | 146, 459 | 47, 155 | 59, 102 |

No caller who retried for 2 s gave up. The p99 was at its calm level again within 3 s of a cut or a power cut. For a kill and a freeze that could not be told: those trials came first, just after the fill,
and their p99 was often 100 to 200 ms before the fault as well. CPU was 457 to 508 µs a cart, against 464 to 525 without these changes and some others. So nothing was changed for one room.
Full size was not tried. A zone of two of six nodes was cut off once, at 500 carts a second: the slowest command took 379 ms.

## New clients

The review saw a p99 of 800 ms in new clients' first second. **That was its own relay.** For each connection it searched `/proc` for the dialler, which stopped all traffic for 16 ms, and the bench opened 47.
Through our relay the first second's p99 was 70 to 114 ms, against 65 to 80 afterwards.

A real cost lay beside it. A new client asked each range's first voter, and connecting to another region takes three round trips or more, only to be sent home. It now begins with the voter in the region of
the seed that answered first. That was not timed apart.

## What was left as it was

| | Why |
|---|---|
| The router's pauses of 5 to 40 ms | A call has one copy out at a time, so distance paces it already. A leaderless range is asked only every 20 ms. |
| 1 MiB in flight, and one catch-up message at a time | They allow a range 15 and 7 MB a second at 70 ms. We estimate the largest store on sale at 3 MB a second, and ranges catch up side by side. The second has since [become a window](bugs/distant-follower-catches-up-slowly.md). |
| The rounds of package `pace` | A distant packet waits 3 ms at most. |
| Waiting for all to be committed before the fast path resumes | It costs the writes of one round trip in about 12 s a second one, which is below the p99, but [uses up two fifths of its allowance](the-tail-across-regions.md#the-p99). Entering with entries in flight would change that path's argument for safety. |

## The relay

`larch dev --regions` delays bytes in the proxies that `larch chaos` already had. A proxy must know who is dialling, which TLS hid. Source addresses would need aliases of loopback, and searching `/proc` is slow.
So a dialler now names itself in the greeting that precedes TLS. The listener still believes only the one inside. The proxy takes the node's usual port, so a cluster can be given regions without moving.
The bench's callers reach other regions through proxies of their own, by `client.WithAddressMap`. A relay shows neither losses nor slow start, so [a later run](regions-on-real-links.md) used real links.
