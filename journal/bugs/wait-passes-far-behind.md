# `status --wait` passed while a node lacked most of what it had missed

**How it showed.** A node missed 40 values of 200 KB in each of 20 ranges, and returned over a slow link. `--wait` and `can-stop` agreed to the next stop, and writes then failed for 7 s.

**Found by.** An independent review of the operator's tools.

**Cause.** A follower counted as current within 64 entries of the commit, whatever their size or age.

**Fix.** It must first reach the commit as of its return, or of the election. After that the slack holds only up to 1 MiB, unless the follower keeps within a second of its leader.

**Cost.** The wait lasts as long as catching up does. The rebalancer goes by the same judgement.

**Test.** `TestAFollowerThatReturnsIsCurrentOnlyOnceItHasAllThatItMissed`. The bound in bytes has no test of its own.
