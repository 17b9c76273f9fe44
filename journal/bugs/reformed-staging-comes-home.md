# A folder from copies whose directory had been reformed was heard at its original's address

**How it showed.** `larch recover` had been rehearsed on a staging cluster of copies. One of its folders that had no reformed replica was started in its original's place. The six other nodes took staging's directory, and every range waited.

**Found by.** An independent attack on [the fix by stays](copy-in-originals-place.md).

**Cause.** A stay of any other generation was let pass, and only a node with a reformed replica was checked for a reform.

**Fix.** A stay of a later generation is a trace too. But a survivor's looks the same, so only a node that has seen the original go further can make proof of it. Others wait two seconds for that proof.
A node that has [only just come back](given-up-pair-serves-at-once.md) does not wait, since it may have been given up.

**Test.** `TestACopyWhoseDirectoryWasReformedIsNotHeardEither`. The twin is `TestNodesThatWereGivenUpHearASurvivorThatHasRebooted`.

**Cost.** When a cut heals, nodes that were given up hear a survivor two seconds later, if it has rebooted and restarted since.

**What is left.** Listeners that have all restarted believe it, as they do [a copy that was itself recovered](fork-at-own-address.md).

**Tried and failed.** By reading: if any majority could make that proof, two nodes that had been given up would have the survivor stand by.
