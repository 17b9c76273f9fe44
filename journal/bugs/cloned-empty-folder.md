# Machines that were cloned before `init` shared a disk id

**How it showed.** Three machines were made from an image in which the node had been started once. After one reboot and one split, they took themselves for old copies, and stopped serving.

**Cause.** A folder drew its disk id at its first start. A split finds each member's incarnation by that id, and so gave one node's to all three.

**Fix.** The label records the address at which the id was drawn. A folder that has joined no cluster draws a new id, and a new salt, at any other address.
So clones differ before they are named to `init` or ask to join, and nothing has to refuse them.

**Test.** `TestClonesOfAFolderThatHasJoinedNothingShareNoID`.

**Cost.** One more field in the label, in format 6. A node whose address is changed in the middle of an interrupted `init` is no longer the one that it named.

**Tried and failed.** An independent review had `init` refuse equal ids, which misses clones that join later. Drawing a new id at every start was rejected: an `init` that a restart had cut off could not be finished.

**Found by.** An independent review.
