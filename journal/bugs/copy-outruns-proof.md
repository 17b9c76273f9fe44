# A node that had just restarted believed a copy before the others could prove it one

**How it showed.** A staging folder was started at its original's address just as one of the two other nodes restarted. That one heard it, and every range then refused commands.
In the simulator, a copy with one reformed range that asked such a node replaced the cluster's counts.

**Found by.** An independent attack on [the narrower proof](later-backups-disowned.md).

**Cause.** A node believed a folder if no proof had come in two seconds. But a leader that is just back [answers no read](given-up-pair-serves-at-once.md) for as long, so none could come.

**Fix.** The doubt stands still, for up to two seconds, while the listener hears most of the directory's voters and has had no answer from it. Nodes that were given up seldom hear those, and if they are just back
they [serve no other range meanwhile](pair-doubts-rebooted-nodes.md).

**Test.** `TestANodeThatIsJustBackWaitsForAnothersProof` and the two that follow it, and the scenario `copy-asks-nodes-that-are-just-back`, with the mutants `copy-is-believed-before-directory-answers` and `doubt-holds-up-directory`.
On real processes the copy was then kept out, both after a restart and after a cut.

**Cost.** A rightful node that is doubted is heard up to two seconds later, if the directory's voters are up and do not answer.
If the whole directory is put back to before a node moved, that node's later folder is taken for a copy even if they all start at once. It already was if it started a little later.

**What is left.** [No proof comes](copies-come-home.md) if every listener has restarted since the original stopped.
And the doubt is no longer than before for [a copy whose directory has been reformed](fork-meets-seeds-just-back.md), as `larch recover` on one folder leaves it.

**Tried and undone.** The two seconds did not run while the listener was itself waiting for a silent neighbour. That kept the copy out, but nodes that `larch recover` had given up then
[served before they heard the others](pair-doubts-rebooted-nodes.md), and lost writes in 3 runs of 3. A longer wait for every listener kept a rebooted node out for too long.
