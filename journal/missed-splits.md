# A replica fetches the splits that it has missed, with or without a leader

## The problem

A node that had missed [a chain of splits](bugs/chain-of-splits-catches-up-slowly.md) got each child only from that child's parent, and only once the parent had a leader.
If the ranges needed that node for their majority, every generation waited for a recovery and an election. Sixty took 11 s, and a thousand over 100 s.

## The options

| Option | Verdict |
|---|---|
| A snapshot for any member that has applied less | Tried earlier. It copied whole ranges after a plain power cut. |
| A snapshot of the first range, once it is in the way of several others | Not built. It frees all descendants at once, but copies each whole. A node that restarts during a sale would copy gigabytes, and a full one could not. |
| Shorter timers for a new child | Not built. Each generation still takes several syncs, and gets nowhere without a majority. |
| **Any member sends its committed entries** | Chosen. A generation costs one round trip and no sync, and no byte that the log would not have carried. |

A replica without a leader asks when a split has just made it, and when its keys keep out another range's snapshot. The second also repeats a lost request.
A member answers only if its descriptor is later, so an ordinary split costs two small messages from each follower. If its log is trimmed, it sends a snapshot.
Merges need nothing more: they raise the epoch too, and replay in the order of the log.

| The chain, and what the other nodes do | Before | After |
|---|--:|--:|
| 60 splits, simulated; both it and another have lost power | 11 s | under the test's 5 s |
| 100 splits, simulated; the others stay, die, reboot, or have trimmed their logs | not measured | 0.2 to 1.1 s |
| 1,000 splits, real processes on tmpfs; another is killed as it starts (one run each, on busy cores) | 1.8 s | 2.3 s |

That last case did not show the bug at all, perhaps since small disks trim their logs early. So the gain is measured only in the simulator.

## What we got wrong

- We had taken "one at a time" for the fault, and looked for ways to get all the children at once. The fault was the cost of a step.
- We expected no snapshot at all where the logs reach. One or two in a hundred still come, presumably offered for a missing child just before its split.
  That was [not as harmless as we thought](bugs/late-snapshot-skips-a-chain.md).

## What is left

The replay is still serial. At a round trip of 30 ms, a chain of 2,000 would take the whole minute. The second option above would mend that, for very long chains alone.
It was [mended otherwise](bugs/long-chain-of-splits.md).
