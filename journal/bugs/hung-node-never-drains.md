# `larch node drain` of a node with a hung disk never ended

**How it showed.** Every range had left the node, and the command still said that it had nine replicas.

**Found by.** An independent review of the core.

**Cause.** The node could not erase its replicas, and went on reporting them. The directory's later descriptors would have overruled those, but only the ones that still named the node were considered.

**Fix.** All are.

**Test.** `TestADrainEndsThoughTheNodeCannotEraseWhatHasLeftIt`.

**Cost.** None.

**Tried and failed.** Nothing.
