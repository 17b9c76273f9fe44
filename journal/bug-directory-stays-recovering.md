# Open: two of the directory's replicas stay recovering after reboots

**How it showed.** `make sim SEED=8101145`, one of 2,000 fresh seeds, does not settle. Its last faults are planned reboots in turn, a clone of n2, and a failed sync on n1.
At the end, n2's replica of the directory waits for n3, and n3's for n1. Their logs end at 33 and n1's at 28, so n1 campaigns in vain. No wrong answer was reported up to then.

**Cause.** Not traced. We do not know why the simulator's operator does not end the wait, nor whether an operator could.

**Test.** `sim.TestSeedsThatDoNotSettle` expects it to fail.
