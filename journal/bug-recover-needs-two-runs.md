# `larch recover` could have to be run twice, if a piece needed an id

**How it showed.** Keys that the directory had never heard of were to be carved from a stale replica, and the directory had lost its majority too. The carving began beside the directory's reform.
Its node waits five seconds for an id, so it failed if that reform took longer. Nothing was lost, and a second run finished.

**Found by.** An independent review, by reading. It was staged with fake nodes, and not on real ones.

**Cause.** The two were applied together.

**Fix.** A carving that needs an id begins when the directory's remedy has ended. Other carvings still begin at once, before their replicas can be erased.

**Test.** `TestRecoverReformsTheDirectoryFirstAndCarvesNext`.

**Cost.** None. **Tried and failed.** Nothing.
