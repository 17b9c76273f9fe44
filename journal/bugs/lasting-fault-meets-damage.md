# The simulator expected a range to serve with two replicas of three out

**How it showed.** Seed 412003, one of 12,000, failed: a range did not answer while one node's disk hung.

**Found by.** The simulator.

**Cause.** The check gives a healthy cluster one lasting fault. But a bit had been flipped on another node earlier, in a page that was first read a second after the disk had hung. That node set its store aside, and the range rightly had no majority.

**Fix.** Service during the lasting fault is not required once such damage has cost another node its store. It still is while the damage lies unread, and everything after the fault is checked as before.

**Test.** That seed, in `failed-seeds`.

**Cost.** None. **Tried and failed.** Nothing.
