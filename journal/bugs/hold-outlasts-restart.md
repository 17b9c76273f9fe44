# A restart made holds late by far more than the outage

**How it showed.** All three nodes restarted in a second, 35 s into holds of 40 s. The holds lasted 76 s.

**Cause.** An idle range made no entry until a hold was due, so the time since its last was known only to running processes.

**Fix.** A range records its clock each second while a hold is live, and every 10 s while it remembers ids. A node's ranges do the former at the same moment, and share frames and syncs.
`larch bench` no longer adds outages to its final wait, and the simulator no longer times holds from a late restart.

**Test.** Scenario `hold-across-restart`, which catches the mutant `idle-clock-not-recorded`.

**Cost.** An empty entry a second for each idle range with a live hold. Its share of an idle node's CPU was not measured.

**Tried and failed.** With an entry every 200 ms, simulated clusters never came to rest.

**What is left.** A reboot of all a range's machines still loses up to a second, and [the outage itself](outage-stops-time.md).

**Found by.** An independent review.
