# `larch verify` ran for minutes beyond its timeout

**How it showed.** A node was paused just after `larch verify --timeout 5s` had begun. It was still running after 90 s.

**Found by.** An independent review of the operator's tools.

**Cause.** A checksum may rightly take minutes, so a call to a leader had five, and the timeout was looked at only between rounds.

**Fix.** During a round the nodes are asked whether they are there, and the round ends when one has not answered within the timeout. The same run then failed after 6 s.

**Test.** `TestVerifyWaitsForASlowChecksumButNotForANodeThatHasStopped`, which failed before.

**Cost.** One small call to each node, four times in a timeout. **Tried and failed.** Nothing.
