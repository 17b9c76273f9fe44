# Larch's own pace kept a large node behind

**How it showed.** It was not staged at full size. A sender gave snapshots 64 MiB a second, so 8 GB from two took the whole minute. One range got 128 KiB for each round trip, which is 4 MB a second at 30 ms.

**Found by.** Reading.

**Fix.** The pace holds for a voter's snapshots only for the first 10 s of a spell, and for old entries for 20 s. Chunks then double while they are answered promptly, up to 2 MiB and a share of the memory.
Moves and repairs, which have no deadline, keep the pace.

**Cost.** After a long absence, catching up takes what the machines have. One worker still sends all the snapshots of a node; we did not measure where that ends.

**Tests.** `TestThePaceDoesNotKeepAVoterBehindForAMinute` and `TestRoundTripsDoNotKeepADistantVoterBehindForAMinute`.
