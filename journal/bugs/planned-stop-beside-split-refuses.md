# A planned stop beside a split refused commands

**How it showed.** A node got SIGTERM while its ranges split. `INCR`s through other nodes waited 0.6 s, and some got `TRYAGAIN`.

**Found by.** An independent review of clients' records.

**Cause.** A stopping node may not lead a split's child, and did not say so. The other replicas waited out their grace.

**Fix.** A replica that should stand for a new range, and may not, tells a fit voter to. That message waits for the child if it comes first.
Merely refusing splits while stopping would miss those already proposed.

**Cost.** None.

**Tests.** `TestTheChildOfAStoppingLeaderIsLedAtOnce`.
