# Survivors of two releases could store a lost cart differently

**Found by** an independent review of the operator's tools, by reading. It was not staged on real processes.

**Cause.** A recovery that divides a range ends the open carts that it parts from their keys. This build set one more flag in such a record than 377cd68f does, in format 11 too. The replicas of the new range would then have had different checksums.

**Fix.** Only format 12 sets it.

**Test.** `TestACartThatIsLostInFormat11HasNoFlagThatItsReleaseDoesNotSet`.
