# An idle node pays for waking, not for working

**The problem.** 120 nodes could not make 20,000 ranges on ten cores. With no range at all they took 7.5 of them.
An idle node with 500 replicas took 0.08 of a core, and woke a thread 1,100 times a second, for 45 heartbeats each way.

Go's profiler shows little of this, since most of it is in the runtime and the kernel. `perf` over 24 nodes gave:

| Of an idle node's CPU | With 500 replicas | With 20,000 |
|---|--:|--:|
| Go's monitor thread | 30% | 6% |
| Go's scheduler, going to sleep and waking | 32% | 10% |
| Heartbeats and their acknowledgements | 15% | |
| Visits to every replica, twice a second | 10% | 57% |
| Quiesced leaders' heartbeats | 3% | 16% |

The monitor thread polls every 20 µs after any announced system call. Nearly every wake-up made one: the steady clock
reads the raw clock once in 10 ms. So did every round's timer, on a busy node.

## What we changed

| Change | Why |
|---|---|
| Those two system calls are raw | They cannot block. |
| Chores fall on multiples of their periods, by the wall clock (`cadence`) | A dozen timers had a dozen phases, and each neighbour's heartbeat another. The clock gives only the phase. |
| They wait on timer descriptors | One of Go's timers wakes the poller twice, since it rounds to milliseconds, and the monitor thread too. |
| The wheel turns at one slot in four, unless an alarm is near | An idle node has only alarms that are ten seconds away. |
| Visits to every replica grow rarer while nothing happens, to one in 8 s (`sched.Lull`) | Lists of changed replicas would have needed a hook in every writer. |
| A starved node without traffic asks for no probes | See below. |

| An idle node, in one run each | Before | Raw calls, multiples and rarer visits | All | Goal: a fifth |
|---|--:|--:|--:|--:|
| Of 24, with 500 replicas: cores | 0.082 | | **0.021** | 0.016 |
| The same: wake-ups a second | 1,086 | | 285 | |
| Of 3, with 20,000 replicas: cores | 0.175 | | **0.067** | 0.035 |
| Of 120, empty, seconds after `init`: cores | 0.056 | 0.024 | 0.028 | |

So both goals are missed. The changes were not timed one by one, and the last row is too noisy to say whether the timer
descriptors and the wheel gain anything. This machine is a VM on which a wake-up costs about 60 µs, so its figures do not
compare with the 0.025 and 0.14 of [earlier builds](earlier-scale.md).

What is left at 500 replicas is the heartbeats' packets, and the listeners' pulses, whose `accept` still rouses the monitor thread.
At 20,000, a third is each quiesced leader's heartbeat. One digest for each pair of nodes could replace those, but they are also what
bounds a follower's trust in its leader, and we left them.

**The price.** An idle node with 500 replicas looks at balance, and begins a background checksum, once in 4 s. With 1,000 or more it is once in 8 s.

## Wrong guesses

- **That probes cost only under traffic.** A node that found itself starved asked its neighbours to probe it, 43 times a second. On a crowded
  machine they then found themselves starved, and asked theirs. It never ended.
- **That an idle node syncs nothing.** The first rule for rest asked for no sync between two passes. Background checksums make one every
  second or two, so no node rested.
- **That more nodes would fit.** 120 nodes with 20,000 ranges now idle on 2.3 cores. But making those ranges takes several times that,
  and they fill 27 GB at `--memory 320MiB`. We ran no more than 120, and none of them under real traffic.

## Making 20,000 ranges

`larch split` stopped once, at 1,200 ranges, for three nodes to give them to 117 others. Those three were then neighbours of everybody, were found
slow, and handed over leaderships in the middle of moves. Members went on changing, and no replica left: they had 770 each when the wait ran out.
We suspect that a move which is undone hands the leadership to a slow node, which hands it back. That was not proved, or fixed.

It now stops at 24 and 192 ranges as well, so no node has more than a few dozen to give away. After 24 s there were 10,700 ranges, and the
fullest node had 300 replicas against a median of 264. The last doubling then overloaded the ten cores, elections kept them overloaded, and `larch split` gave up with 11 to go.
In four steps with pauses, all 20,000 were made in 112 s.

| With 120 nodes and 20,000 ranges | |
|---|---|
| A node's connections: idle; while ranges spread | 22; up to 230 |
| Its messages a second, idle | 99 |
| Its live heap | 30 MB, of which the map of ranges is 20: a kilobyte a range |
| `larch status`, `ranges`, and `verify` of nearly empty ranges | 0.3, 0.9 and 5.7 s |
