# With a slow disk in a bare majority, some ranges held election after election

**How it showed.** A minority was dead, and one of the other nodes took 750 ms over each sync. Among five nodes, a tenth of 300 ranges took no write for 20 s, and some for over a minute,
while the same nodes committed writes in the rest.

**Found by.** The promise check, and an independent attack on [the fix for slow elections](slow-voter-stops-elections.md).

**Cause.** There were three.

- The answer to a pre-vote waited for the log's sync. So the slow node's answers to all rivals left together, and they all stood at once and split the vote.
- The slow node stood for election while its vote for another was still being synced, and so deposed the winner as that vote arrived.
- Leaderships were transferred as usual, for balance or away from the slow node. Each such election took seconds, and the ranges that were in one upset the balance again.

**Fix.** The answer to a pre-vote leaves at once, since it promises nothing. A node whose disk has stalled still holds it back, as its vote would not follow.
A replica does not stand until its last vote has left. And a transfer goes ahead only if its last entry is committed within the transfer's limit, which shows that a majority
syncs promptly, or if it rids the range of an unfit node that the others can do without.

**Test.** `TestASlowVoterDoesNotSplitTheVote`, `TestAVoterDoesNotStandWhileItsVoteIsBeingSynced` and `TestNoLeadershipIsPassedOnWhileAnElectionWouldNeedASlowDisk`.

In the simulator, with 60 ranges on five nodes, the longest time without a write was:

| Each sync takes | With the first fix alone | With all three |
|---|---|---|
| 750 ms | 19.5 s | 5.3 s |
| 1.2 s | 21.6 s | 7.2 s |
| 2 s | 34 s | 16 s |

**Cost.** While a range's majority needs a slow disk, its leadership stays where it is, though that be unbalanced or on a node that is being drained. Each attempt to move it holds its writes for 200 ms.

**What is left.** A candidate cannot tell a slow vote from a lost one, so it still gives up two or three elections before it waits long enough. After a split vote it waits its time out, though every answer is in.

**Tried and failed.** At first "the others" were those that the leader could hear. An independent attack hung a leader's disk and cut one of its links, and it kept its ranges for good.
A leader with a dead link now counts its silent voters too: `TestAHungLeaderGivesWayThoughItCannotReachTheWholeMajority`.
