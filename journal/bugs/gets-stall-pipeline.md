# GETs of a key that was down held up their pipeline for 30 s

**Cause.** A new connection may have four `GET`s out, and each four waited 5 s of their own.

**Fix.** They share [one deadline](refusal-outlasts-library-timeout.md). So that they do not use up that of the commands behind them, the window widens
sixteenfold after each quarter of that without an outcome, unless memory is short.

**Test.** `TestOneDeadlineRunsThroughEveryQueue`, in its two cases of `GET`s.

**Cost.** A leader that is silent for that long is asked for more values at once.

**Found by.** An independent review.
