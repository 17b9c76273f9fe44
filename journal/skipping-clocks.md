# Before a merge, a busy range's clock skips a stretch that it has announced

## The problem

Two ranges' clocks must meet in a merge, and [the slower one leapt](time-across-merges.md), with all its live holds rewritten in the merge's entry. That was refused above 10,000 holds,
or 4,096 on one key. A store has up to 400,000 open carts, so one that had split for a sale might never have come together again.

## The options

| Option | What happens |
|---|---|
| Drop the limit | We tried this first, and expected half a second. In a test of the state machine on a busy machine, the entry took 2.5 s of processor time for 400,000 carts, and 1.3 s for as many single holds. No one part took a third of that. One key's change can also outgrow a page of the history. |
| The faster clock waits | Its holds are late by the difference, which can be hours. |
| Each replica prepares the rewritten runs beforehand | The history's changes are named by the merge's logical time, which is not known beforehand. |
| The keys behind a cursor go by the new clock | Every use of the clock would need a key: settling, ids, readers, the driver. |
| Postpone the holds in batches, and leap afterwards | A hold that falls due in between is late by the whole leap, and so are all of them if the merge is given up. |
| **Announce the stretch that the clock will leave out, and move only the deadlines beyond it** | Every deadline keeps its real time at each moment. Only the places that set a deadline or tell the time left must know. |

One entry says that on passing a time some seconds ahead, the clock will gain the difference. Until then each entry moves a few deadlines, in the order of their names, and a command that
sets a deadline behind that cursor allows for the stretch itself. A single hold is moved as an extension would move it, so a key may have any number.

**The steps ride on ordinary entries,** at 400,000 pairs a second of the range's clock, with a moved one counting as eight. Entries of their own would need a leader to drive them, would take
a minute at a round trip of 70 ms, and would stop at a failover or a split. An idle range asks for entries as it does for its expiries. If the steps have not ended when the time comes,
as after an outage, that entry does the rest, in format 11.

The skip does not belong to the merge. Once it is over the clocks are within 50 ms, and an ordinary attempt needs no leap. A range with at most 1,000 holds still leaps in the merge's entry,
which is quicker. A store's 400,000 carts should take about 25 s, of which the steps have half.

## No entry takes more than a step

Format 11 trusted an estimate, counted items and not bytes, and left the rest to one entry. [Each of those stopped a range](bugs/skip-stops-range.md). Only the options in bold were built.

| When the steps are late | What happens |
|---|---|
| One entry does the rest | The range stops for seconds, and overruns its memory. |
| The clock stands still until they end | Every hold is late, and each new deadline must allow for the debt. |
| The stretch is put off | Deadlines that were moved would have to be moved back, which is as much work again. |
| **The clock runs on, and skips when they end** | Nothing new is stored. Only a deadline that was moved and falls due meanwhile is late. The steps go three times as fast. |

| To know the work beforehand | What happens |
|---|---|
| Correct the count of holds after a split | It says nothing of bytes, nor of ended holds. |
| The leader surveys the range | It needs a worker and a state of its own, and begins again at a failover. |
| **The steps first go through the names, and only count** | The stretch is placed beyond every deadline meanwhile, so no other code knows of that stage. It adds an eighth to the work of small holds. |

| To pass holds that have ended | What happens |
|---|---|
| Count the pairs that `ScanSince` looks up | Replicas compact apart, and would end a step at different names. A leader may count so, and does, to choose between a leap and a skip. |
| Read all the ids in order | Every replica sees the same ones, but a store has a day's sales there. |
| **Read the rows, and the ids of each key that has single holds** | The same on every replica. A key with a live hold costs all its ids, and a range of a million rows waits about 8 s longer, by the steps' rate. |

A step moves at most 1.3 MB. We first wrote a short cut for a range whose calendar has no holds, and took it out: a wrong calendar would then end a hold early.

## What it costs

A restore to a moment within those seconds knows nothing of the stretch. The deadlines that had been moved are then late by the difference. None is early, since the history learns of the new clock only after all have been moved.

## How it is tested

`apply.TestEveryDeadlineKeepsItsRealTimeWhileTheClockSkips` makes and extends holds and carts throughout a skip, with a restart, an outage, a split or a merge in its midst, and judges all that callers are told by real time.
Six mutants break its rules. Half of the simulator's seeds skip for a single hold, and the scenario `merge-of-many-holds` merges 10,500 holds of one key.
