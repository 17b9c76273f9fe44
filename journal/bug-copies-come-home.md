# Open: folders from a cluster of copies are heard at their originals' addresses

**How it shows.** A staging cluster is made from four folders of six. Two of them are later started at their originals' addresses, while those are stopped. Production read staging's values in 3 keys of 20.
One folder of three, from copies that ran on a network of their own with the same addresses, told the other two that they were old copies, and every range waited.

**Found by.** An independent attack on the fix for [a copy that had moved](bug-unreformed-copy-after-recover.md).

**Cause.** A seed would turn them away, for the moves that they have seen. But a node at the address on record needs no seed, and a connection's greeting does not show those moves.

**Tried and undone.** The greeting showed a folder's history, and the incarnation that it had of the listener. It was refused if each side had run with a folder that the other lacked. That kept out a copy among three nodes.
But it is just as true of two nodes that are put back to backups in turn, and an independent attack left such a cluster short of a node: see the scenario `old-disks-in-turn`.
Showing the moves in the greeting would need a read of the directory before each such connection is heard, and would miss copies that have never moved. That has not been tried.

**What to do.** Make staging clusters with `larch export` and `larch import`, and never put one's folder on a machine of production's.

**Test.** `TestACopyIsNotHeardAtItsOriginalsAddress` is expected to fail.
