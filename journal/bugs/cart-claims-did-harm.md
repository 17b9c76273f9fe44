# A cancelled `ReserveCart` succeeded without a line or split a sale, and a failed one kept its stock on full disks

**How it showed.** In three ways, on real nodes.

1. A repeat of a sold cart had one more line, and its context ended. It succeeded with that line never reserved, in 1,635 of 2,245 calls.
2. A cancelled repeat released lines from under a sale that was made by hand. On a healthy cluster, 125 of 1,936 carts were partly sold.
3. While the disks filled, named carts that failed released nothing.

**Found by.** An independent attack on [the claims](failed-reserve-meets-sale.md), which caused it.

**Cause.** One sold line was taken to show that all had been reserved. That was untrue after a fault too, and cancelling made it common. A named call gave up when its context ended, as if every sale claimed its lines.
And a release waited for a claim, which a full disk refuses.

**Fix.** A repeat succeeds only if it finds every line held or sold. If it fails and has found one sold, its error matches `ErrPartlySold`. A named call [outlasts its context](cancelled-cart-waits.md) again.
On a full disk a failed cart looks for a sale's claim with an extension, and releases the line if there is none.

**Test.** `TestARepeatOfASoldCartFailsIfALineIsNotHeld`, `TestACancelledRepeatReleasesNothing` and `TestACartThatFailsAsTheDisksFillIsReleased`, which failed before.
The first case of `TestAFailedRepeatLeavesAStoppedSale` checks that a claim still counts on full disks.

**Cost.** A repeat of a sold cart fails while one of its lines is out of reach, where it succeeded. A named call that is cancelled can hold its stock and succeed.

**What is left.** [A sale that has no claims](unclaimed-sale-meets-release.md), and [a line that is added as a sale begins](refused-repeat-keeps-added-line.md).
