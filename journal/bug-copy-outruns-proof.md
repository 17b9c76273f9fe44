# Open: a node that has just restarted believes a copy before the others can prove it one

**How it shows.** A staging folder is started at its original's address just as one of the two other nodes restarts. That one hears it, and every range then refuses commands.

**Found by.** An independent attack on [the narrower proof](bug-later-backups-disowned.md).

**Cause.** A node believes a folder if no proof has come in two seconds. But a leader that is just back [answers no read](bug-given-up-pair-serves-at-once.md) for as long, so none can come.

**Tried and undone.** The two seconds did not run while the listener was itself waiting for a silent neighbour. That kept the copy out, but nodes that `larch recover` had given up then
[served before they heard the others](bug-pair-doubts-rebooted-nodes.md), and lost writes in 3 runs of 3. A longer wait for every listener kept a rebooted node out for too long.

**Test.** `TestANodeThatIsJustBackWaitsForAnothersProof`, which is expected to fail.
