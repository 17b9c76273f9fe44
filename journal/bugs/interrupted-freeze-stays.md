# Nodes stayed frozen after an interrupted recover: the simulator's mistake

In seed 9101544, on `a7e60040`, a `larch recover` is interrupted with five of six nodes frozen. The sixth then crashes and returns, and a new node is started.
Each later run proposed to give up no node, but the simulator's operator did not confirm it.

**Cause.** The proposal was right. That operator confirms a plan only if it accounts for every machine, and counted the new one, which could not join a frozen cluster.
It also tosses a coin between finishing and cancelling, and never drew the second. The crash, which we had put in the title of the known issue, played no part.

**Mended** in the operator, which now overlooks a machine that has never joined, if the plan gives up nobody. The same run then passes, with every check as it was.

**Test.** The scenario `recover-beside-newcomer`.
