# One bad page on each of two nodes stopped every range

**How it showed.** A bit was flipped in a file of rows on two nodes of three, in different ranges. All 8 ranges refused writes for good, though each had two sound copies.

**Found by.** An independent review of disks.

**Cause.** One page condemned a whole store. A corrupt node served nothing until every range was served without it, so two waited for each other.

**Fix.** The node still stops when it meets the page. Its next start reads through every range, and [dismisses](returning-node-erases-last-copy.md) only those that fail.
They are not compacted or absorbed, and are erased once their keys are served elsewhere. While it has one, a node refuses to be frozen by `larch recover`, which might otherwise keep that replica.

**What still condemns a whole store.** Corruption in Pebble's own files, which all ranges share. A report that no range bears out, since memory is then suspect.
Two such nodes of three still wait for `larch recover`. Their logs and the third node's state may have every write between them, but such a store has lost its tombstones too,
and we did not try to keep its log.

**Cost.** That start reads the whole state once, and serves nothing meanwhile. To read only the ranges that use the file would be quicker, but a node with many bad files would stop once for each.

**Tests.** The scenario `two-bad-pages`. `known-issue-two-corrupt-stores` is expected to fail.
