# Open: a copy that was recovered at its original's address, on a network of its own, overrules the cluster if it is put in the original's place

**How it showed.** A folder is copied, and `recover` is run on the copy where it has the same address and can reach nobody. Later it is started in the original's place, and the cluster's replicas are replaced by its own.

**Cause.** [Copies are checked when they move](bug-staging-folder-rewrites-production.md), and this one has not. It is heard like any node that restarts.

**Why it is open.** If the original has not run since the copy was made, this is exactly [a `recover` behind a cut](bug-majority-behind-a-cut.md), and one side must win. If it has, a record of each node's progress, checked on
every connection, could tell the two apart. Larch keeps none, and that has not been tried. The replaced replicas are written to `aside/` if there is room.

**What to do.** Never start a folder on which `recover` was run in a cluster that did not need it.

**Test.** The scenario `known-issue-fork-at-own-address` is expected to fail.
