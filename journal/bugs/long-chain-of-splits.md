# A long chain of missed splits cost a round trip for each

**How it showed.** A distant node that had missed 300 splits took 44 s to replay them, in the simulator.

**Found by.** [Reading](../missed-splits.md).

**Cause.** Each child asked for its entries only once its parent's log had made it.

**Fix.** The descendants offer their snapshots meanwhile, so the node knows of them. It asks those that are 16 to 1,024 links ahead for their first entries, and keeps the answers. It now takes 2 s.
We did not use a snapshot of the first range: the replay would have moved on before that came.

**Cost.** Up to a sixty-fourth of the memory, for a while. A link with over 512 KiB of entries before its split still takes round trips.

**Test.** `TestALongChainOfSplitsDoesNotCostADistantNodeARoundTripForEach`.
