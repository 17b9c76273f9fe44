# The mutants' runner passed over a seed that failed on the real code

**How it showed.** It printed one line, went on to the next seed, and could end in success.

**Found by.** An independent review.

**Cause.** The search treated such a seed only as a poor catcher, though it had found a real bug.

**Fix.** The run fails, with the seed's output.

**Test.** `TestASeedThatFailsWithoutTheBugFailsTheRun`.
