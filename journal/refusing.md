# A node refuses commands when tasks wait too long for its workers

**Problem.** Admission was a fixed 2 MiB a core, about 13,000 commands on a node. That is a few tens of milliseconds for rows in memory,
and seconds for cold ones, and it never refused a cached read. Three nodes of two cores, with 48 clients and the shop's callers, were offered
270,000 a second for ten seconds, and then 60,000 again. They timed out 1.15 million attempts and refused 83,000, and had not recovered when the trial ended ten seconds
later. Even 60,000 was more than they held, and the generator was at its own limit, so not all of this was the nodes' doing.

Figures are from small VMs with a slow virtual network unless they say otherwise, and are single runs. [Faults](earlier-faults.md#when-more-is-offered-than-can-be-served)
has the final ones.

## What to measure

Only the last of these was built. The others were argued.

| Signal | Why not |
|---|---|
| A command's whole latency, against its lowest | A distant follower or a slow sync looks like a queue, and refusing cures neither. |
| A frame's age on arrival, from its dateline | A link that becomes slower looks the same, so its clients would be refused until a baseline had moved. |
| Dropping whatever has waited too long, as CoDel does | A write cannot be dropped once it is proposed, and that is before it waits for its row. |
| The wait of an empty task in each pool | Chosen. It sees only this node's own queues, whatever causes them. |

The delay steers a limit on the calls under way, and does not itself decide each refusal. A delay is known late: by the time that a task
has waited 40 ms at three times the capacity, the queue holds 120 ms of work.

There is one rule, with no modes. The limit's ceiling is what a hiccup of 90 ms would leave behind at the usual rate. It shrinks while the delay is above
the target, and grows while it is below. So a hiccup's crowd is served, and a surge is bounded from its first moment.

| In the simulator, three times the held rate of cold reads | p99 of answers, onset included |
|---|--:|
| A hiccup of 120 ms, a response of 250 ms, at least 2,048 calls at first | 114 ms |
| 90 ms, 200 ms, 2,048 | 111 ms |
| 90 ms, 200 ms, 1,024 (kept) | 68 ms |

## Wrong guesses

**That a task in an idle pool waits as long as a message does.** Three local nodes of one core, offered 300,000 a second through Redis pipelines, answered
230,000 and for four seconds refused nothing, though the one that we profiled was 94% busy. The likely cause is that Go runs a goroutine which has just been woken ahead of those that were waiting. A fourth probe now
waits for the network poller, as a message does. The target went from 12 to 18 ms at the same time, since that wait is counted twice on a busy node.

**That the leader's limit was enough for the Redis port.** Parsing and forwarding are much of a command's cost, and come before the leader.
So a node's router has a limit of its own, and refuses a command as soon as it is parsed. We did not measure that change alone. Replies still go in
order, so a refusal is as slow as the answers before it.

**That the held rate is near the capacity.** On these VMs the network's jitter takes most of the 20 ms. Two cores a node held 50,000 a second and
answered 150,000. Through the Redis port and plain gRPC, three times the held rate needed no refusal at all, so we offered ten times as well.

## The sender's part

Callers who try three times turn three times the rate into about seven times the attempts. So each router keeps a throttle for each node, after the
adaptive throttling in Google's *Site Reliability Engineering*: it sends one and a half times what the node has lately served. In a test with ten times
the capacity offered, the node is sent less than twice. The router's own retries stay at one for ten successes.

The client's window remains, for a node that cannot read its requests. It now aims at 50 ms, not 150.

**Loaders.** `redis-cli --pipe` overloads a node by design, and should be slowed. A connection that is 1,024 commands deep counts as a loader, and its calls wait
in the router. More than four on a node are a crowd. A million `SET`s into three nodes of one core took 13.8 and 9.0 s, against 11.5 and 6.7 s
before, with no error. Into a cluster that was overloaded already, 836 of the million were refused. We suppose that they were the first, sent before the pipeline was deep.

Depth was at first counted in commands alone, which was wrong for values above 16 KiB: their connection is read no further at 16 MiB, so it never got that deep.
An independent review found it with one redis-py pipeline on three healthy nodes (four shared cores, `--memory 512MiB`). In three runs, 53, 2 and 2 of 200 `SET`s of
1 MiB were refused, and 365, 302 and 0 of 10,000 of 20 KB, nearly all because the store was behind with compacting. A connection with 4 MiB claimed now counts too.
Three runs then had no refusal, and took about as long. We did not choose 1 MiB, since one large `SET` would then take a loader's place.

## Work that nobody waits for

A frame carries the latest deadline of its calls, and the node converts it to its own clock as it does a write's date. A call that is past it is refused
at admission, before a cold read's look-up, or before being proposed. None of those can have applied, so a wrong clock costs a retry and nothing else.
Calls with no deadline are never dropped, which leaves the rules for `STALE` as well tested as they were. An older node ignores the field.

## What is left

- Plain gRPC pays most of a call's cost before it can be refused. At thirteen times its held rate, a few dozen writes in five seconds ran out of time.
- Cached reads are refused like any others, even when only the disk is short. That keeps the mix, and gives up some free answers.
- Followers' applying is not measured for itself. Beyond 4 MiB it joins the leaders' pools, and shows there.
