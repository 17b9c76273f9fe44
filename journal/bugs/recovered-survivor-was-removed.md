# A survivor that the lost majority had removed exited with the only copy

**How it showed.** n3 was removed while it was down, and later `larch recover` went on from it. When the others returned, they erased their replicas for n3's, and told n3 that it was removed. It exited, and 746 ranges of 1,000 had no replica left.

**Found by.** An independent review of the operator's verbs.

**Cause.** A reform overruled the ranges of the abandoned history, but not its decisions about nodes. Those had the higher epochs, and won in every cache that held or heard them.

**Fix.** Of a node's entry, and of the copysets, a later generation of the directory has the last word, whatever the epochs. A welcome from an earlier one replaces neither. And a seed does not tell a node of its removal
if that node, at its own address, brings a reform that the seed has not heard of.

**Test.** `TestARemovalThatWasGivenUpDoesNotStopTheSurvivor`.

**Cost.** A drain or a removal that the survivor never heard of must be asked for again.

**Tried and failed.** By reading: raising the epochs of the salvaged records would undo a removal that is in the survivor's log, and not yet applied.
