# A node that repaired a damaged page kept its spare files until its next restart

**Found by** an independent review of storage, on real processes. It was never released.

**How it showed.** After one flipped bit on a busy node, 260 MiB of files stayed that nothing used. It could have been 2 GiB.

**Cause.** [A spare](../bytes-and-syncs.md) keeps its old name, and is deleted when its folder is next opened. But a folder that is opened for a salvage deletes nothing.

**Fix.** A folder deletes its spares as it closes. After a crash that is followed by a salvage, they still stay until the next start.

**Test.** `TestAClosedFolderHasNoSpares`.
