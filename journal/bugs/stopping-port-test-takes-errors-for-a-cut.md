# A test of a stopping port took an error for a cut connection

**How it showed.** `TestAStoppingPortClosesBetweenTwoPipelines` found more commands run than answered. With 60 copies on one core, 46 failed.

**Found by.** Our own runs of the suite on a busy machine.

**Cause.** The test was wrong. A starved node answers an increment `TRYAGAIN` after 0.83 s, and the test stopped counting there. It also missed a pause of its own before the first pipeline.

**Fix.** `TRYAGAIN` counts as an answer that must not have been applied, and `UNKNOWN` as one that may have been. A pipeline that is cut must still have applied nothing.

**Test.** The same test.

**Cost.** None.
