# A lost file cost a whole store, or needed an operator

**How it showed.** Two nodes each lost a file of rows, in different ranges, and every range stopped. A node that lacked one of Pebble's files exited until its folder was emptied by hand.

**Found by.** Reading, after [the fix for bad pages](two-bad-pages-stop-cluster.md).

**Cause.** A store did not open without all its runs and segments. A missing table counted as something that the build did not understand.

**Fix.** The store opens without them, and marks the ranges that need them as damaged. A missing table, manifest or marker is corruption, and the node is rebuilt once the others serve without it.
On real processes, each case was whole again within 5 s. A folder with none of Pebble's files is still left alone, since its disk may not be mounted.

**What failed.** At first such a replica was put on record as lost, so its range stayed down though the files were put back. An independent review found that. It now counts as away until it is erased:
see `TestARangeServesAgainOnceItsLostFilesArePutBack`. A folder of runs that is wholly empty may be unmounted, and still keeps the whole store from opening.

A review also found that damage to a range's only voter still condemned the store, so that `larch recover` emptied its sound ranges too. It no longer does: see the scenario `sole-replica-loses-a-file`.

**Cost.** That start reads the whole state once.

**Tests.** The scenario `two-lost-files`, `TestARangeThatHasLostASaveIsFoundDamagedAndCanBeErased` and `TestTheLossOfAnyOfPebblesFilesIsSurvivedOrCalledCorruption`.
