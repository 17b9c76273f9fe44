# `recover` said that no node had keys which frozen nodes held

**How it showed.** Of four nodes, two entered a recovery, and an interrupted run had the other two drop its plan. Each later run said to start those two, which were running, or to add `--empty-lost-keys`.

**Found by.** An independent review, on real processes.

**Cause.** Nodes without the plan were named only if they [outnumbered the rest](abandoned-plan-gives-up-majority.md), or if [every key was served](recover-leaves-nodes-frozen.md). Otherwise they counted as absent.

**Fix.** The refusal names both sides, and says which to stop in order to keep the keys. What the command decides is unchanged.

**Test.** The scenario `recover-names-frozen-holders`.

**What is left.** If the others have some replica of every key, the command still proposes to give up the frozen nodes, and lists the keys at risk. Their folders must then be emptied, though their logs advise another run.
If each side has the only replica of some keys, no run keeps both.
