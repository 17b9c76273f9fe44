# Fixes changed both formats, and left their numbers as they were

**How it showed.** While a cluster was rolled from `99f762c` to a later build, reads of a third of its ranges were refused, and `larch status` found nothing wrong. And in a large range that `99f762c` had written, deletes on a full disk freed nothing.

**Found by.** An independent attack on the fixes of the store.

**Cause.** [Term checks had gained a byte](unseen-suspension-trusts-token.md), and [the store had come to count on small files](range-larger-than-room-left.md). Both numbers had been raised once already, and were meant to be so only once.

**Fix.** The wire format is 8 and the disk format 7. A node or a folder of an older one is refused, with a message that says so.

**Test.** Those of the refusals, `TestANodeJoinsNoClusterOfAnotherFormat` among them. `TestNoFormatChangesUnnoticed` lists the fields that each decoder reads, and fails when they change.
It does not notice a field that only means something else, as the store's files did.

**Cost.** Data of `99f762c` must be exported and imported. **Tried and failed.** Keeping the numbers.
