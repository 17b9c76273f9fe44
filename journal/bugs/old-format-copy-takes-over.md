# A copy of format 8 displaced its original, and an original was taken for a copy

**Found by.** An independent review of the operator's tools.

**How it showed.** A copy from just before the upgrade was started at a new address while its original was stopped, and became
that node. In another cluster, whose addresses had once changed, `recover --excuse` was refused after the upgrade.

**Cause.** A label of format 8 has no anchor, so every copy passed for the original. It has only the node's first address, which
was taken for its last.

**Fix.** The last address is read from the folder's list of nodes. A folder that has never had an anchor waits at any other
address, as a copy does, until it is started with `--moved`. It is not made amnesiac, so a whole cluster can move that way.

**Test.** `TestAFolderWithoutAnAnchorWaitsAtAnotherAddress`, `TestALabelWithoutAnAddressGoesFirstByTheListOfNodes`.

**Cost.** A volume that changes its address in the very start that converts it needs `--moved`.
