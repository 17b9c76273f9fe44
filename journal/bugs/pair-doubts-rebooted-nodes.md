# Nodes that were given up served for a moment while they doubted those that had rebooted since

**How it showed.** Two nodes of five were lost, and `larch recover` reformed their ranges but not the directory. The others later rebooted and restarted. The two returned together, and in 3 runs of 7 took a write that was erased.

**Found by.** An independent attack on [a longer doubt](copy-outruns-proof.md), which was undone. It came with [the stays](copy-in-originals-place.md).

**Cause.** The two lack the others' stays, and keep them out for two seconds. Their [wait for news](given-up-pair-serves-at-once.md) is as long, and could end first.

**Fix.** A node that hears too few for any proof goes on waiting for news while it keeps a neighbour out, and for a second more.

A node that hears most of the directory may lead it, and no proof against a copy can be made until it answers. So it serves the directory at the same time as before (`Directory.NearlyAbreast`).
Its other ranges wait until the directory has answered it, which brings the news too, or until the doubt is over, and then for a second more.

**Test.** `TestANodeThatIsJustBackServesNothingWhileItDoubtsAnother` and `TestANodeThatHearsMostOfItsDirectoryServesNothingWhileItDoubtsAnother`, which both failed before. On real processes seven runs of the first case then lost nothing.
The second has not been staged on real processes.

**Cost.** The wait for news of a node that doubts a neighbour is up to eight seconds, where it was two. It is about three if the directory answers.

**Tried and failed.** By reading: to hold the other ranges for the whole doubt would keep back the read that proves a recovered copy to be one. To let the directory through from the start would have one that was given up vouch for revoked tokens.
