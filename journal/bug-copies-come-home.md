# Open: folders from a cluster of copies are heard at their originals' addresses

**How it shows.** A staging cluster is made from four folders of six. Two of them are later started at their originals' addresses, while those are stopped. Production read staging's values in 3 keys of 20.

**Found by.** An independent attack on the fix for [a copy that had moved](bug-unreformed-copy-after-recover.md).

**Cause.** A seed would turn them away, for the moves that they have seen. But a node at the address on record needs no seed, and a connection's greeting does not show those moves.

**Tried.** [The greeting now shows a folder's history](bug-copy-in-originals-place.md), which gives it away to nodes that were copied with it and have heard the original since they started. To any other it looks like a backup, which must be admitted.
Showing the moves there would need a read of the directory before each such connection is heard. That has not been tried.

**What to do.** Make staging clusters with `larch export` and `larch import`, and never put one's folder on a machine of production's.

**Test.** `TestACopyIsNotHeardAtItsOriginalsAddress` is expected to fail.
