# `larch recover` went on from a copy that the cluster had turned away

**How it showed.** A folder from a staging cluster with addresses of its own was started at its original's address. It was turned away, but did not stand by. Another node died, and `recover` chose the copy's logs.
A stock of 49 was read as 1,050, and 650 writes that were acknowledged afterwards were lost.

**Found by.** An independent attack on [the fix by stays](copy-in-originals-place.md).

**Cause.** The copy dialled only staging's addresses, so nobody vetted its stay, and only proof against that makes a copy stand by. And `recover` compared the logs of all nodes that answered.

**Fix.** A seed vets the stay of a node that asks from the address on record, as if it had dialled. And each node tells `recover` which incarnations it has refused for their history. If one of those answers, `recover` does nothing, and says why.

**Test.** `TestACopyThatDialsOnlyOtherCopiesStandsByAtItsOriginalsAddress` and `TestRecoverComparesNoLogsOfTwoHistories`. On real processes the story then kept every count.

**Cost.** While two nodes run of which one shuns the other, one must be stopped before `recover` acts.

**What is left.** A copy that [nobody can refuse](copies-come-home.md), as when the other node died first, or that no node has met yet, which can take ten seconds.

**Tried and failed.** By reading: to stand by on proof of any trace would stop a survivor that had moved and come back, on the word of nodes that it had given up.
