# A node that repaired a damaged page kept its spare files until its next restart

**Found by** an independent review of storage, on real processes. 377cd68f left 92 MiB of other files so.

**How it showed.** After one flipped bit on a busy node, 260 MiB of files stayed that nothing used. It could have been 2 GiB.

**Cause.** [A spare](../bytes-and-syncs.md) keeps its old name, and is deleted when its folder is next opened. But a folder that is opened for a salvage deletes nothing.

**Fix.** A salvage deletes them too, if every file that is needed is there with its right size. If one is lost, they stay until the next start.

**Wrong guess.** That it would do to delete the spares as a folder closes. A node that meets damage exits without closing anything.

**Test.** `TestASalvageDeletesSparesUnlessAFileIsLost`.
