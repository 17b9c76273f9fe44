# `larch dev` did not resume a cluster that had lost a node or a folder

**How it showed.** After `larch node remove`, or with one node's folder emptied, `larch dev --dir` on the same folder ended with an error.

**Cause.** It ran `init` on every start, which refuses a mix of members and empty folders. It also required every process to become ready, and a removed node exits.

**Fix.** `devcluster.Cluster.Init` runs `init` only if no earlier one has run to its end, so an empty folder joins by itself. A node that ends because it was removed stays dead, like a killed one.

**Test.** `TestDevResumesWithoutARemovedNodeAndWithAnEmptiedFolder`.

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** An independent review.
