# A volume that was rolled back beside an old copy lost a write

**How it showed.** A and B confirmed a write while C was down. A's volume was rolled back, and B's files were restored. The three served the old count.

**Found by.** [Random stories](../histories-checked.md) in the simulator.

**Cause.** B knew that it might have forgotten, and would not vouch for A. But it took A's own answer, and then elected C.

**Fix.** A replica that is known to have lost something takes no answer from another that is recovering, if the two are a majority. An empty disk was already treated so.

**What failed.** Keeping B from answering until it had caught up changed nothing, since B and C did not need A.
The rule at first had no exception, so a power cut to all three waited for an operator if one lost its log. It now yields when all the others are in doubt.
That exception at first also required each of them to make a majority with the old copy, which in a joint range not all do. An independent review found those ranges leaderless.

**Test.** Scenarios `rollback-beside-old-copy`, `power-cut-beside-old-copy` and `power-cut-in-move-beside-old-copy`.

**Cost.** With three replicas, a crash while another node has yet to recover from an old copy or a damaged log now waits for `larch recover --excuse`.
The last release served there. `known-issue-crash-beside-old-copy-waits` is expected to fail.

**Open.** The write is still lost if C has lost power too. `known-issue-rollback-beside-old-copy` is expected to fail.
