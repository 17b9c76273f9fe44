# One seed could give two runs of the simulator

**How it showed.** After a change to the workload, `TestOneSeedGivesOneTrace` failed: seed 1 flipped a bit in `MANIFEST-000009` in one run, and in `MANIFEST-000001` in the next.

**Cause.** The file to damage was drawn from all that the disk had. After a start, Pebble's cleaner removes superseded manifests and options on a goroutine of its own, so that list was not the seed's alone.

**Fix.** Only the last manifest and the last options are drawn. Damage to the others harmed nothing. A table that a compaction has only just replaced could still be there or not; that has not been seen.

**Test.** The one that failed. **Cost.** None.

**Found by.** The project's own tests.
