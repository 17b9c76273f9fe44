# A node with a new disk took its own cluster for a stranger

**How it showed.** One node of three had changed its address, and another then lost its disk. That one was never admitted, and every range stayed at two replicas. Its log asked for the cluster's id.

**Found by.** The audit, with seed 660771. It came with [the rule that most seeds must be a cluster's own](stranger-answers-first.md).

**Cause.** A node leaves itself out of its seeds. Of the other two the cluster knew one, which is not most, though it also had a node at the asker's address.

**Fix.** That counts as one more seed of the cluster's, as it does for the command line when given the same list.

**Test.** `TestANewDiskIsAdmittedThoughOneOfItsTwoOtherSeedsHasMoved`, which failed before.

**Cost.** Without `--cluster-id`, a stranger that has or had a node at the asker's own address needs one seed fewer to be believed. **Tried and failed.** Nothing.
