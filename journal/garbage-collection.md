# The heap may grow to five times what is live, within `--memory`

The settings below were the first. [wake-ups.md](wake-ups.md) says what replaced them once the tail was measured at
high rates.

**Problem.** `--memory` is a promise about the whole process, and collection should cost little within it.

**Choice.** Go's memory limit is 90% of the budget. With cgo it is 65%, because Pebble then takes its quarter from
malloc, where Go cannot see it. Below the limit the heap may grow to five times what is live (`GOGC=400`).

**Measured.** Three nodes of 2 GiB and three cores, 500,000 keys loaded and then 30,000 commands a second, alternating,
on an overloaded machine. One node, about 14 s after it started:

| | collections so far | resident |
|---|---|---|
| `GOGC=100` | 9, 11 | 1.04 GB, 1.06 GB |
| `GOGC=400` | 3, 3 | 1.19 GB, 1.29 GB |

**Wrong guess.** We expected to see the difference in CPU. The collector was not among the 300 largest entries of a
7-second profile under either setting. The likely reason is that the row cache, a quarter of the budget with no pointers
in it, already spaces collections out and costs nothing to mark. So at this rate 400 buys nothing that we could
measure, for 0.2 GB. It stays because that memory is inside the budget and collections are a third as frequent; it has
not been compared at the highest rate. One consequence: resident memory says little about what a node needs.

**Since then** the collector has been paced against the limit, and the limit may give way: see [overload](overload.md).
