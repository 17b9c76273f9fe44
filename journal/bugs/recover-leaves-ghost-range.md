# A child that the survivor had never seen stayed in the directory after `larch recover`

**How it showed.** The survivor had missed a split, and took back the child's keys. The child stayed listed, with no majority, and `status --wait` failed for ever.

**Cause.** Nothing retired it.

**Fix.** A range whose first key lies in a later descriptor of another range has been *reclaimed* (`Descriptor.Reclaims`). The directory's cache and the operator's verbs leave it out, and a node removes its replica.
The plan says beforehand whose keys go back. If the child still has a replica, the parent gives up those keys instead; there used to be no remedy for that. [The design](recover-then-heal-erases-range.md).

**Test.** The scenarios `recover-reclaims-child` and `recover-spares-living-child`, the mutants `reclaimed-child-lives-on` and `reform-takes-living-childs-keys`, and `TestRecoveryPlans`.

**Cost.** The child's record stays in the directory range, unused.

**Found by.** An independent review.
