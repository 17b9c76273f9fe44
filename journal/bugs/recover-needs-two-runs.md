# `larch recover` could have to be run twice, if a piece needed an id

**How it showed.** Keys that the directory had never heard of were to be carved from a stale replica, and the directory had lost its majority too. The carving began beside the directory's reform.
Its node waits five seconds for an id, so it failed if that reform took longer. Nothing was lost, and a second run finished.

**Found by.** An independent review, by reading. It was staged with fake nodes, and not on real ones.

**Cause.** The two were applied together.

**Fix.** A run that recovers the directory asks it for no ids: [it draws them itself](directory-first-erases-kept-keys.md).

**Test.** `TestRecoverCarvesFirstAndReformsTheDirectoryLast`.

**Cost.** None. **Tried and failed.** Reforming the directory first. It had the replicas erased that were to be carved.
