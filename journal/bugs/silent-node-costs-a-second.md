# A leader that was cut off could cost a command more than a second

**How it showed.** `TestASilentNodeCostsLessThanASecondWhateverTheDeadlines` passed by the luck of its 24 seeds. Of seeds 0 to 1,499, four took
1.01 s and many 0.8 to 0.93 s, though the range had a new leader after about 0.65 s. In all of these the old leader was cut off from its peers, and not from the client.

**Cause.** Traces of seeds 46 and 571 showed two.

- A leader stopped waiting for a voter's term check only at the moment when that voter fell silent. A read that came between the loss of one voter and that of the
  other asked both, and waited out the whole timeout for the first. The router left it there, since the node was answering other calls.
- A call that paused during the election kept its last hint, which named the old leader. Each such call then failed there once more, and marked the range as
  leaderless again. That lets one call through in 20 ms, so the calls held each other up although the new leader was serving.

**Fix.** `readindex` gives up on every voter that is not live, whenever one falls silent and every 100 ms. A call drops its hint when it pauses, and
marks no range as leaderless that has served a later copy. Once another node has served the range, a copy is waited for for 200 ms and not a second.

**Test.** `TestAReadWaitsForASlowVoterButNotForOneThatWasSilentAlready`, `TestCallsThatWaitedForAnElectionDoNotReturnToTheOldLeader` and
`TestACopyIsNotAwaitedFromANodeWhoseRangeAnotherServes`. The simulator's test keeps its limit and its seeds. Over 2,220 seeds its slowest command now takes 0.79 s.

**Cost.** None measured.

**Tried and failed.** Nothing.

**Found by.** An independent review.
