# The test of spilled holds failed under heavy load, once with UNKNOWN

**How it showed.** With nodes under the race detector, on two cores shared with six busy loops, a release ended with "the outcome is unknown ... the node is overloaded".

**Cause.** The test sent 500 commands at once and allowed no refusal, but a starved node may refuse whatever exceeds 256 calls. A router answers `UNKNOWN` when
it has given up waiting for one copy of a write, and the next is refused. That answer is right. Why the first copy was given up was not traced.

**Fix.** The test makes as many holds, and still allows no refusal, in batches of 125. It then passed under that load, in one run.

**Cost.** None.

**Found by.** An independent review.
