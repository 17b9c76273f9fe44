# A node that had just restarted believed a copy before the others could prove it one

**How it showed.** A staging folder was started at its original's address just as one of the two other nodes restarted. That one heard it, and every range then refused commands.

**Found by.** An independent attack on [the narrower proof](bug-later-backups-disowned.md), which also gave the fix.

**Cause.** A node believes a folder if no proof has come in two seconds. But a leader that is just back [answers no read](bug-given-up-pair-serves-at-once.md) for as long, so none could come.

**Fix.** The two seconds do not run while the listener is itself waiting for a silent neighbour.

**Test.** `TestANodeThatIsJustBackWaitsForAnothersProof`, which failed before. On real processes the copy was heard in 5 runs of 5 before, and in none of 4 after.

**Cost.** A node that has just come back hears one with unknown traces up to two seconds later. **Tried and failed.** A longer wait for every listener, which kept a rebooted node out for too long.
