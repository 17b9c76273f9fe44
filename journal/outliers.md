# A slow node is found by its neighbours, and stops leading

**The problem.** A node that was stopped for 50 ms in every 100 kept its leaderships, and took the cluster's p99 from about 13 ms to 62.
A slow follower holds up nobody, so the cure is to stop leading. The difficulty is in deciding when: on three nodes, a false alarm puts
half as much again on two nodes whose caches are cold. [Faults](earlier-faults.md#when-a-node-is-slow) has the design and the results.
The figures here are from three four-core VMs with 20 million keys, one run each unless it says otherwise.

## What to measure

We did not time real confirmations and acknowledgements, as first planned. A round of confirmations is forgotten at its first answer, which is never
the slow node's, and an acknowledgement mixes three causes. A node's own clock is no better alone, since it cannot see its link. Probes give
each neighbour the same 43 samples a second at any load, and they stop when traffic does.

A neighbour's delay is what one probe in six reaches, in the best of three successive spells of 0.74 s. Three is the fewest with which a single stall of less than about
0.9 s cannot count, and a spell must be longer than half a second for stalls of half of each second to show in all of them.

## Where to draw the line

| State of a node | Its delay | The other's | Its share of its cores | Its timers, late by |
|---|---|---|---|---|
| Healthy, at 30,000 to 80,000 commands a second | 3 to 14 ms | up to half that | 0.33 to 0.53 | 1 to 6% |
| Overloaded with the rest, at 220,000 | 6 to 8 ms | the same | 0.58 to 0.66 | 1 to 4% |
| Stopped for 50 ms in 100 | 37 to 51 ms | 6 to 15 ms | 0.31 when it was found | 35% by then |
| Beside eight busy loops, at 60,000 | 23 to 34 ms | 7 to 9 ms | 0.22 | 14 to 17% |
| With 30 ms added to its link | 33 to 35 ms | 6 to 10 ms | | |

- **Three times the others** leaves room for healthy machines, which differed by two.
- **That was too high for a shortage of CPU.** The node with the busy loops took 5 s to be found. Late timers together with little use of
  the cores mean that a node is being kept off them, and then twice is enough. It has since been found within 2.3 s, in each of six runs.
- **Wrong guess: a saturated node uses 85% of its cores.** Here it never passed 73%, since the kernel and the VMs' tunnels take the rest. A node now counts as
  merely busy from 60%. That would also excuse a busy node's bad link, so the excuse fails if even its quickest answers are late.

## Wrong guess: a slow log delays a leader's callers

With one node's disk capped at 50 operations a second, its syncs took 80 ms and it handed over within two seconds. But at 126,000 commands a second the p99 had not moved
in those two seconds, since its two followers make a majority. Handing over was all cost, and a long compaction could have caused it.
Late syncs now count at once only if the node's reads from the disk also average over 5 ms. Otherwise they must last for ten seconds.

## A replica that has just handed over still has callers

At 126,000 a second, a starved node handed over in time, and yet the p99 of writes rose to 4.7 s afterwards. Followers apply on workers that give way to
all others, and on a starved node those hardly run. The last writes that it had led were queued there. A replica now
keeps the prompt workers until its callers are answered. In six such spells at 100,000 a second, the p99 then never passed 240 ms; quick refusals
under overload were added at the same time, and we did not measure the two apart.

## The load did go round, once

We relied on the median to keep most nodes from being found slow. Then one node's disk stayed capped for nearly five minutes, on a cluster whose page cache was being emptied, and
its two heirs were overloaded. Beside an idle node they looked slow, and as they were waiting for their disks, they did not seem busy. All three were found slow in turn,
and each looked well again as soon as it was idle. Two rules came of it: at most half of a neighbourhood may be slow, and a node that serves half as much again as its neighbours is
busy whatever its cores are doing. Each has a test in the simulator that failed before; we did not repeat that run.

## Coming back

A node that is short of CPU looks well as soon as it stops leading. In all six runs it was tried again during the twelve seconds of the fault, and in five it was
found slow again before that ended. By then it had taken back at most 17 of some 70 leaderships, and the p99 had at worst doubled or a little more. The probation is 3 s, and grows fourfold
with each relapse. Doubling it was the first plan: in the simulator, a node that is slow only while it leads was then found six times in two minutes.

## Hedged reads were not built

They were to follow if handing over was not enough for stalls of tens of milliseconds. It brought the p99 under such stalls from 62 ms to between 15 and 24, where the healthy
one was 15 to 17. Hedging would help only in the first three seconds, and with stalls too rare to be found. It would not help writes, whose p99 is the higher one.

## A miss: heirs without room

At 126,000 a second, which is 70% of the rate at which these VMs saturate, two nodes cannot always carry the load. In one spell of three, about an
eighth of all commands were refused until callers gave them up, until the slow node was back; in another, some were for a few seconds. Keeping the leaderships is no better when the cause is CPU: without handing over, at only 100,000, callers
gave up 8% of their commands. For a slow link it would be. A slow node could take back as much as its heirs are refusing. That is not built.
