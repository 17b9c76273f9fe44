# Keys that no rule matched lay in the range of a confined store

**How it showed.** With `'store/*/' --home east --survive zone`, the last store's range ran to the end of the keys. The east, cut off, confirmed a write of `warehouse/kettle` alone, and it died with the east. The names of ended transfers stayed there too.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** A rule with a star made cuts only before keys that existed, and the survey saw no ended cart or transfer.

**Fix.** The survey now also cuts where a confinement ends, whether or not a key is there. **Cost:** an empty range after each confined group. [The design](../survival.md) has the options.

**Test.** `TestConfinedKeysAreCutFromAllOthersThatCouldBeWritten`, and the mutant `unwritten-keys-stay-confined`.
