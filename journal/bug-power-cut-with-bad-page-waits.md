# After a power cut to all, one bad page leaves its ranges leaderless (open)

**How it shows.** All nodes are up, and those ranges wait until `larch recover --excuse`, which loses nothing. The last release waits too.

**Found by.** An independent review of the fixes.

**Cause.** A damaged replica is not started, so it answers no survey. The others wait for its answer, and it is erased only once they serve.

**What might mend it.** It could answer from its log, which needs no rows. That is untried.

**Test.** The scenario `known-issue-power-cut-with-bad-page-waits` is expected to fail.
