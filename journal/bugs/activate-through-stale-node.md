# `larch node activate` through a node that was behind succeeded, and changed nothing

**How it showed.** By reading, and then in the simulator: a node that had not heard of the drain answered that the node was active.

**Cause.** It compared the wish with its own cache, and found nothing to write.

**Fix.** It first catches up with the directory.

**Test.** The scenario `activate-through-stale-node`.

**Cost.** One read of the directory.

**Found by.** An independent review.
