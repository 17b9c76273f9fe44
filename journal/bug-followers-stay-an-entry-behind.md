# Open: a range's followers stay an entry behind, and its seed does not settle

**How it showed.** `make sim SEED=8100469`, one of 2,000 fresh seeds. At the end, a range has a leader, and all three replicas have committed entry 224. Both followers have applied only 223,
and the range is still saving its state. No wrong answer was reported up to then.

**Cause.** Not traced. We suspect that followers go on [holding entries for their leader's saves](installing-saves.md) while entries trickle in, so that the simulator never finds every replica current at once.

**Test.** `sim.TestSeedsThatDoNotSettle` expects it to fail.
