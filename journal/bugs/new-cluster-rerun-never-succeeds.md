# An interrupted `recover --new-cluster` failed on every rerun

**How it showed.** Each rerun said that the folders were not copies, and advised `--clones`.

**Found by.** An independent review of the operator's tools.

**Cause.** Once the plan has applied, the folders are the new cluster's originals. Only the interrupted process knew that its work was done.

**Fix.** The plan records the addresses at which it separated the copies. A rerun that finds just those changes nothing, mends the carts and succeeds.

**Test.** `TestANewClusterIsMadeOnlyOnceAtTheSameAddresses`.
