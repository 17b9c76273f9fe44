# No election ended while a voter that it needed had a slow disk

**How it showed.** With one node dead and another's syncs taking 1.2 s, the dead one's ranges had no leader after a minute, though the same two nodes committed writes in the others.

**Cause.** An election takes two syncs, one after the other. The candidate stood again before they had ended, and so threw the vote away. So could the voter.

Reading found a second way to the same end. A replica whose disk had stalled never stood. If its log was the longer of two, it also refused the other its vote.

**Fix.** Each election in which a replica votes, for itself or another, is given three times as long as the last, up to 8 to 16 s, until there is a leader. The first has
the times that it always had, and nobody waits for a candidate whose node has died. One that follows within 35 s begins with twice what the last took, and one that needs a disk which has stalled with 4 s.
A replica with a stalled disk stands after 3 s without a leader. No leadership is passed to a node within 10 s of a stall, except by one that is shutting down.

**Test.** `TestAnElectionEndsOnSlowDisks`, `TestAStalledReplicaLeadsIfNoOtherCan`, `TestNoLeadershipGoesToADiskThatStallsOnAndOff` and `TestAClusterWhoseDisksAreAllSlowGoesOnServing`.
The third at first passed without the 10 s, since its slow node never had every entry. It now asks for the transfer just when that node looks well.

**Cost.** After several elections in a row have lost their messages, the next comes later than it did: 16 s at most, where it was 3.2 s.

**Tried and failed.** Longer elections alone, with each new one starting from the shortest time: three of 21 ranges were still without a leader after a minute.
The slow node looks well between two syncs, so it could be given leaderships, which it then had to pass back.

**Found by.** An independent review.
