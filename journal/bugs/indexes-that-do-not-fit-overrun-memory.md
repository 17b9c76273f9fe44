# A small node whose indexes do not fit can go far beyond `--memory` (open)

**Found by** [the loads that followed a fix](../keeping-within-memory.md), at two and a half times the size of the first.

**How it showed.** Three one-core nodes had 256 MiB each, and 51,000 carts of 256 lines fell due together. After 100 s, the nodes went to 114, 130 and 151%. A second run, with 46,000, stayed at 105%.

**Cause.** The first run was not traced, but each node logged that it held more than its memory allows for, with 186 to 198 MiB live. That is when the collector's limit is lifted to 140% of the live heap, so that the node is not starved.
In the second, indexes that had been evicted and runs that had left the journal took up to 40 MiB that nothing counted.

**Not tried.** To count or bound what look-ups keep. And to lift the limit only to 125% at first, which would halve the step but collect more often.

**Test.** `TestAHeapJustPastItsCeilingsRoomStaysWithinATenth` is expected to fail. It shows only the step in the limit.
