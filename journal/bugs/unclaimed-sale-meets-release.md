# A `ReserveCart` that fails can release lines from under a sale that has no claims

**How it shows.** A named `ReserveCart` fails, for a fault or a refusal, while a sale under that name is unfinished. It sees no line sold, and releases its lines. The cart ends partly sold, and the seller is told `RELEASED`. The counts stay right.
It needs a sale that was made by hand or through the Redis port, or that began on full disks, or that has stood unfinished for an id window.

**Found by.** The work on [the claims](failed-reserve-meets-sale.md), and an independent attack on them. That killed a seller on full disks, and then repeated its carts with other lines.

**Cause.** A hold does not know that its cart's sale has begun. A claim says so, but it is an id: only `CommitCart` makes one, a full disk records none, and it is forgotten after the window.

**Tried and failed.** Releasing nothing on a full disk. [Failed carts then kept their stock](cart-claims-did-harm.md), with no sale near, and a sale was still split once the disks had room.

**Thought through, and dropped.** Refusing a sale that cannot claim: carts must be sold on full disks. A fix needs a mark in the hold itself that a sale's extension sets, and a release that respects it. Those are new commands, and have not been tried.

**Test.** Three cases of `TestAFailedRepeatLeavesAStoppedSale`, which are expected to fail.

**Closed.** The cluster now keeps a cart as one record, which a sale or a release ends in one write, so [the claims are gone](../naming-carts.md). `TestASaleThatMeetsAReleaseAndAChangeIsWholeOrNothing` races the two.
