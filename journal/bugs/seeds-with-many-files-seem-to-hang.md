# Seeds with a file for each row seemed to hang

**How it shows.** On busy cores, seeds 37 and 1023 ran into the simulator's two-minute watchdog. They took 17 and 29 s of CPU, where most seeds take about one. Both pass when they are given that.

**Cause.** Nothing loops. One seed in fifteen cuts its runs into files of one row, and so makes up to 36,000 compactions. After each, the harness listed and sorted the whole folder, only to count it.
That was a third of the time. Much of the rest is the store's own work: each compaction copies and encodes its tree's list of files, and each step of a pass looks through that list again.

**Wrong guess.** We suspected the audit's `checkMerges`, which is quadratic too. It is nowhere near the top of either profile.

**Fix.** The harness counts without sorting. We left the store alone, since a real range has tens of files and not a thousand.

**What is left.** Such a seed can still take 18 s of CPU, and the watchdog goes by the wall clock. So it fires if the seed gets less than about a seventh of a core.

**Closed.** The watchdog [now goes by processor time](../cheaper-seeds.md), and by whether any goroutine can run.
