# After two interrupted runs, `larch recover` proposed to give up four nodes of five

**How it showed.** A run took effect on n1 alone, which then died. A second run was to give n1 up, and was interrupted. When n1 returned, every further run
proposed to go on from n1 without the others, though all answered, and `--cancel` thawed none.

**Found by.** The simulator, in seed 81001691.

**Cause.** The second run had the others drop the first plan. A frozen node without the latest plan was taken for one that this plan had given up.

**Fix.** If most of the nodes on which a lineage counts can no longer enter it, the command names both sides and has the operator stop one. It cannot choose, since the same is seen if the others are back on old folders.

**Test.** Scenario `recover-meets-abandoned-plan`. The simulator's operator follows the new message.
