# Making a seed cheaper

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

**The problem.** A release should pass 100,000 new seeds. A seed [once cost 0.14 core-seconds](simulator.md), and had come to cost 1.5 or more: it has twice the faults and
twice the simulated time, a storage engine of our own, and raft as a second judge of the fast paths. We wanted 0.5, without simulating or checking less.

**The result is a miss.** Seeds 1 to 100 went from 1.87 core-seconds to 1.54, with the two builds side by side. All 100 kept their digests, commands, faults and counts of events.
So 100,000 seeds take about 43 core-hours.

Every figure here is from one run on a virtual machine whose load average was 40 to 70. There one seed's cost varied by half from run to run, so we pinned the variants
to one core, and ran them at once. Even so, a difference below 5% means little.

## Where the time goes

A seed allocated 470 MB, in 2.3 million objects. This table charges the runtime's and the libraries' time to the package of ours that called them.

| Package | Share | Above all |
|---|--:|---|
| `statedb` | 24% | The planner of compactions, in the one seed of fifteen that has a file for each row |
| `replica` | 14% | A new `RawNode` for each cross-check of a fast path, 9% |
| The collector's own goroutines, and the scheduler | 7% | |
| `sortedrun` | 6% | |
| `liveness` | 5% | Heartbeats |
| The simulator's disk, world, audit and network together | 14% | No function has 1% |

We had guessed at hand-offs between coroutines, the two forced collections, and traces that nobody reads. None of them stood out.
The simulator mostly runs the product, and the profile is flat.

## What each change gained

| Change | By itself | Kept |
|---|---|---|
| The planner keeps no map and no copy for each file, and looks at none if no pass has begun | Seed 37: 6.2 s to 5.4. Ordinary seeds: nothing | Yes |
| It tries the oldest file before it sorts the others | Seed 37: 5.4 s to 4.5. With both, seed 67 went from 23.6 s to about 12 | Yes |
| A neighbour's delays stay on the stack | 1% of the bytes allocated; too little to time | Yes |
| No sampling for the memory profile | 2% by the profile, and 4% by the clock | Yes |
| Freed memory stays mapped (`madvdontneed=0`) | 4,000 page faults a seed, from 14,000; system time halves | Yes |
| Huge pages, without that | 14% worse, and nearly as many faults: the runtime gives the pages back in pieces | |
| Huge pages, with that | 5 to 7%, and 1,100 faults | Yes |
| Collections forced only once the heap has grown | From 4% worse to 1% better | No |
| A ballast of 30 or 300 MB, for 100 | Within 3% | No |
| No asynchronous preemption | No gain, and the watchdog could not stop a tight loop | No |
| A profile-guided build | Unknown. The linker of Go 1.26.8 panics on it, in Pebble's `cache.(*readShard).Init` | No |

What is left would check less: the cross-check, Pebble's own assertions, or the seeds with a file for each row.

## A starved seed does not hang

The watchdog gave a seed two minutes by the wall clock, and failed a sound one during these very measurements. A seed now hangs if it has used five minutes of processor time,
or if thirty looks in a row, a second apart, find no goroutine that could run. A starved seed always has one. Idle time alone would not tell them apart, since Pebble's timers go on
ticking in a blocked seed.

## The mutants

Nearly all of a mutant's cost is compiling the packages above its own: about a core-minute, on that machine. CI tries a sixteenth of those that are caught in virtual time, where the code
alone decides the result. The others are left to `make mutants`.

Each mutant also left up to 170 MB in Go's build cache, and there are over 400. A long run now builds once into a cache of its own, and gives each mutant hard links to that.
