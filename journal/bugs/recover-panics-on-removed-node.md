# `larch recover` panicked if a removed node was still running

**How it showed.** A node was removed and left running. Two others were lost, and `--addr` named all four.

**Found by.** An independent review of operations.

**Cause.** The ranges were read from the node with the latest directory. That was the removed one, which is on no roster.

**Fix.** They are read from the latest of those that are.

**Test.** `TestRecoverPlansThoughARemovedNodeHasTheLatestDirectory`.

**Cost.** None. **Tried and failed.** Nothing.
