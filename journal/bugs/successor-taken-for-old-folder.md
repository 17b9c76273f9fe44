# A node that had just been rebuilt set its folder aside again

**How it showed.** An emptied node joined, caught up, and four seconds later was rebuilt once more.

**Found by.** The simulator.

**Cause.** The new store took the incarnation after the last that its seed knew. Another node had met a later one of the old disk.

**Fix.** A successor skips 64 incarnations. A disk that crashed more often than that, unknown to the seed, still costs a second rebuild.

**Test.** Scenario `successor-after-unpublished-runs`.
