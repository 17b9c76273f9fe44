# A `ReserveCart` that failed released lines from under a sale

**How it showed.** A named `ReserveCart` failed, and began to release its lines. A repeat under that name succeeded meanwhile, and `CommitCart` extended every line. A release then landed before its line's commit.
The other lines were sold, and `CommitCart` reported `ErrPartlySold`. A repeat that came once the sale had begun did the same, if the sold lines were out of its reach, or not among its own. The counts stayed right.

**Found by.** Mending [the other ways to this](repeated-cart-releases-part.md).

**Cause.** A hold does not know that its cart's sale has begun, so an extension does not stop a release.

**Fix.** A line goes to whichever side claims it first. `CommitCart` claims every line before it sells any, and a named `ReserveCart` claims each line before it releases that one.
The nodes are unchanged. A claim is a command that changes no count, under an id that is made from the hold's name. The two sides send different commands, so the second is told `CONFLICT`.
A sale that loses a claim sells nothing, and says `ErrReleased`.

**Test.** `TestACartIsSoldWholeThoughAnEarlierReserveIsStillFailing` and `TestAFailedRepeatLeavesASaleThatItCannotSee`, which failed before. On three real nodes that were paused and killed, a failing call
raced a repeat and its sale. Before, 520 of 27,857 carts were partly sold. Now none of 18,170 was. `TestACartIsSoldThoughTheDiskHasNoRoomForItsClaim` keeps sales going on full disks.

**Cost.** `CommitCart` takes three writes for each line where it took two, and one more round trip. Each line leaves one more id for the window. A named cart that fails takes one more write for each line too.

**Thought through, and dropped.** Releasing nothing after a fault, or letting the first line decide for all. Either keeps a failed cart's stock for as long as one range is away.

**What is left.** [A sale that has no claims](unclaimed-sale-meets-release.md). The first version of this fix [did harm](cart-claims-did-harm.md), which is mended.
