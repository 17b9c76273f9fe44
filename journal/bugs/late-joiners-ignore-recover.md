# Nodes that had joined while the survivor was down never accepted `larch recover`, and served their old counts for good

**How it showed.** n4 and n5 joined while n3 was down. All four others were lost, and n3 was recovered. n4 and n5 came back, reached n3, and were turned away as a cluster of copies. A minute later 9 keys of 20 were still stale on them.

**Found by.** An independent review of the operator's verbs.

**Cause.** A node id that the directory never gave out was taken for [a trace of another history](staging-folder-rewrites-production.md), before the generations were compared.

**Fix.** A node whose directory has been given up bears no trace. It is admitted, pulls the new generation from its seed, and claims its own id in it. If that id has been given to another meanwhile, it is told that it was removed, and exits.

**Test.** `TestANodeThatTheSurvivorNeverHeardOfReturns`.

**Cost.** None. A node whose id was given out again exits only if the first of its seeds to answer knows of the reform, so empty the folders of lost nodes once you have added new ones.

**Tried and failed.** By reading: turning all such nodes away would lose the ranges of which the survivor had no replica.
