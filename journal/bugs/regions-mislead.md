# With regions, `larch status` blamed the wrong side, and some refusals came late or misled

**Found by.** An independent review of regions. None of these lost a write or gave a wrong answer.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The region with three nodes of five was cut off, and `larch status` took the other two for old folders or clones. | It went by the side on which more nodes heard each other. | If the directory is led beyond the seed's side, and that side disputes no history with the leader, it goes by the leader's side. | `TestALargeRegionThatIsCutOffDoesNotTakeTheMajorityForStrays` |
| Those two said that they were cut off, and the three did not. | A node counted its neighbours. | It counts within each of its copysets. The answer to an unknown token still goes by the old count, which errs towards `TRYAGAIN`. | `TestARegionThatHasMostOfTheNodesKnowsThatItIsTheOneCutOff`, `TestStatusBlamesTheRegionThatIsCutOffThoughItHasMostOfTheNodes` |
| `d/ --survive zone` and `*/q/ --home west` were both accepted, though `d/q/` could not have both. | Only each rule's own prefix was judged. | So is each prefix at which a rule with `--survive zone` crosses one whose home is too small for it. | `TestTwoRulesAreRefusedIfTheKeysThatBothMatchCouldNotBePlaced` |
| `larch node remove` of a node in a lost region timed out. | The cluster expects that region's other nodes back, and so refused nothing. | The command knows which nodes answer, and refuses. | `TestANodeOfALostRegionIsNotDrainedUntilAnotherCanTakeItsPlace` |
| A link was listed as dead just after a restart. | `larch status` listed every detour, though leaders already left out links that were reconnecting or only crowded. | Both use one rule. | `TestANodeThatReturnsHasTimeToReconnect` |
| A proxy whose node was down "does not speak gRPC". | A connection that was closed unanswered had the same words as an answer in another protocol. | It has its own. | `TestOnlyAnAnswerInAnotherProtocolIsSaidNotToBeGRPC` |
| `--home east,west --survive zone` seemed to fail over to the west. | Nothing said that it cannot. | `larch rule set` says so. It does not refuse, since the homes may come from a shorter prefix. | `TestStoresLiveWhereTheirRulesSayAndStatusTellsWhenTheyCannot` |
