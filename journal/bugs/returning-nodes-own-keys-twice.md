# Nodes that returned after `larch recover` led a child beside the parent that had taken its keys back

**How it showed.** Two given-up nodes started on their old folders. Keys belonged to two ranges that both had leaders, and the parent could not be rebuilt over the child.

**Cause** and **Fix** are those of [the ghost range](recover-leaves-ghost-range.md). A node learns of the parent from the answer to its first message, from the directory, or from a snapshot's offer.
It writes the child to `aside/` before it erases it.

**Test.** The scenario `recover-reclaims-child`, and the mutant `reclaimed-child-lives-on`.

**Cost.** Disk space in `aside/`.

**Found by.** An independent review.
