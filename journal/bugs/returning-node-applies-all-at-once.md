# A returning node applied hundreds of entries without a save

**Found** by an independent review of the core. A follower of 256 MiB that had missed the commits of long carts took 562 MiB, and 2,726 with keys of 1,000 bytes. One that had missed a skip took 516.

**Cause.** A Work is bounded by its bytes in the log, and the applier saved only between Works. An entry of a few bytes can write 256 rows, or move thousands of holds.

**Fix.** The applier also saves between two entries, once the memtables have four saves' worth and at least 1 MiB. The peaks with carts were then 198 and 217 MiB. A memtable's offsets have 32 bits, and it now stops the node before one would wrap.

**Tests.** `TestAReturningFollowerSavesBetweenTheEntriesOfOneWork` and `TestAnOffsetInAMemtableNeverWraps`.

**Cost.** None that we could measure, together with [the bounds on memtables](large-values-linger-in-memory.md) and [on the log's index](absent-node-fills-memory.md). One node on two cores of a busy machine took 40,000 ordinary commands a second.
In alternating runs a command took 13.1, 19.6, 16.5 and 20.4 µs, and without the bounds 11.8, 21.0, 19.4 and 20.3. Carts were not timed.
