# Two nodes that had been unplugged took a survivor that had rebooted for a copy, and served before they heard it

**How it showed.** Two nodes of three were unplugged, and `larch recover` gave them up. Others joined, and the survivor rebooted and was later restarted.
The two came back on a whole network, gave up to 1,833 old counts, and acknowledged up to 1,544 writes that were then erased.

**Found by.** An independent review, attacking [the wait of a pair that was unplugged](unplugged-pair-serves-at-once.md), who also wrote this fix.

**Cause.** A node that is just back does not doubt a later generation's stay, if it knows nothing against it. But one that heard nobody was not taken to be just back, since it may serve what needs nobody.
So it kept the survivor out until its wait for news had ended. The wait for proof against a copy had just been lengthened by two seconds, and before that one run lost 8 writes.

**Fix.** A node is just back until it may serve all its ranges (`doubtedStay`). That longer wait [was undone, and later made in another way](copy-outruns-proof.md).

**Test.** `TestNodesThatWereUnpluggedHearASurvivorThatHasRebootedAtOnce`. On real processes three runs then lost nothing.

**Cost.** A node that was out of everybody's reach believes [a copy](copies-come-home.md) whose directory was reformed at once, as one that has just started does, unless it has heard the original or has proof.

**What is left.** By reading: a node that the two have never heard of is still believed only after two seconds. If no other has the news, they may serve for a moment first.

**Tried and failed.** Nothing.
