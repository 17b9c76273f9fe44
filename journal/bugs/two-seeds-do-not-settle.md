# In two more seeds the cluster does not settle

**How it shows.** At `a124f0c3`, seeds 32004666 and 32005302 have not settled a minute after their faults. Each names a replica of the directory that is not current.

**Found by.** The 36,487 new seeds before the release. [One other](survivors-lose-power-in-recover.md) failed.

**Cause.** Not traced. The replica that is named need not be the one at fault.

**Test.** None yet. The seeds were of code that did not land, so it needs a scenario.

**With the fixes of format 10,** 10 of the 6,000 seeds from 70000000 failed. Any change moves them.

- Eight did not settle. Two were [a circle of removed replicas](removed-replicas-wait-in-a-circle.md). In the other six, `larch recover` was waiting three minutes for a lent mark to lapse. Leaving that wait out of the simulator's minute was tried, and undone, since it would excuse a needless wait too.
  The simulator now allows for it only where it has itself seen a ticket left with the node that is excused. That showed one needless wait: a node with two such tickets forgot their keepers.
- In 70001285 a node that had just been emptied and rebuilt [set its folder aside again](successor-taken-for-old-folder.md).
- In 70004896 the simulator took the workload for idle while a burst had yet to be sent. It now counts those requests.

**Two later seeds** were traced. 75005040 is [a missed move](missed-move-taken-for-clones.md). In 76005428, `larch recover` gave up a node that was still waiting for its keepers, all of which had moved.
The node rightly froze when it had opened its folder, but the simulator's operator had left by then. It now stays until every running node is a member.

**Not traced:** seed 201 at `8ba88c06`. After a power cut, one replica waited for a learner whose removal it lacked, and the other two waited for it. A waiting replica
[now copies such an entry](rollback-after-answering-waits.md), but we have not shown that this ends that wait.

**Three seeds of `b0963714`** are traced, and each has a scenario. None reported a loss or a wrong answer.

- In 78023957, `larch recover` [succeeded while two nodes stayed frozen](recover-leaves-nodes-frozen.md).
- In 79015201, [two learners waited for a dead node](crashed-learner-delays-repair.md). That is open.
- 79010161 has two faults at once, and is no bug of the store. While one node's disk hung, another read a page that had been damaged earlier, and a range with both had no majority.
  The scenario `bad-page-meets-hung-disk` shows that it serves again, with the right count, once the disk works. The simulator [allows for such a second fault](lasting-fault-meets-damage.md)
  only if it costs the whole store, and a bad page now costs one replica. That check is unchanged, so another seed may fail in the same way.

Seed 81005349 of `6d91f669` was [a needless wait for a ticket](excuse-outwaits-distant-keeper.md).
Seed 83000828 of `587fcdb9` is the simulator's mistake. Its trace shows a plan that took effect on one node alone, which the operator then emptied. All five nodes settle on the ranges from before, and the audit still expected the plan's.
It now forgets them as the operator empties the last folder that has them. That also mends seed 286 of a later commit, which had the same story. It has no scenario.
Seed 84002651 of `1b15e70e` is [a brief clone that divides two nodes](brief-clone-divides-two-nodes.md), and then a crawling disk on the third.
Seed 85003076 has two faults at once, like 79010161: one node's disk crawls while another finds a damaged page.
Seeds 85003125 and 85004490 were [a node that neither build would start](upgrade-strands-a-node.md).
Seed 780 of `8eb729e7` is the simulator's mistake. A node had lent its mark, all addresses had changed, and it was started with the old build. It waited 30 s for its keeper, was refused, and waited 30 s again with the new build.
A real node refuses a wrong build before it asks, and now the simulator's does too: see the scenario `upgrade-old-build-awaits-no-keeper` and `TestAWrongBuildIsRefusedBeforeItAsksForTheMark`.
The one wait stays, since a node that hears nobody cannot tell moved keepers from a network that is not up yet.

**Two of 3,600 seeds of `8b157b5b`** did not follow the rules in time. Neither reported a loss or a wrong answer.

- In 93002021, pieces of a group rightly waited out the quarter of an hour after a recovery, but `larch status` blamed a replica that had long been back. A piece that its neighbour keeps asking for
  tries nothing of its own, and so kept its last obstacle. It now forgets that: see `TestAPieceThatItsNeighbourKeepsAskingForForgetsWhatOnceStoppedIt`.
- In 93002611, the only node of a range's first home was draining, could give its replicas to nobody, and went on leading. The judge expected the second home then, as did a sentence of the manual. Both were wrong.
  The contract asks for the first home that can lead, and that node could. `larch node drain` refuses such a node, but the simulator's operator goes round that check, and a real cluster gets there if the home's other node dies during a drain.
  Ranking a draining node as no home would have satisfied the judge in one line. We did not try it, since every ordinary drain would then send the node's leaderships to another region until its replicas had moved.
  The judge, `mayLead`, now allows one more state: a leader that is draining, is in an earlier home than any active node, and cannot be spared. With that change alone, the seed passes at `8b157b5b`.
  `TestOnlyADrainingNodeThatCannotBeSparedMayLeadAheadOfTheFirstActiveHome` showed what it still refused.
  Later [such a node came to hand over](small-faults-of-rules.md), and that allowance went.

A run that did not settle used to skip the check of its history, which could have hidden a loss. It is now checked, with the requests that were under way as of unknown outcome.
The test is `TestTheHistoryOfARunThatDoesNotSettleIsJudged`.

**Seed 94010040 of `2cdbc8b4`** is the simulator's mistake. No attempt to finalize had taken effect, but a node that had set its folder aside raised its new one to the founders' format.
The simulator took that for the beginning of finalizing, which must end without the operator, and so never asked again. It now counts only a rise to the new format. With that change alone, the seed finalizes in half a second.

Seed 2426 also failed for a while, in a build between 377cd68f and the next release. Two interrupted recoveries had parted n1 from the others, and n2 had then crashed. The simulated operator emptied n1, declined to give it up, and cancelled.
That leaves [a crash beside a lost node](../histories-alike.md#waits), which waits for `--excuse`, and the operator did not go on to that. This is from reading the trace, and nothing was changed.
