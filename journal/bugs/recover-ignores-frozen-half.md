# `recover` said that no node had keys which frozen nodes held

**How it showed.** Of four nodes, two entered a recovery, and an interrupted run had the other two drop its plan. Each later run said to start those two, which were running, or to add `--empty-lost-keys`.

**Found by.** An independent review, on real processes.

**Cause.** Nodes without the plan were named only if they [outnumbered the rest](abandoned-plan-gives-up-majority.md), or if [every key was served](recover-leaves-nodes-frozen.md). Otherwise they counted as absent.

**First fix.** The refusal named both sides, and said which to stop. But if each side had the only replica of some keys, no run kept both. And if one side had every key, the command proposed to give up the frozen nodes.

**Fix.** A run that needs a new lineage takes those nodes back: they freeze, report and save the plan like any survivor. The plan keeps no range. It founds each from the best replica on either side, and says that each may lack writes.
Ranges that the earlier plan founded are of a later generation, and so outrank what they replaced.

**Wrong guess.** We first meant to keep the ranges that have a majority. But a node that missed the plan can have a stale parent which that plan would have erased. It would apply its split, and make a child that overlaps a founded range.

**Cost.** Every range is copied again to the replicas that were not level, and tokens are revoked as after any loss of the directory.

**Test.** The scenario `recover-takes-back-frozen-holders`. On real processes, two killed runs parted two nodes with 8 and 9 ranges, and a third run kept all 17 counts.

**What is left.** The command still asks which side is wanted if the nodes without the plan are the more and have every key, since they may have served since. If every key is served without the others, they stay frozen, and are named.
