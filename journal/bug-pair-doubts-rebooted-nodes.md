# Open: nodes that were given up can serve for a moment while they doubt those that have rebooted since

**This is open** for nodes that hear most of the directory's voters, as they knew them. `TestANodeThatHearsMostOfItsDirectoryServesNothingWhileItDoubtsAnother` shows that, and is expected to fail. It has not been staged on real processes.

**How it showed.** Two nodes of five were lost, and `larch recover` reformed their ranges but not the directory. The others later rebooted and restarted. The two returned together, and in 3 runs of 7 took a write that was erased.

**Found by.** An independent attack on [a longer doubt](bug-copy-outruns-proof.md), which was undone. It came with [the stays](bug-copy-in-originals-place.md).

**Cause.** The two lack the others' stays, and keep them out for two seconds. Their [wait for news](bug-given-up-pair-serves-at-once.md) is as long, and could end first.

**Fix.** A node that hears too few for any proof goes on waiting for news while it keeps a neighbour out, and for a second more. The attack gave this fix, and nobody else has attacked it.

**Test.** `TestANodeThatIsJustBackServesNothingWhileItDoubtsAnother`, which failed before. On real processes seven runs then lost nothing.

**Cost.** Such a node's wait for news is up to four seconds, where it was two.

**Why the rest is open.** A node that hears most of the directory may lead it, and no proof against a copy can be made until it answers reads. Those of the directory could be let through meanwhile, which has not been tried.
