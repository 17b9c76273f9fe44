# A recovered node was advised to start on an empty folder, though it had the only copy of some writes

**How it showed.** With one replica, `larch recover` went on from a copy, which then took writes. The original was started again, against the operator's word.
When the copy next started with that in its `--join`, it exited, called its own folder an old copy, and advised an empty one.

**Found by.** An independent review of recoveries.

**Cause.** The original is its directory's only voter, and has had a run that the copy lacks. So it is to the copy just what a live cluster is to a clone that was recovered by mistake, and the message spoke only of that case.

**Fix.** The node still exits, since no node can tell which side is wanted. The message says to keep both folders, and how to go on from either.
Other messages advised emptying a folder, or `aside/`, that can have writes which no other has. They now say to move the data away, or to use a new folder.
A removed node is still told to empty its folder, since every range has left it. So is one of an unfinished `larch init`.

**Test.** `TestARecoveredOnlyReplicaThatIsTurnedAwayIsToldToKeepItsFolder`, which also follows the advice.
