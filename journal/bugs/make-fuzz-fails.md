# `make fuzz` failed within a second of reaching `FuzzRecovery`

**How it showed.** On any batch with a true checksum and a record of an unknown kind. The fuzzers after it never ran.

**Cause.** The test was out of date. It required such a batch to be called damage, which would have an intact log set aside for a bug or another version.

**Fix.** Only the test has changed. It now requires that the batch is *not* called damage, and that the file is left as it was. Any other error must still be damage.

**Test.** `FuzzRecovery`, with that input in its corpus.

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** An independent review.
