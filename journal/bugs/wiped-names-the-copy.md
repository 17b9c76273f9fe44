# `token revoke --wiped` named the live copy as the folder to wipe

**Found by** an independent review, on real processes, after `larch recover --restored` had gone on from a copy of an only replica.

**Cause.** The directory recorded only that some folder of a node had been given up. The question showed the node's present address, which by then was the copy's.
An operator who obeyed would have wiped the only replica, and left the original able to accept the token.

**Fix.** From format 11 the record names each machine on which a folder was given up. In any format, the question says to keep the folder of a node that answers.

**Tests.** `TestWipedNamesTheOriginalOfACopyAndNotTheCopy` and `TestAStrayKeepsTheNamesOfItsMachinesFromFormat11`.
