# The example mirror died on large plain values

**Found by** an independent review of the shop's promises. With 1,000 neighbouring values of over 32 KiB, `mirror.py` ended at every start with "the answer is larger than 32 MiB".

**Cause.** It always asked for pages of 1,000 rows. **Fix.** After that refusal it asks for fewer.

**Test.** `TestTheMirrorPassesOverLargePlainValues`.
