# make check is the quick part of make test, and takes two minutes

**The problem.** `make test` takes about 20 minutes on 28 cores, so a contributor with a laptop had no check that they would run as they worked.

**Where the time goes.** The unit tests of `-short`, without the race detector, took 412 s in all over 96 packages, on four cores of a busy machine. Seven packages had three quarters of that:

| Package | Seconds |
|---|--:|
| `harness/bench` | 71 |
| `harness/sim` | 59 |
| `harness/sim/scenario` | 50 |
| `server/resp` | 40 |
| `server/clientapi` | 34 |
| `cluster/rebalancer` | 26 |
| `statemachine/carts` | 25 |

`make test` runs all of those twice, once under the race detector. It adds over 200 seeds, and 215 tests on real processes, one at a time for each two cores.
Those three parts were not timed, and nor was the whole.

**The choice.** `make check` leaves out the race detector, the long batch of seeds, all but one test on real processes, and four of those packages. It keeps the scenarios, since
most mutants of the core fall to them. It keeps the two ports, which have no other quick test. Marking single tests as slow was the other way; it would have meant editing many files,
and `-short` already means something else, namely what the race detector runs.

The seeds go through `sim seed`, because `sim span` rightly fails a batch that is too small to reach every rare event.

| Step, on four cores | Seconds |
|---|--:|
| Linters | 5 |
| Unit tests and scenarios | 88 |
| Eight seeds | 7 |
| One test on real processes | 18 |
| All | 118 |

That is one run, with everything compiled and every test forced to run. After a merge that had much recompiled, it took 260 s.

`make test` has gained two short tests, those of package `faults` and one in `e2e`. [The Python audit's scenarios](one-fault-runner.md) went to the recorder, which `make test` does not run.
