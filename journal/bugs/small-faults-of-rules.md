# Seven smaller faults of rules, waits and probes

**Found by.** Independent reviews of regions, of everyday use and of the design. The last two by reading.

| Fault | Cause | Fix |
|---|---|---|
| `/servingz` failed in a cut-off home that served its stores | Its 16 sampled ranges were others. | It also samples the ranges that are confined to its region. |
| `status --wait` never succeeded while stores were split every few seconds | It needed one moment at which all ranges followed. | It needs each key to have been seen to follow. |
| A draining node that could not be spared went on leading | It was still its ranges' first home. We had loosened the simulator's judge for that. | It hands over, and the judge is strict again. An ordinary drain keeps its leaderships at home. |
| The README's rule matched none of its keys, and nothing said so | Its keys begin with `store1/`, and its rule with `store/`. | The rule is `store*/`. `rule set` and `rule list` search for a match. |
| A revoked token's HTTP connection got 401, and stayed open | Only an idle one was closed. | The refusal closes a connection that once had a good token. |
| Rules that could not be read counted as none, and a backup would have saved none | The error was dropped. | It is a problem in `status`, and the verbs get the record as it is. |
| `can-stop` allowed two learners of one move to stop | It assumed that no voter leaves. | It assumes that the able ones do. |

**Test.** `TestAProbeReadsARangeThatIsConfinedToTheNodesRegion`, `TestAWaitEndsOnceEachKeyHasBeenSeenToFollowTheRules`, `TestADrainingNodeThatCannotBeSparedGivesUpItsLeaderships`, `TestARuleThatMatchesNoKeySaysSo`, `TestARevokedTokensHTTPConnectionIsClosed`, `TestRulesThatCannotBeReadAreAShortfall` and `TestTwoLearnersMayBeMostOfTheVotersByTheTimeThatTheyStop`.
