# Open: a `ReserveCart` that fails can release lines from under a sale

**How it shows.** A named `ReserveCart` fails for a fault, and begins to release its lines. A repeat under that name succeeds meanwhile, and `CommitCart` extends every line. A release then lands before its line's commit.
The other lines are sold, and `CommitCart` reports `ErrPartlySold`. A repeat that comes once the sale has begun does the same, if the sold lines are out of its reach, or are not among its own. The counts stay right.

**Found by.** Its developer, while mending [the other ways to this](bug-repeated-cart-releases-part.md).

**Cause.** A hold does not know that its cart's sale has begun, so an extension does not stop a release.

**Thought through, and dropped.** Releasing nothing after a fault. A failed cart would then keep its stock until it expired, and `ReserveCart` promises to release it.
A fix needs a release that a sale's extension defeats, which is a new command. That has not been tried.

**Test.** `TestACartIsSoldWholeThoughAnEarlierReserveIsStillFailing`, which is expected to fail.
